package io.rangelog.broker.consumergroup;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.GroupInput;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupStatus;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves the cursors of a shard's groups. A change takes effect for all topics of a group, or none.
 */
final class GroupCursors {
  /** One topic of a group, and a heartbeat as it would be if the group had only that topic. */
  private record InputCommit(Group input, GroupRequest.Heartbeat heartbeat) {}

  private final GenerationCounter generations;
  private final GroupUsage usage;

  GroupCursors(GenerationCounter generations, GroupUsage usage) {
    this.generations = generations;
    this.usage = usage;
  }

  /** Moves each topic to the history of its cursor in {@code heartbeat}, or refuses that. */
  Outcome matchHistories(Group group, GroupRequest.Heartbeat heartbeat) {
    List<InputCommit> commits = listCommits(group, heartbeat);
    if (commits.size() != heartbeat.getFurtherInputsCount() + 1) {
      return createTopicsMismatch(group);
    }
    return commits.stream()
        .map(commit -> matchHistory(commit.input(), commit.heartbeat()))
        .filter(outcome -> !outcome.isOk())
        .findFirst()
        .orElse(Outcome.OK);
  }

  Outcome commitCursors(Group group, GroupMember worker, GroupRequest.Heartbeat heartbeat) {
    return applyAtomically(
        group,
        listCommits(group, heartbeat).stream()
            .filter(commit -> !commit.heartbeat().getCursor().isEmpty())
            .<Supplier<Outcome>>map(
                commit -> () -> commitCursor(commit.input(), worker, commit.heartbeat()))
            .toList());
  }

  Outcome resetCursors(Group group, GroupRequest.Reset reset) {
    if (!hasTopics(group, reset.getFurtherInputsList())) {
      return createTopicsMismatch(group);
    }
    List<Supplier<Outcome>> changes = new ArrayList<>();
    for (int index = 0; index < group.furtherInputs.size(); index++) {
      changes.add(
          createReset(group.furtherInputs.get(index), reset.getFurtherInputs(index).getCursor()));
    }
    changes.add(createReset(group, reset.getCursor()));
    return applyAtomically(group, changes);
  }

  static boolean hasTopics(Group group, List<GroupInput> furtherInputs) {
    return group.furtherInputs.stream()
        .map(Group::getKey)
        .toList()
        .equals(
            furtherInputs.stream()
                .map(
                    input ->
                        new GroupKey(
                            input.getTopicName(), input.getTopicId(), group.getKey().name()))
                .toList());
  }

  static Outcome createTopicsMismatch(Group group) {
    return Outcome.createRefusal(
        GroupStatus.GROUP_STATUS_OPTIONS_MISMATCH,
        "its topics are %s; other topics, or a new topic of the same name, need another group"
            .formatted(group.streamInputs().map(input -> input.getKey().topicName()).toList()));
  }

  /**
   * Returns whether a commit has the forks of a restore that a later restore may have erased. Its
   * worker must look up the topic's timeline first. The leader decides that before its proposal,
   * because members of release 0.2.0 apply every such commit.
   */
  boolean needsTimelineLookup(Group group, GroupRequest.Heartbeat heartbeat) {
    return heartbeat.getEpochId() != generations.getEpochId()
        && listCommits(group, heartbeat).stream()
            .anyMatch(commit -> hasUnknownRestore(commit.input(), commit.heartbeat()));
  }

  private static boolean hasUnknownRestore(Group group, GroupRequest.Heartbeat heartbeat) {
    if (heartbeat.getCursor().isEmpty()) {
      return false;
    }
    Timeline committed = decodeCursor(heartbeat.getCursor()).timeline();
    return committed.hasRestoreUnknownTo(group.timeline)
        && !committed.isPrefixOf(group.timeline)
        && !committed.equals(Timeline.fromBytes(heartbeat.getCurrentTimeline()));
  }

  /**
   * Refuses a commit with another history ID than the group's. A stale worker could otherwise move
   * the group back, so only the result of a lookup moves it, and only to a descendant.
   */
  private Outcome matchHistory(Group group, GroupRequest.Heartbeat heartbeat) {
    if (heartbeat.getCursor().isEmpty()) {
      return Outcome.OK;
    }
    long historyId = CursorCodec.readHistoryId(heartbeat.getCursor());
    if (historyId == group.timeline.history().id()) {
      return Outcome.OK;
    }
    Timeline current = Timeline.fromBytes(heartbeat.getCurrentTimeline());
    if (historyId == 0
        || historyId != current.history().id()
        || group.timeline.divergesFrom(current)) {
      return Outcome.HISTORY_MISMATCH;
    }
    return setPositions(
        group,
        current.removeCuts(),
        current.rebasePositions(group.positionMap, group.timeline),
        group.startPositions == null
            ? null
            : current.rebasePositions(group.startPositions, group.timeline));
  }

  private Outcome commitCursor(Group group, GroupMember worker, GroupRequest.Heartbeat heartbeat) {
    TopicCursor cursor = decodeCursor(heartbeat.getCursor());
    Timeline timeline =
        isSuperseded(group.timeline, cursor.timeline(), heartbeat)
            ? group.timeline.advanceTo(cursor.timeline())
            : group.timeline;

    IntervalMap<Long> positionMap = timeline.rebasePositions(group.positionMap, group.timeline);
    IntervalMap<Long> committed =
        PositionMaps.restrictPositions(
            cursor.forceRebaseOnto(timeline).positions(), worker.ownedKeys());
    if (heartbeat.getCursorSequence() == 0) {
      return setPositions(
          group, timeline, PositionMaps.mergePositions(positionMap, committed), null);
    }
    if (heartbeat.getCursorSequence() < worker.cursorSequence()) {
      return Outcome.OK;
    }
    // The store decides, and a restore of it moves the cursor back.
    group.setCursorSequence(worker.workerId(), heartbeat.getCursorSequence());
    return setPositions(
        group,
        timeline,
        PositionMaps.overlayPositions(positionMap, committed),
        timeline.rebasePositions(group.getStartPositions(), group.timeline));
  }

  /**
   * Returns whether {@code committed} is known to be at least as recent as {@code stored}. A worker
   * looks up the topic's timeline before it names a new epoch, which covers restores. A loss in the
   * topic's shard starts no epoch in this one, so the worker must have seen {@code stored} itself.
   */
  private boolean isSuperseded(
      Timeline stored, Timeline committed, GroupRequest.Heartbeat heartbeat) {
    return stored.isPrefixOf(committed)
        || (heartbeat.getEpochId() == generations.getEpochId()
            && (!stored.hasLossUnknownTo(committed)
                || stored.toBytes().equals(heartbeat.getSupersededTimeline())));
  }

  Outcome setPositions(
      Group group,
      Timeline timeline,
      IntervalMap<Long> positionMap,
      @Nullable IntervalMap<Long> startPositions) {
    int stepCount = Group.countSteps(positionMap, startPositions);
    Outcome outcome = usage.checkStepCount(group.ownerId, group.getStepCount(), stepCount);
    if (outcome.isOk()) {
      usage.addSteps(stepCount - group.getStepCount());
      if (group.skips.getCount() > 0) {
        usage.changeSkips(
            group, () -> group.skips.removeObsoleteSkips(positionMap, timeline, group.timeline));
      }
      group.timeline = timeline;
      group.positionMap = positionMap;
      group.startPositions = startPositions;
    }
    return outcome;
  }

  private Supplier<Outcome> createReset(Group input, ByteString bytes) {
    TopicCursor cursor = decodeCursor(bytes);
    return () -> setPositions(input, cursor.timeline(), cursor.positions(), null);
  }

  /** The first topic's change comes last, so it needs no undo. */
  private Outcome applyAtomically(Group group, List<Supplier<Outcome>> changes) {
    List<Runnable> undos = group.furtherInputs.stream().map(this::createUndo).toList();
    for (Supplier<Outcome> change : changes) {
      Outcome outcome = change.get();
      if (!outcome.isOk()) {
        undos.forEach(Runnable::run);
        return outcome;
      }
    }
    return Outcome.OK;
  }

  private Runnable createUndo(Group input) {
    Timeline timeline = input.timeline;
    IntervalMap<Long> positionMap = input.positionMap;
    List<RecordSkip> skips = input.skips.listSkips(IntervalSet.ALL);
    return () -> {
      usage.changeSkips(
          input,
          () -> {
            input.skips.clearSkips();
            skips.forEach(input.skips::addSkip);
          });
      usage.addSteps(positionMap.getStepCount() - input.getStepCount());
      input.timeline = timeline;
      input.positionMap = positionMap;
    };
  }

  /** Omits the inputs that the group lacks. The first topic comes last. */
  private static List<InputCommit> listCommits(Group group, GroupRequest.Heartbeat heartbeat) {
    List<InputCommit> commits = new ArrayList<>();
    for (GroupRequest.Heartbeat.Input sent : heartbeat.getFurtherInputsList()) {
      GroupKey key = new GroupKey(sent.getTopicName(), sent.getTopicId(), group.getKey().name());
      GroupRequest.Heartbeat view =
          GroupRequest.Heartbeat.newBuilder()
              .setEpochId(heartbeat.getEpochId())
              .setCursor(sent.getCursor())
              .setSupersededTimeline(sent.getSupersededTimeline())
              .setCurrentTimeline(sent.getCurrentTimeline())
              .build();
      group.furtherInputs.stream()
          .filter(input -> input.getKey().equals(key))
          .forEach(input -> commits.add(new InputCommit(input, view)));
    }
    commits.add(new InputCommit(group, heartbeat));
    return commits;
  }

  private static TopicCursor decodeCursor(ByteString cursor) {
    return CursorCodec.decode(cursor.toByteArray());
  }
}
