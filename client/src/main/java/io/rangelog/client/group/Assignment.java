package io.rangelog.client.group;

import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.StoreRewind;
import io.rangelog.protocol.proto.WorkerAssignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one generation gives to a worker.
 *
 * @param line the owned keys, at the positions that the cluster had stored. Without a reset, keys
 *     that the checkpoint store does not hold start here.
 * @param revokedKeys the owned keys that must be released
 * @param startLine the group's cursor before the store's progress. It has the owned keys, and with
 *     a reset all keys.
 * @param reset moves the store to {@code startLine}, unless the store has applied it before
 * @param storeId of the last store in which a worker has claimed keys, or 0
 * @param rewinds the latest resets that have moved the store back
 */
record Assignment(
    long workerId,
    long generation,
    IntervalMap<Long> line,
    IntervalSet revokedKeys,
    IntervalMap<Long> startLine,
    @Nullable Reset reset,
    long storeId,
    List<StoreRewind> rewinds) {
  static final Assignment NONE =
      new Assignment(
          0, 0, new IntervalMap<>(), IntervalSet.EMPTY, new IntervalMap<>(), null, 0, List.of());

  /**
   * A reset of the group.
   *
   * @param id random and positive, or 0 if a release without reset IDs has stored the reset
   * @param replacedIds of the resets that were still pending when this one replaced them
   */
  record Reset(long id, long generation, List<Long> replacedIds) {}

  static Assignment fromProto(WorkerAssignment assignment) {
    return new Assignment(
        assignment.getWorkerId(),
        assignment.getGeneration(),
        GroupId.decodeLine(assignment.getCursor()),
        IntervalSet.fromProto(assignment.getRevokedList()),
        GroupId.decodeLine(assignment.getStartCursor()),
        assignment.getResetGeneration() == 0
            ? null
            : new Reset(
                assignment.getResetId(),
                assignment.getResetGeneration(),
                assignment.getReplacedResetIdsList()),
        assignment.getStoreId(),
        assignment.getRewindsList());
  }

  boolean isJoined() {
    return workerId != 0;
  }
}
