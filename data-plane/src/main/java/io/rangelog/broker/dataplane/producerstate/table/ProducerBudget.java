package io.rangelog.broker.dataplane.producerstate.table;

import com.google.protobuf.ByteString;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.SharedHeapBudget;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** The memory use of all producer tables of one broker and of the cluster, and the limits on it. */
public final class ProducerBudget {
  /**
   * Small topics, and producers that other brokers have admitted, may exceed the ID limit by this
   * factor.
   */
  private static final int ESTABLISHED_LIMIT_FACTOR = 2;

  /** Imports stop at this multiple of the ID limit, where rows fill 56% of the heap by default. */
  private static final int IMPORT_LIMIT_FACTOR = MemoryBudgets.PRODUCER_IMPORT_FACTOR;

  /** No handoff starts at this multiple, so that one that has ended on its source can open. */
  private static final int HANDOFF_LIMIT_FACTOR = 3;

  /**
   * New IDs are refused at this multiple in the whole cluster. It is 3.5 standard errors of the
   * estimate away from both the ID limit and the limit of established producers.
   */
  private static final double CLUSTER_LIMIT_FACTOR = 1.5;

  /** Below the ID limit divided by this, a broker spares the gossip its sketch. */
  private static final int MIN_SKETCH_DIVISOR = 1024;

  /** Below the ID limit divided by this, automatic IDs are kept as long as named ones. */
  private static final int EXPIRY_LIMIT_DIVISOR = 4;

  private static final long AUTOMATIC_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Twice the client's default send timeout. */
  static final long MIN_AUTOMATIC_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final int BROKERS_PER_REPLICA_SET = 3;

  /** A table's arrays double, so it may need as much again as its rows take. */
  private static final int HEAP_BYTES_PER_ROW = 80;

  /** A smaller table gets new IDs even if the heap is exhausted. */
  private static final int MIN_LARGE_TABLE_ROW_COUNT = 64;

  /** In full topics, one token's IDs can reach the free space divided by this. */
  private static final int OWNER_SHARE_DIVISOR = 8;

  private final SharedHeapBudget heapBudget;
  private final long maxProducerCount;
  private final SpanBudget spanBudget;
  private final ProducerIdSketch sketch = new ProducerIdSketch();
  private final Set<Long> fullTopicIds = new TreeSet<>();
  private final Set<Long> heapLimitedTopicIds = new TreeSet<>();
  private final ProducerOwners owners = new ProducerOwners();
  private long producerCount;
  // After a data loss, a producer has a second row. It takes memory, but is not another ID.
  private long repeatedRowCount;
  private long clusterProducerCount;
  private int replicaSetCount = 1;

  public ProducerBudget(DataPlaneConfig config) {
    this(config, new SharedHeapBudget());
  }

  public ProducerBudget(DataPlaneConfig config, SharedHeapBudget heapBudget) {
    this.heapBudget = heapBudget;
    maxProducerCount = config.maxProducerCount();
    spanBudget = new SpanBudget(config);
  }

  public SpanBudget getSpanBudget() {
    return spanBudget;
  }

  public ProducerOwners getOwners() {
    return owners;
  }

  public long getProducerCount() {
    return producerCount;
  }

  public ProducerAdmission getAdmission() {
    return new ProducerAdmission(
        List.copyOf(fullTopicIds),
        isExhausted(),
        spanBudget.isExhausted(),
        !heapLimitedTopicIds.isEmpty());
  }

  void publishRowCount(long topicId, long rowCount) {
    removeTopic(topicId);
    if (isTableFull(rowCount)) {
      fullTopicIds.add(topicId);
    }
    if (exceedsFreeHeap(rowCount)) {
      heapLimitedTopicIds.add(topicId);
    }
  }

  void removeTopic(long topicId) {
    fullTopicIds.remove(topicId);
    heapLimitedTopicIds.remove(topicId);
  }

  /**
   * Compares a token's IDs with the space that all tables leave free, so that no token can take it
   * all. Each broker counts only what its own leaders have admitted, and so grants only its part.
   */
  boolean admitsFromReserve(long rowCount, long ownerId, long nowNanos) {
    if (ownerId == 0 || isExhausted() || exceedsFreeHeap(rowCount)) {
      return false;
    }
    double ownedCount = owners.estimateProducerCount(ownerId, nowNanos) + 1;
    return ownedCount * OWNER_SHARE_DIVISOR * replicaSetCount * BROKERS_PER_REPLICA_SET
        < getFreeCount();
  }

  boolean isExhausted() {
    return producerCount >= maxProducerCount * ESTABLISHED_LIMIT_FACTOR || !canAcceptHandoff();
  }

  /** Above the ID limit, only a table that is smaller than the remaining space gets new IDs. */
  boolean isTableFull(long rowCount) {
    if (exceedsFreeHeap(rowCount)) {
      return true;
    }
    return (producerCount >= maxProducerCount
            || clusterProducerCount >= maxProducerCount * CLUSTER_LIMIT_FACTOR)
        && exceedsFreeSpace(rowCount);
  }

  /** Returns how long a table of {@code rowCount} rows can afford to keep idle automatic IDs. */
  long getAutomaticTimeoutNanos(long rowCount) {
    // Each of many small tables is full only just before all space is used.
    if (exceedsFreeSpace(2 * rowCount)
        || exceedsFreeHeap(2 * rowCount)
        || Math.max(producerCount, clusterProducerCount) >= maxProducerCount) {
      return MIN_AUTOMATIC_TIMEOUT_NANOS;
    }
    return Math.max(producerCount, clusterProducerCount) >= maxProducerCount / EXPIRY_LIMIT_DIVISOR
        ? AUTOMATIC_TIMEOUT_NANOS
        : Long.MAX_VALUE;
  }

  /**
   * Compares a table with the space that all tables leave free, so that no topic can take it all.
   * The topic's IDs in the cluster are estimated from its share of this broker's, and are at most
   * one such table per replica set.
   */
  private boolean exceedsFreeSpace(long rowCount) {
    long usedCount = Math.max(producerCount, clusterProducerCount);
    double clusterFactor =
        Math.min(replicaSetCount, (double) usedCount / Math.max(1, producerCount));
    return rowCount * clusterFactor >= getFreeCount();
  }

  private long getFreeCount() {
    return maxProducerCount * ESTABLISHED_LIMIT_FACTOR
        - Math.max(producerCount, clusterProducerCount);
  }

  private boolean exceedsFreeHeap(long rowCount) {
    return rowCount >= MIN_LARGE_TABLE_ROW_COUNT
        && rowCount * HEAP_BYTES_PER_ROW > heapBudget.getFreeBytes();
  }

  /** Returns this broker's input to {@link #setClusterSketches}. */
  public ByteString encodeSketch() {
    return producerCount > maxProducerCount / MIN_SKETCH_DIVISOR
        ? sketch.encode()
        : ByteString.EMPTY;
  }

  /** Handoffs form unions of tables, so only a limit on the union of all keeps them possible. */
  public void setClusterSketches(List<ByteString> sketches) {
    clusterProducerCount = ProducerIdSketch.estimateUnionCount(sketches);
    replicaSetCount = Math.max(1, Math.ceilDiv(sketches.size(), BROKERS_PER_REPLICA_SET));
  }

  public boolean canAcceptHandoff() {
    return producerCount + repeatedRowCount < maxProducerCount * HANDOFF_LIMIT_FACTOR;
  }

  public boolean canImportProducers() {
    return producerCount + repeatedRowCount < maxProducerCount * IMPORT_LIMIT_FACTOR;
  }

  /** {@code idHash} must be the same on all brokers. */
  void addProducer(long idHash, int deltaCount) {
    sketch.addHash(idHash, deltaCount);
    producerCount += deltaCount;
  }

  /** Declares that {@code deltaCount} of the added producers are further rows of counted ones. */
  void discountRepeatedRows(int deltaCount) {
    producerCount -= deltaCount;
    repeatedRowCount += deltaCount;
  }
}
