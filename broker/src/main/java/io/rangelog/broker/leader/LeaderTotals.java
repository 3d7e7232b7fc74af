package io.rangelog.broker.leader;

/** Sums over all leaders of a broker, for backpressure and load reports. */
public final class LeaderTotals {
  long uncommittedBytes;
  long appendedRecordCount;
  int leaderCount;

  /** Returns the bytes of uncommitted blocks, without those of stalled streams. */
  public long getUncommittedBytes() {
    return uncommittedBytes;
  }

  public long getAppendedRecordCount() {
    return appendedRecordCount;
  }

  public int getLeaderCount() {
    return leaderCount;
  }
}
