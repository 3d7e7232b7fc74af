package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.protocol.IntervalSet;
import java.util.Collection;
import java.util.function.Function;

/**
 * A member of a group.
 *
 * @param joinKey the idempotency key of its join request
 * @param generation changes when the owned or the revoked keys do, or if it may be outdated
 * @param cursorSequence the number of the latest store cursor that it has reported
 * @param targetKeys the keys that it is to own; the targets of a group are disjoint
 */
record GroupMember(
    long workerId,
    long joinKey,
    String name,
    int sessionTimeoutMillis,
    long generation,
    long cursorSequence,
    IntervalSet ownedKeys,
    IntervalSet targetKeys) {
  static GroupMember fromSnapshot(GroupSnapshot.Worker worker) {
    return new GroupMember(
        worker.getWorkerId(),
        worker.getJoinKey(),
        worker.getName(),
        worker.getSessionTimeoutMillis(),
        worker.getGeneration(),
        worker.getCursorSequence(),
        IntervalSet.fromProto(worker.getOwnedKeysList()),
        IntervalSet.fromProto(worker.getTargetKeysList()));
  }

  static IntervalSet uniteKeys(
      Collection<GroupMember> workers, Function<GroupMember, IntervalSet> getKeys) {
    return SliceLayout.uniteSlices(workers.stream().map(getKeys).toList());
  }

  GroupSnapshot.Worker toSnapshot() {
    return GroupSnapshot.Worker.newBuilder()
        .setWorkerId(workerId)
        .setJoinKey(joinKey)
        .setName(name)
        .setSessionTimeoutMillis(sessionTimeoutMillis)
        .setGeneration(generation)
        .setCursorSequence(cursorSequence)
        .addAllOwnedKeys(ownedKeys.toProto())
        .addAllTargetKeys(targetKeys.toProto())
        .build();
  }

  IntervalSet getRevokedKeys() {
    return ownedKeys.subtract(targetKeys);
  }

  GroupMember withKeys(long newGeneration, IntervalSet newOwnedKeys, IntervalSet newTargetKeys) {
    return new GroupMember(
        workerId,
        joinKey,
        name,
        sessionTimeoutMillis,
        newGeneration,
        cursorSequence,
        newOwnedKeys,
        newTargetKeys);
  }

  /** Returns the worker in its first generation, which equals its ID and has no keys. */
  GroupMember withoutOwnedKeys() {
    return withKeys(workerId, IntervalSet.EMPTY, targetKeys);
  }

  GroupMember withCursorSequence(long newCursorSequence) {
    return new GroupMember(
        workerId,
        joinKey,
        name,
        sessionTimeoutMillis,
        generation,
        newCursorSequence,
        ownedKeys,
        targetKeys);
  }
}
