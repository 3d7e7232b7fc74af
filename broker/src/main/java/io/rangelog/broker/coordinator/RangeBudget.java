package io.rangelog.broker.coordinator;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Bounds the ranges of all shards of which one broker is a member, so that their metadata fits its
 * heap. Coordinators consult the budget of their own broker. Used on the control loop.
 */
public final class RangeBudget {
  /** Covers a range's metadata, its load estimate, and a snapshot or description in progress. */
  private static final int HEAP_BYTES_PER_RANGE = 1536;

  private final long maxRangeCount;
  private final Map<Integer, LongSupplier> rangeCountsByShard = new TreeMap<>();
  private final Map<Integer, Long> reservedCountsByShard = new TreeMap<>();

  RangeBudget(long maxRangeCount) {
    this.maxRangeCount = maxRangeCount;
  }

  public static RangeBudget createDefault() {
    return new RangeBudget(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RANGE);
  }

  /** Replaces an earlier member of the same shard. */
  void addShard(int shard, LongSupplier rangeCount) {
    rangeCountsByShard.put(shard, rangeCount);
  }

  /** Counts ranges that are proposed but not applied yet. A negative count releases them. */
  void reserveRanges(int shard, long rangeCount) {
    reservedCountsByShard.merge(shard, rangeCount, Long::sum);
  }

  /** The proposals of an ended term are never reported as applied. */
  void clearReservations(int shard) {
    reservedCountsByShard.remove(shard);
  }

  int getFreeRangeCount() {
    long usedCount =
        rangeCountsByShard.values().stream().mapToLong(LongSupplier::getAsLong).sum()
            + reservedCountsByShard.values().stream().mapToLong(Long::longValue).sum();
    return Math.clamp(maxRangeCount - usedCount, 0, Integer.MAX_VALUE);
  }

  String describeShortage(int addedRangeCount) {
    return ("%d more ranges do not fit: the coordinator's heap allows %d ranges over all topics, of"
            + " which %d are free; delete topics, merge ranges or raise the brokers' -Xmx")
        .formatted(addedRangeCount, maxRangeCount, getFreeRangeCount());
  }
}
