package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.StartResolver;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.WorkerAssignment;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Puts a worker's cursors into its heartbeats, and keeps their timelines current. Used on the loop.
 */
final class SessionCursors {
  private final ControlClient control;
  private final List<GroupId> inputs;
  private final Worker worker;

  /** What the cluster is known to have stored for the owned keys of each topic. */
  private List<IntervalMap<Long>> storedPositions;

  SessionCursors(ControlClient control, List<GroupId> inputs, Worker worker) {
    this.control = control;
    this.inputs = inputs;
    this.worker = worker;
    this.storedPositions = Collections.nCopies(inputs.size(), new IntervalMap<>());
  }

  boolean areStored(List<InputPositions> cursors) {
    return listPositions(cursors).equals(storedPositions);
  }

  void markStored(List<InputPositions> cursors) {
    storedPositions = listPositions(cursors);
  }

  /** Takes the positions of a new generation. */
  void markStored(WorkerAssignment assignment) {
    storedPositions =
        streamIndexes()
            .mapToObj(
                index ->
                    GroupId.decodePositions(Assignment.selectInput(assignment, index).getCursor()))
            .toList();
  }

  /** Adds those of {@code cursors} that the cluster may lack. */
  void addCursors(
      GroupRequest.Heartbeat.Builder heartbeat,
      List<InputPositions> cursors,
      WorkerAssignment membership) {
    for (int index = 0; index < inputs.size(); index++) {
      InputPositions cursor = cursors.get(index);
      if (cursor.positions().equals(storedPositions.get(index)) || cursor.positions().isEmpty()) {
        continue;
      }
      GroupId input = inputs.get(index);
      ByteString bytes = input.encodePositions(cursor.positions(), cursor.timeline());
      ByteString groupTimeline = Assignment.selectInput(membership, index).getTimeline();
      ByteString superseded =
          groupTimeline.equals(cursor.timeline().toBytes()) ? ByteString.EMPTY : groupTimeline;
      if (index == 0) {
        heartbeat.setCursor(bytes).setSupersededTimeline(superseded);
      } else {
        heartbeat
            .addFurtherInputsBuilder()
            .setTopicName(input.topic())
            .setTopicId(input.topicId())
            .setCursor(bytes)
            .setSupersededTimeline(superseded);
      }
    }
  }

  /**
   * Moves the cursors of a refused heartbeat to their topics' {@code timelines}. Returns false if
   * it has already been sent in those.
   */
  boolean rebaseCursors(GroupRequest.Heartbeat.Builder heartbeat, List<Timeline> timelines) {
    boolean hasChanged = false;
    if (!heartbeat.getCursor().isEmpty()) {
      Timeline current = timelines.get(0);
      hasChanged = !current.equals(Timeline.fromBytes(heartbeat.getCurrentTimeline()));
      heartbeat
          .setCursor(rebaseCursor(heartbeat.getCursor(), current))
          .setCurrentTimeline(current.toBytes());
    }
    List<String> topics = inputs.stream().map(GroupId::topic).toList();
    for (GroupRequest.Heartbeat.Input.Builder input : heartbeat.getFurtherInputsBuilderList()) {
      Timeline current = timelines.get(topics.indexOf(input.getTopicName()));
      hasChanged |= !current.equals(Timeline.fromBytes(input.getCurrentTimeline()));
      input
          .setCursor(rebaseCursor(input.getCursor(), current))
          .setCurrentTimeline(current.toBytes());
    }
    return hasChanged;
  }

  /**
   * A new epoch may follow a restore, and an unknown timeline a loss in the topic's shard. The
   * worker's timelines are thus always at least as recent as those of {@code membership}.
   */
  boolean needsTimelineLookup(WorkerAssignment assignment, WorkerAssignment membership) {
    return assignment.getEpochId() != membership.getEpochId()
        || !worker.getUnknownTimelines().isEmpty()
        || streamIndexes().anyMatch(index -> hasSkipOfOtherTimeline(assignment, index))
        || streamIndexes()
            .anyMatch(
                index -> {
                  ByteString timeline = Assignment.selectInput(assignment, index).getTimeline();
                  return !timeline.equals(Assignment.selectInput(membership, index).getTimeline())
                      && !Timeline.fromBytes(timeline).isPrefixOf(worker.getTimeline(index));
                });
  }

  /**
   * Rebases the worker onto the current timeline of each topic, which must continue the group's.
   */
  void lookUpTimelines(
      WorkerAssignment assignment,
      Consumer<List<Timeline>> onRebased,
      Consumer<RangelogException> onFailure) {
    CallSequence.mapInOrder(
        streamIndexes().boxed().toList(),
        (index, onResult) ->
            lookUpTimeline(
                index,
                Timeline.fromBytes(Assignment.selectInput(assignment, index).getTimeline()),
                onResult,
                onFailure),
        onRebased);
  }

  /** Such a skip is cancelled, or follows a loss that none of this worker's reads has met. */
  private boolean hasSkipOfOtherTimeline(WorkerAssignment assignment, int index) {
    return Assignment.selectInput(assignment, index).getSkipsList().stream()
        .map(skip -> Timeline.fromBytes(skip.getTimeline()))
        .anyMatch(timeline -> !timeline.equals(worker.getTimeline(index)));
  }

  /**
   * Only the topic's coordinator knows which of the timelines of this worker, the group and the
   * checkpoint store were abandoned.
   */
  private void lookUpTimeline(
      int index,
      Timeline groupTimeline,
      Consumer<Timeline> onRebased,
      Consumer<RangelogException> onFailure) {
    Timeline ownTimeline = worker.getTimeline(index);
    Set<Timeline> storedTimelines = worker.getUnknownTimelines();
    control.sendRequest(
        ControlRequest.newBuilder()
            .setTopicId(inputs.get(index).topicId())
            .setGetRoutes(
                GetRoutes.newBuilder()
                    .setPurpose(GetRoutes.Purpose.CONSUME)
                    .setNeedsCurrentTimeline(true)),
        response -> {
          Timeline current = Timeline.fromBytes(response.getRoutes().getTimeline());
          if (!ownTimeline.equals(worker.getTimeline(index))) {
            // A poll has rebased the worker meanwhile, perhaps onto a later timeline.
            lookUpTimeline(index, groupTimeline, onRebased, onFailure);
          } else if (groupTimeline.divergesFrom(current) || ownTimeline.divergesFrom(current)) {
            onFailure.accept(StartResolver.createDivergedError(inputs.get(index).topic()));
          } else {
            worker.rebaseOnto(index, current, storedTimelines);
            onRebased.accept(current);
          }
        },
        onFailure);
  }

  private IntStream streamIndexes() {
    return IntStream.range(0, inputs.size());
  }

  private static ByteString rebaseCursor(ByteString bytes, Timeline timeline) {
    return ByteString.copyFrom(
        CursorCodec.encode(CursorCodec.decode(bytes.toByteArray()).rebaseOnto(timeline)));
  }

  private static List<IntervalMap<Long>> listPositions(List<InputPositions> cursors) {
    return cursors.stream().map(InputPositions::positions).toList();
  }
}
