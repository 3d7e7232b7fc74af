package io.rangelog.broker.consumergroup;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.outbox.FragmentAuthenticator;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.Filter;
import io.rangelog.protocol.proto.GroupInput;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks group requests, so that no bad input reaches the Raft log. */
final class GroupRequestValidator {
  private static final int MAX_NAME_LENGTH = 249;
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]*");

  /** A step takes at most 19 bytes. */
  private static final int MAX_CURSOR_BYTES = 20 * GroupLimits.MAX_CURSOR_STEPS_PER_GROUP;

  /** Holds the cuts of about 1,900 lost streams, and bounds the time to apply them. */
  private static final int MAX_TIMELINE_BYTES = 64 << 10;

  private GroupRequestValidator() {}

  /** Returns the message for INVALID_ARGUMENT, if there is one. */
  static Optional<String> findError(ControlRequest request) {
    GroupRequest body = request.getGroupRequest();
    GroupKey key = GroupKey.fromRequest(request);
    if (body.hasListGroups() && StagingTopic.parseName(key.topicName()) != null) {
      // A listing of all groups asks for those of each topic.
      return Optional.empty();
    }
    return findNameError("topic", key.topicName())
        .or(() -> body.hasListGroups() ? Optional.empty() : findNameError("group", key.name()))
        .or(() -> findBodyError(key, body))
        .or(() -> findInputsError(key, body))
        .or(() -> findOutboxError(body.getHeartbeat().getOutbox()))
        .or(() -> findTimelineError(body.getHeartbeat().getCurrentTimeline()));
  }

  private static Optional<String> findTimelineError(ByteString bytes) {
    if (bytes.size() > MAX_TIMELINE_BYTES) {
      return Optional.of(
          "timeline has %d bytes; the limit is %d. Reset the group to the cursor that 'group describe' prints"
              .formatted(bytes.size(), MAX_TIMELINE_BYTES));
    }
    try {
      var _ = Timeline.fromBytes(bytes);
      return Optional.empty();
    } catch (MalformedDataException e) {
      return Optional.of("timeline is damaged: " + e.getMessage());
    }
  }

  private static Optional<String> findBodyError(GroupKey key, GroupRequest body) {
    return switch (body.getBodyCase()) {
      case JOIN -> findJoinError(key, body.getJoin());
      case HEARTBEAT ->
          Stream.of(
                  body.getHeartbeat().getCursor(),
                  body.getHeartbeat().getFailedCursor(),
                  body.getHeartbeat().getTimedOutCursor())
              .filter(cursor -> !cursor.isEmpty())
              .flatMap(cursor -> findCursorError(key, cursor, /* needsAllKeys= */ false).stream())
              .findFirst();
      case SKIP -> findSkipError(body.getSkip());
      case RESET -> findCursorError(key, body.getReset().getCursor(), /* needsAllKeys= */ true);
      case OPEN_OUTBOX ->
          findStagingNameError(key)
              .or(() -> findSecretError(body.getOpenOutbox().getStagingSecret()));
      case DESCRIBE, LIST_GROUPS, DELETE, WATCH, DISCARD_OUTPUT, GET_STAGING_POSITION ->
          Optional.empty();
      case BODY_NOT_SET -> Optional.of("the group request has no body that this broker knows");
    };
  }

  private static Optional<String> findInputsError(GroupKey key, GroupRequest body) {
    List<GroupInput> inputs =
        body.hasJoin()
            ? body.getJoin().getFurtherInputsList()
            : body.getReset().getFurtherInputsList();
    int topicCount = 1 + inputs.size() + body.getHeartbeat().getFurtherInputsCount();
    if (topicCount > GroupLimits.MAX_TOPICS_PER_GROUP) {
      return Optional.of(
          "the group has %d topics; the limit is %d"
              .formatted(topicCount, GroupLimits.MAX_TOPICS_PER_GROUP));
    }
    if (!inputs.isEmpty() && body.getJoin().getUsesCheckpointStore()) {
      return Optional.of("a group over several topics takes no checkpoint store");
    }
    boolean hasCursors = body.hasReset() || !body.getJoin().getStartCursor().isEmpty();
    List<Optional<String>> errors = new ArrayList<>();
    String previousName = key.topicName();
    for (GroupInput input : inputs) {
      errors.add(findNameError("topic", input.getTopicName()));
      if (input.getTopicName().compareTo(previousName) <= 0) {
        errors.add(Optional.of("the names of further_inputs must ascend from the request's topic"));
      }
      previousName = input.getTopicName();
      errors.add(findFilterError(input.getFilter()));
      if (hasCursors) {
        GroupKey inputKey = new GroupKey(input.getTopicName(), input.getTopicId(), key.name());
        errors.add(findCursorError(inputKey, input.getCursor(), /* needsAllKeys= */ true));
      }
    }
    for (GroupRequest.Heartbeat.Input input : body.getHeartbeat().getFurtherInputsList()) {
      GroupKey inputKey = new GroupKey(input.getTopicName(), input.getTopicId(), key.name());
      errors.add(
          findNameError("topic", input.getTopicName())
              .or(() -> findCursorError(inputKey, input.getCursor(), /* needsAllKeys= */ false))
              .or(() -> findTimelineError(input.getCurrentTimeline())));
    }
    return errors.stream().flatMap(Optional::stream).findFirst();
  }

  private static Optional<String> findFilterError(Filter filter) {
    try {
      var _ = HeaderFilter.fromProto(filter);
      return Optional.empty();
    } catch (MalformedDataException e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  /** The creation of the staging topic checks the length with the names of further inputs. */
  private static Optional<String> findStagingNameError(GroupKey key) {
    int nameLength = key.topicName().length() + key.name().length();
    int maxLength = MAX_NAME_LENGTH - new StagingTopic(List.of(""), "", 0).formatName().length();
    return nameLength <= maxLength
        ? Optional.empty()
        : Optional.of(
            "the names of the topic and the group have %d characters; the limit for a group with outputs is %d"
                .formatted(nameLength, maxLength));
  }

  private static Optional<String> findSecretError(ByteString secret) {
    return secret.size() == FragmentAuthenticator.SECRET_BYTES
        ? Optional.empty()
        : Optional.of(
            "staging_secret has %d bytes; it must have %d"
                .formatted(secret.size(), FragmentAuthenticator.SECRET_BYTES));
  }

  private static Optional<String> findOutboxError(OutboxProgress progress) {
    return progress.getPublishedCount() >= 0
            && progress.getPublishedCount() <= progress.getCommittedCount()
        ? progress.getOutputTopicsList().stream()
            .flatMap(name -> findNameError("output topic", name).stream())
            .findFirst()
        : Optional.of(
            "published_count must be from 0 to committed_count %d, but is %d"
                .formatted(progress.getCommittedCount(), progress.getPublishedCount()));
  }

  private static Optional<String> findSkipError(RecordSkip skip) {
    if (skip.getKey().size() > Limits.MAX_KEY_BYTES) {
      return Optional.of(
          "key has %d bytes; the limit is %d"
              .formatted(skip.getKey().size(), Limits.MAX_KEY_BYTES));
    }
    if (skip.getFirstPosition() < 1 || skip.getFirstPosition() > skip.getLastPosition()) {
      return Optional.of(
          "first_position must be from 1 to last_position %d, but is %d"
              .formatted(skip.getLastPosition(), skip.getFirstPosition()));
    }
    return findTimelineError(skip.getTimeline());
  }

  private static Optional<String> findNameError(String subject, String name) {
    if (name.length() > MAX_NAME_LENGTH) {
      return Optional.of(
          "%s name has %d characters; the limit is %d"
              .formatted(subject, name.length(), MAX_NAME_LENGTH));
    }
    return NAME_PATTERN.matcher(name).matches()
        ? Optional.empty()
        : Optional.of(
            "%s name '%s' must consist of ASCII letters, digits, '.', '_' and '-', and must not be empty or start with '.' or '-'"
                .formatted(subject, name));
  }

  private static Optional<String> findJoinError(GroupKey key, GroupRequest.Join join) {
    long minMillis = GroupLimits.MIN_SESSION_TIMEOUT.toMillis();
    long maxMillis = GroupLimits.MAX_SESSION_TIMEOUT.toMillis();
    if (join.getSessionTimeoutMillis() < minMillis || join.getSessionTimeoutMillis() > maxMillis) {
      return Optional.of(
          "session timeout of %d ms is not between %d ms and %d ms"
              .formatted(join.getSessionTimeoutMillis(), minMillis, maxMillis));
    }
    if (join.getWorkerName().length() > GroupLimits.MAX_WORKER_NAME_LENGTH
        || join.getWorkerName().chars().anyMatch(Character::isISOControl)) {
      return Optional.of(
          "worker name must have at most %d characters, and no control character"
              .formatted(GroupLimits.MAX_WORKER_NAME_LENGTH));
    }
    return findFilterError(join.getFilter())
        .or(
            () ->
                join.getStartCursor().isEmpty()
                    ? Optional.empty()
                    : findCursorError(key, join.getStartCursor(), /* needsAllKeys= */ true));
  }

  private static Optional<String> findCursorError(
      GroupKey key, ByteString bytes, boolean needsAllKeys) {
    if (bytes.size() > MAX_CURSOR_BYTES) {
      return Optional.of(
          "cursor has %d bytes; the limit is %d".formatted(bytes.size(), MAX_CURSOR_BYTES));
    }
    TopicCursor cursor;
    try {
      cursor = CursorCodec.decode(bytes.toByteArray());
    } catch (MalformedDataException e) {
      return Optional.of("cursor is damaged: " + e.getMessage());
    }
    if (cursor.topicId() != key.topicId()
        || cursor.topicNameHash() != TopicCursor.hashTopicName(key.topicName())) {
      return Optional.of("cursor belongs to a topic other than '%s'".formatted(key.topicName()));
    }
    return needsAllKeys && !cursor.getIntervals().equals(IntervalSet.ALL)
        ? Optional.of("a group's cursor must cover all keys, but this one is a key slice")
        : Optional.empty();
  }
}
