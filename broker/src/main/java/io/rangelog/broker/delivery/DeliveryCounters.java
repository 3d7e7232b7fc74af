package io.rangelog.broker.delivery;

import java.util.concurrent.atomic.LongAdder;

/** The totals of all delivery loops. Any thread may read them. */
public final class DeliveryCounters {
  final LongAdder deliveredBytes = new LongAdder();
  final LongAdder cacheHitCount = new LongAdder();
  final LongAdder cacheMissCount = new LongAdder();

  DeliveryCounters() {}

  /** Returns how often a lagging subscription found its next chunk in the cache. */
  public long getCacheHitCount() {
    return cacheHitCount.sum();
  }

  /** Returns the count of chunks that were read into the cache. */
  public long getCacheMissCount() {
    return cacheMissCount.sum();
  }
}
