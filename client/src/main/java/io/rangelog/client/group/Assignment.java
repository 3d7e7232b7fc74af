package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.RecordSkip;
import io.rangelog.protocol.proto.StoreRewind;
import io.rangelog.protocol.proto.WorkerAssignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one generation gives to a worker.
 *
 * @param positionMap the owned keys, at the positions that the cluster had stored. Without a reset,
 *     keys that the checkpoint store does not hold start here.
 * @param revokedKeys the owned keys that must be released
 * @param startPositions the group's cursor before the store's progress. It has the owned keys, and
 *     with a reset all keys.
 * @param reset moves the store to {@code startPositions}, unless the store has applied it before
 * @param storeId of the last store in which a worker has claimed keys, or 0
 * @param rewinds the latest resets that have moved the store back
 * @param timeline of both position maps
 */
record Assignment(
    long workerId,
    long generation,
    IntervalMap<Long> positionMap,
    IntervalSet revokedKeys,
    IntervalMap<Long> startPositions,
    @Nullable Reset reset,
    long storeId,
    List<StoreRewind> rewinds,
    List<RecordSkip> skips,
    Timeline timeline) {
  static final Assignment NONE =
      new Assignment(
          0,
          0,
          new IntervalMap<>(),
          IntervalSet.EMPTY,
          new IntervalMap<>(),
          null,
          0,
          List.of(),
          List.of(),
          Timeline.INITIAL);

  /**
   * A reset of the group.
   *
   * @param id random and positive, or 0 if a release without reset IDs has stored the reset
   * @param replacedIds of the resets that were still pending when this one replaced them
   */
  record Reset(long id, long generation, List<Long> replacedIds) {}

  static Assignment fromProto(WorkerAssignment assignment) {
    ByteString cursor =
        assignment.getCursor().isEmpty() ? assignment.getStartCursor() : assignment.getCursor();
    return new Assignment(
        assignment.getWorkerId(),
        assignment.getGeneration(),
        GroupId.decodePositions(assignment.getCursor()),
        IntervalSet.fromProto(assignment.getRevokedList()),
        GroupId.decodePositions(assignment.getStartCursor()),
        assignment.getResetGeneration() == 0
            ? null
            : new Reset(
                assignment.getResetId(),
                assignment.getResetGeneration(),
                assignment.getReplacedResetIdsList()),
        assignment.getStoreId(),
        assignment.getRewindsList(),
        assignment.getSkipsList(),
        cursor.isEmpty() ? Timeline.INITIAL : CursorCodec.decode(cursor.toByteArray()).timeline());
  }

  /** Returns {@code assignment} as it would be for a group of only the topic at {@code index}. */
  static WorkerAssignment selectInput(WorkerAssignment assignment, int index) {
    if (index == 0) {
      return assignment;
    }
    // Before the first answer, a session has the default instance.
    WorkerAssignment.Input input =
        index <= assignment.getFurtherInputsCount()
            ? assignment.getFurtherInputs(index - 1)
            : WorkerAssignment.Input.getDefaultInstance();
    return assignment.toBuilder()
        .setCursor(input.getCursor())
        .setTimeline(input.getTimeline())
        .clearSkips()
        .addAllSkips(input.getSkipsList())
        .build();
  }

  Assignment rebaseOnto(Timeline target) {
    return new Assignment(
        workerId,
        generation,
        target.rebasePositions(positionMap, timeline),
        revokedKeys,
        target.rebasePositions(startPositions, timeline),
        reset,
        storeId,
        rewinds,
        skips,
        timeline.advanceTo(target));
  }

  boolean isJoined() {
    return workerId != 0;
  }
}
