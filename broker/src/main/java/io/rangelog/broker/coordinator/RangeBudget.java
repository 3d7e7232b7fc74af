package io.rangelog.broker.coordinator;

import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.PlacementView;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Bounds the ranges and topics of all shards of which one broker is a member, so that they fit its
 * heap. Coordinators consult the budget of their own broker. Used on the control loop.
 */
public final class RangeBudget {
  /** Covers a range's metadata, its load estimate, and a snapshot or description in progress. */
  private static final int HEAP_BYTES_PER_RANGE = 1536;

  /**
   * Covers the copy of an open stream, its successor during a restart's recovery, a week of hourly
   * closed streams, and its share of the broker's fixed buffers (journal/topic-budgets.md).
   */
  private static final int HEAP_BYTES_PER_STREAM = 224 << 10;

  /** The closed streams that {@link #HEAP_BYTES_PER_STREAM} includes. */
  private static final int CLOSED_STREAMS_PER_OPEN_STREAM = 7 * 24;

  /** The totals over the topics of one shard. */
  record Usage(long rangeCount, long topicCount, long openStreamCount, long closedStreamCount) {
    static Usage countUsage(Collection<Topic> topics) {
      return new Usage(
          topics.stream().mapToLong(Topic::getRangeCount).sum(),
          topics.size(),
          topics.stream().mapToLong(topic -> topic.getOpenStreams().size()).sum(),
          topics.stream().mapToLong(topic -> topic.getClosedStreams().size()).sum());
    }
  }

  private final long maxRangeCount;
  private final long maxStreamCount;
  private final Map<Integer, Supplier<Usage>> usagesByShard = new TreeMap<>();
  private final Map<Integer, Long> reservedCountsByShard = new TreeMap<>();
  private final Map<Integer, Long> reservedTopicCountsByShard = new TreeMap<>();

  RangeBudget(long maxRangeCount) {
    this.maxRangeCount = maxRangeCount;
    this.maxStreamCount = maxRangeCount * HEAP_BYTES_PER_RANGE / HEAP_BYTES_PER_STREAM;
  }

  public static RangeBudget createDefault() {
    return new RangeBudget(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RANGE);
  }

  /** Replaces an earlier member of the same shard. */
  void addShard(int shard, Supplier<Usage> usage) {
    usagesByShard.put(shard, usage);
  }

  /** Counts topics that are proposed but not applied yet. A negative count releases them. */
  public void reserveTopics(int shard, long topicCount) {
    reservedTopicCountsByShard.merge(shard, topicCount, Long::sum);
  }

  /** Counts ranges that are proposed but not applied yet. A negative count releases them. */
  public void reserveRanges(int shard, long rangeCount) {
    reservedCountsByShard.merge(shard, rangeCount, Long::sum);
  }

  /** The proposals of an ended term are never reported as applied. */
  void clearReservations(int shard) {
    reservedCountsByShard.remove(shard);
    reservedTopicCountsByShard.remove(shard);
  }

  public int getFreeRangeCount() {
    long usedCount =
        sumUsage(Usage::rangeCount)
            + reservedCountsByShard.values().stream().mapToLong(Long::longValue).sum();
    return Math.clamp(maxRangeCount - usedCount, 0, Integer.MAX_VALUE);
  }

  public String describeShortage(int addedRangeCount) {
    return ("%d more ranges do not fit: the coordinator's heap allows %d ranges over all topics, of"
            + " which %d are free; delete topics, merge ranges or raise the brokers' -Xmx")
        .formatted(addedRangeCount, maxRangeCount, getFreeRangeCount());
  }

  /**
   * Returns why no further topic fits, if {@code brokerCount} brokers share the streams' copies.
   */
  public Optional<String> findTopicShortage(int brokerCount) {
    long streamCount =
        Math.max(
            sumUsage(Usage::openStreamCount),
            sumUsage(Usage::closedStreamCount) / CLOSED_STREAMS_PER_OPEN_STREAM);
    int replicaCount = PlacementView.MAX_REPLICATION_FACTOR;
    long usedCount =
        Math.max(
                sumUsage(Usage::topicCount),
                streamCount * replicaCount / Math.max(replicaCount, brokerCount))
            + reservedTopicCountsByShard.values().stream().mapToLong(Long::longValue).sum();
    return usedCount < maxStreamCount
        ? Optional.empty()
        : Optional.of(
            ("no further topic fits: a broker's heap allows %d topics or open streams with their history, and %d are in use;"
                    + " delete topics, shorten their retention or raise the brokers' -Xmx")
                .formatted(maxStreamCount, usedCount));
  }

  private long sumUsage(ToLongFunction<Usage> getCount) {
    return usagesByShard.values().stream().map(Supplier::get).mapToLong(getCount).sum();
  }
}
