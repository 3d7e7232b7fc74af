package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.DiskSpaces;
import io.rangelog.protocol.proto.DiskSpace;
import java.util.List;

/** What a leader does with new records, given the disk space of its stream's replicas. */
enum DiskAdmission {
  APPEND,
  /** Only the leader lacks space. It rejects records, so that a follower takes over. */
  STALL,
  /** No majority has space. Records fail, while markers still commit. */
  REFUSE;

  static DiskAdmission evaluateReplicas(
      DiskSpace leaderSpace, List<FollowerProgress> followers, int majoritySize) {
    boolean hasFullReplica = DiskSpaces.isFull(leaderSpace);
    int writableCount = hasFullReplica ? 0 : 1;
    for (FollowerProgress follower : followers) {
      hasFullReplica |= follower.isDiskFull();
      writableCount += follower.isReachable() && !follower.isDiskFull() ? 1 : 0;
    }
    if (hasFullReplica && writableCount < majoritySize) {
      return REFUSE;
    }
    return leaderSpace == DiskSpace.EXHAUSTED ? STALL : APPEND;
  }
}
