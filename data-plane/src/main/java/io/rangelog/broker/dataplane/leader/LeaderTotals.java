package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.cluster.LoadUnits;
import io.rangelog.protocol.Block;

/** Sums over all leaders of a broker, for backpressure and load reports. */
public final class LeaderTotals {
  long uncommittedBytes;
  long committedBytes;
  long appendedRecordCount;
  double appendedLoad;
  long backlogTickCount;
  int leaderCount;
  long catchUpBytesPerSecond;
  long diskCommitNanos;
  private final CommitDelayMonitor commitDelays = new CommitDelayMonitor();

  public CommitDelayMonitor getCommitDelays() {
    return commitDelays;
  }

  /** Returns the bytes of uncommitted blocks, without those of stalled streams. */
  public long getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Returns the sum of {@link LoadUnits} over the appended blocks. */
  public double getAppendedLoad() {
    return appendedLoad;
  }

  /** Counts a tick in which records waited in their clients or for their admission. */
  public void addBacklogTick() {
    backlogTickCount++;
  }

  void addBlock(Block block) {
    appendedRecordCount += block.getRecordCount();
    appendedLoad += LoadUnits.computeLoad(block.getRecordCount(), block.getSizeBytes());
  }

  public long getAppendedRecordCount() {
    return appendedRecordCount;
  }

  /**
   * Returns the highest disk bandwidth of the followers whose disks limit their catching up, or 0.
   */
  public long getCatchUpBytesPerSecond() {
    return catchUpBytesPerSecond;
  }

  /** Returns the longest duration of the latest disk commits of this broker and its followers. */
  public long getDiskCommitNanos() {
    return diskCommitNanos;
  }

  public int getLeaderCount() {
    return leaderCount;
  }

  /** Returns the plain size of the blocks that were committed since the start of the process. */
  public long getCommittedBytes() {
    return committedBytes;
  }
}
