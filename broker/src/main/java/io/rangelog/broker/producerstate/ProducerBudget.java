package io.rangelog.broker.producerstate;

import io.rangelog.broker.data.DataPlaneConfig;

/** The memory use of all producer tables of one broker, and the limits on it. */
public final class ProducerBudget {
  /** Producers that other brokers have admitted may exceed the ID limit by this factor. */
  private static final int ESTABLISHED_LIMIT_FACTOR = 2;

  /** Imports stop at this multiple of the ID limit, where rows fill 56% of the heap by default. */
  private static final int IMPORT_LIMIT_FACTOR = 4;

  private static final int SPANS_PER_ALLOWED_PRODUCER = 2;
  private static final int MIN_RESOLVED_SPAN_COUNT = 2;

  private final long maxProducerCount;
  private final int maxResolvedSpanCount;
  private long producerCount;
  private long sparseProducerCount;
  private long sparseSpanCount;

  ProducerBudget(DataPlaneConfig config) {
    maxProducerCount = config.maxProducerCount();
    maxResolvedSpanCount = config.maxResolvedSpanCount();
  }

  public ProducerAdmission getAdmission() {
    if (producerCount < maxProducerCount) {
      return ProducerAdmission.ALL;
    }
    return producerCount < maxProducerCount * ESTABLISHED_LIMIT_FACTOR
        ? ProducerAdmission.ESTABLISHED
        : ProducerAdmission.NONE;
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

  void addProducers(int deltaCount) {
    producerCount += deltaCount;
  }

  void addSparseProducers(long deltaProducerCount, long deltaSpanCount) {
    sparseProducerCount += deltaProducerCount;
    sparseSpanCount += deltaSpanCount;
  }
}
