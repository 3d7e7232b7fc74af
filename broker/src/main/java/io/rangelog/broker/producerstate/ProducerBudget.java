package io.rangelog.broker.producerstate;

import com.google.protobuf.ByteString;
import io.rangelog.broker.data.DataPlaneConfig;
import java.util.List;

/** The memory use of all producer tables of one broker and of the cluster, and the limits on it. */
public final class ProducerBudget {
  /** Producers that other brokers have admitted may exceed the ID limit by this factor. */
  private static final int ESTABLISHED_LIMIT_FACTOR = 2;

  /** Imports stop at this multiple of the ID limit, where rows fill 56% of the heap by default. */
  private static final int IMPORT_LIMIT_FACTOR = 4;

  /** No handoff starts at this multiple, so that one that has ended on its source can open. */
  private static final int HANDOFF_LIMIT_FACTOR = 3;

  /**
   * New IDs are refused at this multiple in the whole cluster. It is 3.5 standard errors of the
   * estimate away from both the ID limit and the limit of established producers.
   */
  private static final double CLUSTER_LIMIT_FACTOR = 1.5;

  /** Below the ID limit divided by this, a broker spares the gossip its sketch. */
  private static final int MIN_SKETCH_DIVISOR = 1024;

  private static final int SPANS_PER_ALLOWED_PRODUCER = 2;
  private static final int MIN_RESOLVED_SPAN_COUNT = 2;

  private final long maxProducerCount;
  private final int maxResolvedSpanCount;
  private final ProducerIdSketch sketch = new ProducerIdSketch();
  private long producerCount;
  private long clusterProducerCount;
  private long sparseProducerCount;
  private long sparseSpanCount;

  ProducerBudget(DataPlaneConfig config) {
    maxProducerCount = config.maxProducerCount();
    maxResolvedSpanCount = config.maxResolvedSpanCount();
  }

  public long getProducerCount() {
    return producerCount;
  }

  public ProducerAdmission getAdmission() {
    if (producerCount < maxProducerCount
        && clusterProducerCount < maxProducerCount * CLUSTER_LIMIT_FACTOR) {
      return ProducerAdmission.ALL;
    }
    return producerCount < maxProducerCount * ESTABLISHED_LIMIT_FACTOR
        ? ProducerAdmission.ESTABLISHED
        : ProducerAdmission.NONE;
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
  }

  boolean canAcceptHandoff() {
    return producerCount < maxProducerCount * HANDOFF_LIMIT_FACTOR;
  }

  boolean canImportProducers() {
    return producerCount < maxProducerCount * IMPORT_LIMIT_FACTOR;
  }

  /** Returns one producer's cap, which is an equal share while the span budget is exceeded. */
  int getMaxResolvedSpanCount() {
    long budgetSpanCount = maxProducerCount * SPANS_PER_ALLOWED_PRODUCER;
    if (sparseSpanCount <= budgetSpanCount) {
      return maxResolvedSpanCount;
    }
    long shareSpanCount = Math.max(MIN_RESOLVED_SPAN_COUNT, budgetSpanCount / sparseProducerCount);
    return (int) Math.min(maxResolvedSpanCount, shareSpanCount);
  }

  /** {@code idHash} must be the same on all brokers. */
  void addProducer(long idHash, int deltaCount) {
    sketch.addHash(idHash, deltaCount);
    producerCount += deltaCount;
  }

  void addSparseProducers(long deltaProducerCount, long deltaSpanCount) {
    sparseProducerCount += deltaProducerCount;
    sparseSpanCount += deltaSpanCount;
  }
}
