package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.protocol.ProducerId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Estimates how many of the retained producer IDs each token name has added through this broker's
 * leaders. Rows have no owner, so the estimate decays at the rate at which idle IDs expire, and a
 * restart resets it. Owner 0 stands for a cluster without tokens, and is not counted.
 */
public final class ProducerOwners {
  private static final long NAMED_LIFETIME_NANOS = TimeUnit.DAYS.toNanos(7);

  private record Usage(double namedCount, double automaticCount, long updateNanos) {}

  private final Map<Long, Usage> usagesByOwnerId = new HashMap<>();

  public void addProducer(long ownerId, ProducerId producerId, long nowNanos) {
    if (ownerId != 0) {
      Usage usage = computeUsage(ownerId, nowNanos);
      usagesByOwnerId.put(
          ownerId,
          producerId.isAutomatic()
              ? new Usage(usage.namedCount(), usage.automaticCount() + 1, nowNanos)
              : new Usage(usage.namedCount() + 1, usage.automaticCount(), nowNanos));
    }
  }

  double estimateProducerCount(long ownerId, long nowNanos) {
    Usage usage = computeUsage(ownerId, nowNanos);
    return usage.namedCount() + usage.automaticCount();
  }

  private Usage computeUsage(long ownerId, long nowNanos) {
    Usage usage = usagesByOwnerId.get(ownerId);
    if (usage == null) {
      return new Usage(0, 0, nowNanos);
    }
    double elapsedNanos = nowNanos - usage.updateNanos();
    return new Usage(
        usage.namedCount() * StrictMath.exp(-elapsedNanos / NAMED_LIFETIME_NANOS),
        usage.automaticCount()
            * StrictMath.exp(-elapsedNanos / ProducerBudget.MIN_AUTOMATIC_TIMEOUT_NANOS),
        nowNanos);
  }
}
