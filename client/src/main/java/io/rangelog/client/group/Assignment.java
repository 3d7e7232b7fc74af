package io.rangelog.client.group;

import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.WorkerAssignment;

/**
 * What one generation gives to a worker.
 *
 * @param line the owned keys, at the positions that the cluster had stored
 * @param revokedKeys the owned keys that must be released
 * @param resetGeneration checkpoints of lower generations precede the group's last reset
 */
record Assignment(
    long workerId,
    long generation,
    IntervalMap<Long> line,
    IntervalSet revokedKeys,
    long resetGeneration) {
  static final Assignment NONE = new Assignment(0, 0, new IntervalMap<>(), IntervalSet.EMPTY, 0);

  static Assignment fromProto(WorkerAssignment assignment) {
    return new Assignment(
        assignment.getWorkerId(),
        assignment.getGeneration(),
        GroupId.decodeLine(assignment.getCursor()),
        IntervalSet.fromProto(assignment.getRevokedList()),
        assignment.getResetGeneration());
  }

  boolean isJoined() {
    return workerId != 0;
  }
}
