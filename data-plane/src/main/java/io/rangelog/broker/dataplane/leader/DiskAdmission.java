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

  /** What the leader knows of one follower. */
  interface Follower {
    boolean isDetached();

    boolean isReachable();

    boolean isDiskFull();
  }

  static DiskAdmission evaluateReplicas(
      DiskSpace leaderSpace, List<? extends Follower> followers, int majoritySize) {
    boolean hasFullReplica = DiskSpaces.isFull(leaderSpace);
    int writableCount = hasFullReplica ? 0 : 1;
    for (Follower follower : followers) {
      if (follower.isDetached()) {
        // A recovery follows, and the successor stream evaluates its own replicas.
        writableCount++;
      } else if (follower.isReachable()) {
        // The last report of a silent follower may be outdated.
        hasFullReplica |= follower.isDiskFull();
        writableCount += follower.isDiskFull() ? 0 : 1;
      }
    }
    if (hasFullReplica && writableCount < majoritySize) {
      return REFUSE;
    }
    return leaderSpace == DiskSpace.EXHAUSTED ? STALL : APPEND;
  }
}
