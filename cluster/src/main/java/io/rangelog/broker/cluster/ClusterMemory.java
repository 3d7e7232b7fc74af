package io.rangelog.broker.cluster;

import io.rangelog.broker.cluster.proto.MemoryLimits;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.runtime.MemoryBudgets;
import java.util.List;

/**
 * The limits on stored state that every broker can meet. A member applies whatever its coordinator
 * has accepted, so coordinators use these instead of their own. Used on the control loop.
 */
public final class ClusterMemory {
  private static final int MEBIBYTE_SHIFT = 20;

  private final MemoryBudgets ownBudgets;
  private long minHeapBytes;
  private long minStoredStateBytes;
  private long minPeerFreeBytes = Long.MAX_VALUE;
  private volatile int maxRowGroupBytes = Integer.MAX_VALUE;

  public ClusterMemory(MemoryBudgets ownBudgets) {
    this.ownBudgets = ownBudgets;
    this.minHeapBytes = ownBudgets.heapBytes();
    this.minStoredStateBytes = ownBudgets.storedStateBytes();
  }

  public MemoryBudgets getOwnBudgets() {
    return ownBudgets;
  }

  /** Returns what this broker gossips, which is empty until its heap is measured. Thread-safe. */
  public MemoryLimits describeOwnLimits() {
    if (!ownBudgets.sharedHeap().isMeasured()) {
      return MemoryLimits.getDefaultInstance();
    }
    // The cap keeps the gossip of a large, idle heap constant.
    long freeBytes =
        Math.min(ownBudgets.sharedHeap().getFreeBytes(), ownBudgets.storedStateBytes());
    return MemoryLimits.newBuilder()
        .setHeapMebibytes(toMebibytes(ownBudgets.heapBytes()))
        .setStoredStateMebibytes(toMebibytes(ownBudgets.storedStateBytes()))
        .setFreeMebibytes(toMebibytes(freeBytes))
        .build();
  }

  /**
   * A broker that is down will return unless it is declared lost, but its last free bytes would
   * never be updated.
   */
  public void setBrokers(List<BrokerInfo> brokers) {
    minHeapBytes = ownBudgets.heapBytes();
    minStoredStateBytes = ownBudgets.storedStateBytes();
    minPeerFreeBytes = Long.MAX_VALUE;
    for (BrokerInfo broker : brokers) {
      MemoryLimits limits = broker.load().memory();
      if (limits.getHeapMebibytes() <= 0
          || broker.mode() == BrokerMode.DECOMMISSIONED
          || (!broker.alive() && broker.losses().isLost(broker.diskId()))) {
        continue;
      }
      if (limits.getStoredStateMebibytes() < toMebibytes(minStoredStateBytes)) {
        minStoredStateBytes = toBytes(limits.getStoredStateMebibytes());
      }
      // An equal heap fills at about the same time as this one.
      if (limits.getHeapMebibytes() < toMebibytes(ownBudgets.heapBytes())) {
        minHeapBytes = Math.min(minHeapBytes, toBytes(limits.getHeapMebibytes()));
        if (broker.alive()) {
          minPeerFreeBytes = Math.min(minPeerFreeBytes, toBytes(limits.getFreeMebibytes()));
        }
      }
    }
    maxRowGroupBytes =
        minHeapBytes < ownBudgets.heapBytes()
            ? MemoryBudgets.computeRowGroupBytes(minHeapBytes)
            : Integer.MAX_VALUE;
  }

  /** Returns the largest row group of the archive that each smaller peer can read. Thread-safe. */
  public int getMaxRowGroupBytes() {
    return maxRowGroupBytes;
  }

  public long getStoredStateBytes() {
    return minStoredStateBytes;
  }

  /** Returns the bytes by which stored state may grow. */
  public long getFreeBytes() {
    return Math.min(ownBudgets.sharedHeap().getFreeBytes(), minPeerFreeBytes);
  }

  public long computeGroupBytesPerShard(int shardCount) {
    return MemoryBudgets.computeGroupBytesPerShard(minHeapBytes, shardCount);
  }

  private static int toMebibytes(long sizeBytes) {
    return Math.toIntExact(sizeBytes >> MEBIBYTE_SHIFT);
  }

  private static long toBytes(int mebibytes) {
    return (long) mebibytes << MEBIBYTE_SHIFT;
  }
}
