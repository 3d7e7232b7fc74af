package io.rangelog.broker.coordinator;

import io.rangelog.broker.cluster.ClusterMemory;
import io.rangelog.broker.consumergroup.RequestSender;
import io.rangelog.broker.metadata.SealLog;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicList;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.SharedHeapBudget;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Bounds the ranges and topics of all shards of which one broker is a member, so that they fit the
 * heap of every broker. Coordinators consult the budget of their own broker. Used on the control
 * loop.
 */
public final class RangeBudget {
  /** Covers a range's metadata, its load estimate, and a snapshot or description in progress. */
  private static final int HEAP_BYTES_PER_RANGE = 1536;

  /** What must be free for a new range, if other data has left less than the budget. */
  private static final int MIN_HEAP_BYTES_PER_RANGE = 768;

  /**
   * Covers the copy of an open stream, its successor during a restart's recovery, a week of hourly
   * closed streams, and its share of the broker's fixed buffers (journal/topic-budgets.md).
   */
  private static final int HEAP_BYTES_PER_STREAM = 224 << 10;

  /** The closed streams that {@link #HEAP_BYTES_PER_STREAM} includes. */
  private static final int CLOSED_STREAMS_PER_OPEN_STREAM = 7 * 24;

  /** A member holds the metadata of each closed stream, however many brokers share the copies. */
  private static final int CLOSED_STREAM_RECORDS_PER_OPEN_STREAM =
      2 * CLOSED_STREAMS_PER_OPEN_STREAM;

  /** A seal takes about 90 bytes, so the seal logs fill a twenty-third of the heap. */
  private static final int HEAP_BYTES_PER_SEAL = 2048;

  /**
   * Ranges and streams share the heap. The charge of a range is mostly for temporary copies, so
   * this fraction of the ranges fits beside the limit of streams.
   */
  private static final int UNSHARED_RANGE_DIVISOR = 4;

  /**
   * The coordinators on other brokers see a plan only once it is applied. The unapplied plans of
   * one broker therefore take at most this fraction of the free ranges.
   */
  private static final int UNAPPLIED_RANGE_DIVISOR = 8;

  /** The same for topics. By default, at most this many brokers are coordinators. */
  private static final int UNAPPLIED_TOPIC_DIVISOR = 16;

  /**
   * The totals over the topics of one shard.
   *
   * @param rangeCount includes the ranges that pending splits will add
   * @param closedStreamCount at least a week of hourly rolls for each topic
   * @param requestedRangeCount the forced splits that are accepted and not pending yet
   */
  public record Usage(
      long rangeCount,
      long topicCount,
      long openStreamCount,
      long closedStreamCount,
      long requestedRangeCount) {
    public Usage(long rangeCount, long topicCount, long openStreamCount, long closedStreamCount) {
      this(rangeCount, topicCount, openStreamCount, closedStreamCount, 0);
    }

    public static Usage countUsage(Collection<Topic> topics) {
      long rangeCount = 0;
      long openStreamCount = 0;
      long closedStreamCount = 0;
      long requestedRangeCount = 0;
      for (Topic topic : topics) {
        long forcedCount = 0;
        for (ForcedRequest request : topic.getUnfinishedForcedRequests()) {
          if (request.getOperations().getKind() == ForceOperations.Kind.SPLIT) {
            forcedCount += request.getRemainingCount();
          }
        }
        for (PendingOperation operation : topic.getPendingOperations()) {
          int addedCount = Math.max(0, operation.getSplitOrMerge().getRangeFirstsCount() - 1);
          rangeCount += addedCount;
          forcedCount -= operation.getForcedKey() == 0 ? 0 : addedCount;
        }
        rangeCount += topic.getRangeCount();
        requestedRangeCount += Math.max(0, forcedCount);
        openStreamCount += topic.getOpenStreams().size();
        // A released stream has no copy. Three quarters of a record's charge cover its metadata.
        closedStreamCount +=
            Math.max(
                CLOSED_STREAMS_PER_OPEN_STREAM,
                topic.getClosedStreams().size() - topic.getReleasedStreamCount() / 4);
      }
      return new Usage(
          rangeCount, topics.size(), openStreamCount, closedStreamCount, requestedRangeCount);
    }
  }

  private final LongSupplier getStoredStateBytes;
  private final LongSupplier getFreeBytes;
  private final Map<Integer, Supplier<Usage>> usagesByShard = new TreeMap<>();
  private final Map<Integer, Supplier<Collection<Topic>>> topicsByShard = new TreeMap<>();
  private final Map<Integer, Long> reservedCountsByShard = new TreeMap<>();
  private final Map<Integer, Long> reservedTopicCountsByShard = new TreeMap<>();

  /** Until {@link #setRequestSender}, this broker knows of no other coordinators. */
  private RequestSender requestSender =
      (_, responder) ->
          responder.accept(
              ControlResponse.newBuilder()
                  .setClusterStatus(ClusterStatus.getDefaultInstance())
                  .build());

  public RangeBudget(long maxRangeCount) {
    this(maxRangeCount, new SharedHeapBudget());
  }

  RangeBudget(long maxRangeCount, SharedHeapBudget heapBudget) {
    this(() -> maxRangeCount * HEAP_BYTES_PER_RANGE, heapBudget::getFreeBytes);
  }

  private RangeBudget(LongSupplier getStoredStateBytes, LongSupplier getFreeBytes) {
    this.getStoredStateBytes = getStoredStateBytes;
    this.getFreeBytes = getFreeBytes;
  }

  public static RangeBudget createDefault() {
    return createWithin(MemoryBudgets.createDefault());
  }

  public static RangeBudget createWithin(MemoryBudgets memory) {
    return createWithin(new ClusterMemory(memory));
  }

  public static RangeBudget createWithin(ClusterMemory memory) {
    return new RangeBudget(memory::getStoredStateBytes, memory::getFreeBytes);
  }

  /** Lets the coordinators of this broker ask the others for their reservations. */
  public void setRequestSender(RequestSender sender) {
    requestSender = sender;
  }

  public RequestSender getRequestSender() {
    return requestSender;
  }

  public long getMaxRangeCount() {
    return getStoredStateBytes.getAsLong() / HEAP_BYTES_PER_RANGE;
  }

  /** Returns the ranges of a local shard, including those that accepted splits will add. */
  public long countRanges(int shard) {
    Usage usage = Objects.requireNonNull(usagesByShard.get(shard)).get();
    return usage.rangeCount() + usage.requestedRangeCount();
  }

  public long getReservedRangeCount(int shard) {
    return reservedCountsByShard.getOrDefault(shard, 0L);
  }

  /** Replaces an earlier member of the same shard. */
  public void addShard(int shard, Supplier<Usage> usage) {
    usagesByShard.put(shard, usage);
  }

  /** Subjects the seal logs of a shard to {@link #trimSealLogs}. */
  public void addSealLogs(int shard, Supplier<Collection<Topic>> topics) {
    topicsByShard.put(shard, topics);
  }

  /** Shortens the longest seal logs to one length, at which all of them together fit. */
  public void trimSealLogs() {
    List<SealLog> logs =
        topicsByShard.values().stream()
            .flatMap(topics -> topics.get().stream())
            .map(Topic::getSealLog)
            .sorted(Comparator.comparingInt(SealLog::getSealCount))
            .toList();
    long remainingCount = getMaxRangeCount() * HEAP_BYTES_PER_RANGE / HEAP_BYTES_PER_SEAL;
    for (int index = 0; index < logs.size(); index++) {
      SealLog log = logs.get(index);
      log.trimToCount(Math.clamp(remainingCount / (logs.size() - index), 1, Integer.MAX_VALUE));
      remainingCount -= log.getSealCount();
    }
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
  public void clearReservations(int shard) {
    reservedCountsByShard.remove(shard);
    reservedTopicCountsByShard.remove(shard);
  }

  /** Returns the ranges that neither exist nor are promised to a plan or a request. */
  public int getFreeRangeCount() {
    return Math.clamp(
        countUnusedRanges() - sumUsage(Usage::requestedRangeCount) - countReservedRanges(),
        0,
        Integer.MAX_VALUE);
  }

  /** Returns how many ranges the next plan may add. Forced splits may use their requested ones. */
  public int getPlannableRangeCount(boolean isForced) {
    long unusedCount = countUnusedRanges() - (isForced ? 0 : sumUsage(Usage::requestedRangeCount));
    return Math.clamp(
        Math.ceilDiv(unusedCount, UNAPPLIED_RANGE_DIVISOR) - countReservedRanges(),
        0,
        Integer.MAX_VALUE);
  }

  /**
   * Returns whether the budget is used up and the topic has all the history that it is charged for,
   * or whether the heap itself is exhausted.
   */
  public boolean isHistoryFull(Topic topic, int brokerCount) {
    return getFreeBytes.getAsLong() <= 0
        || (topic.getClosedStreams().size() >= CLOSED_STREAMS_PER_OPEN_STREAM
            && findTopicShortage(brokerCount).isPresent());
  }

  public String describeShortage(int addedRangeCount, long freeRangeCount) {
    return ("%d more ranges do not fit: the smallest broker's heap allows %d ranges over all topics, of"
            + " which %d are free; delete topics, merge ranges or raise the brokers' -Xmx and stored-state-bytes")
        .formatted(addedRangeCount, getMaxRangeCount(), Math.max(0, freeRangeCount));
  }

  /**
   * Returns why no further topic fits, if {@code brokerCount} brokers share the streams' copies.
   */
  public Optional<String> findTopicShortage(int brokerCount) {
    if (getFreeBytes.getAsLong() <= 0) {
      return Optional.of(
          "no further topic fits: stored state and buffers fill a broker's heap;"
              + " delete topics, merge ranges, shorten the retention or raise the brokers' -Xmx and stored-state-bytes");
    }
    long usedCount = countUsedTopicSlots(brokerCount);
    long maxStreamCount = getMaxTopicCount();
    return usedCount < maxStreamCount
        ? Optional.empty()
        : Optional.of(
            ("no further topic fits: a broker's heap allows %d topics or open streams with their history, and %d are in use;"
                    + " delete topics, merge ranges, shorten the retention or raise the brokers' -Xmx and stored-state-bytes")
                .formatted(maxStreamCount, usedCount));
  }

  /** Returns how many topics fit beside the applied and reserved ones. It may be negative. */
  public long countFreeTopics(int brokerCount) {
    return getMaxTopicCount() - countUsedTopicSlots(brokerCount);
  }

  /** Returns whether this broker's unapplied creations have taken its share of the free topics. */
  public boolean hasMaxUnappliedTopics(int brokerCount) {
    long reservedCount = countReservedTopics();
    // Near the limit, each creation asks the other coordinators instead.
    return !isNearTopicLimit(brokerCount)
        && reservedCount
            >= (countFreeTopics(brokerCount) + reservedCount) / UNAPPLIED_TOPIC_DIVISOR;
  }

  /** Returns whether that share is less than one topic, so that a creation must ask the others. */
  public boolean isNearTopicLimit(int brokerCount) {
    return countFreeTopics(brokerCount) < UNAPPLIED_TOPIC_DIVISOR;
  }

  public long getReservedTopicCount(int shard) {
    return reservedTopicCountsByShard.getOrDefault(shard, 0L);
  }

  /** Returns the topics of a local shard that its coordinator lists, and this budget lacks. */
  public long countUnseenTopics(int shard, TopicList list) {
    Supplier<Usage> usage = usagesByShard.get(shard);
    if (usage == null) {
      return 0;
    }
    long seenCount = usage.get().topicCount() + getReservedTopicCount(shard);
    return Math.max(0, list.getNamesCount() + list.getReservedTopicCount() - seenCount);
  }

  private long getMaxTopicCount() {
    return getMaxRangeCount() * HEAP_BYTES_PER_RANGE / HEAP_BYTES_PER_STREAM;
  }

  private long countUsedTopicSlots(int brokerCount) {
    long streamCount =
        Math.max(
            sumUsage(Usage::openStreamCount),
            sumUsage(Usage::closedStreamCount) / CLOSED_STREAMS_PER_OPEN_STREAM);
    long sharedRangeCount =
        Math.max(0, sumUsage(Usage::rangeCount) - getMaxRangeCount() / UNSHARED_RANGE_DIVISOR);
    int replicaCount = PlacementView.MAX_REPLICATION_FACTOR;
    return Math.max(
            countMetadataStreams(),
            streamCount * replicaCount / Math.max(replicaCount, brokerCount))
        + sharedRangeCount * HEAP_BYTES_PER_RANGE / HEAP_BYTES_PER_STREAM
        + countReservedTopics();
  }

  private long countReservedTopics() {
    return reservedTopicCountsByShard.values().stream().mapToLong(Long::longValue).sum();
  }

  private long countUnusedRanges() {
    long sharedLimit =
        getMaxRangeCount()
            + getMaxRangeCount() / UNSHARED_RANGE_DIVISOR
            - countMetadataStreams() * HEAP_BYTES_PER_STREAM / HEAP_BYTES_PER_RANGE;
    return Math.min(
        Math.min(getMaxRangeCount(), sharedLimit) - sumUsage(Usage::rangeCount),
        getFreeBytes.getAsLong() / MIN_HEAP_BYTES_PER_RANGE);
  }

  /** Returns the charge, in open streams, that does not depend on the count of brokers. */
  private long countMetadataStreams() {
    return Math.max(
        sumUsage(Usage::topicCount),
        sumUsage(Usage::closedStreamCount) / CLOSED_STREAM_RECORDS_PER_OPEN_STREAM);
  }

  private long countReservedRanges() {
    return reservedCountsByShard.values().stream().mapToLong(Long::longValue).sum();
  }

  private long sumUsage(ToLongFunction<Usage> getCount) {
    return usagesByShard.values().stream().map(Supplier::get).mapToLong(getCount).sum();
  }
}
