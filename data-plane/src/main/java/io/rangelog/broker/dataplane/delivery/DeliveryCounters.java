package io.rangelog.broker.dataplane.delivery;

import java.util.concurrent.atomic.LongAdder;

/** The totals of all delivery loops. */
final class DeliveryCounters {
  final LongAdder deliveredBytes = new LongAdder();
  final LongAdder cacheHitCount = new LongAdder();
  final LongAdder cacheMissCount = new LongAdder();
}
