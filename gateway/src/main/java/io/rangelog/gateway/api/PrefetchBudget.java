package io.rangelog.gateway.api;

import io.rangelog.runtime.SharedHeapBudget;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the records that polls, streams and workers have fetched. They arrive without a request,
 * and each broker may exceed a consumer's own limit by one frame, so the bound is enforced
 * afterwards. Thread-safe.
 */
final class PrefetchBudget {
  /**
   * The records of one consumer or worker.
   *
   * @param idleNanos for how long it has waited for its caller, or 0 while a request uses it
   */
  record Holder(long sizeBytes, long idleNanos, Runnable discardRecords) {}

  private final long capacityBytes;
  private final SharedHeapBudget.Account account;

  PrefetchBudget(long capacityBytes, SharedHeapBudget heapBudget) {
    this.capacityBytes = capacityBytes;
    this.account = heapBudget.createAccount(1);
  }

  /**
   * Discards the records above the limit: first of the longest idle, then of the last listed.
   *
   * @param stateBytes of the {@link StateBudget}, which is a part of this one's capacity
   */
  synchronized void enforceLimit(List<Holder> holders, long stateBytes) {
    long limitBytes = account.computeLimitBytes(capacityBytes - stateBytes);
    long keptBytes = 0;
    for (Holder holder :
        holders.stream()
            .filter(candidate -> candidate.sizeBytes() > 0)
            .sorted(Comparator.comparingLong(Holder::idleNanos))
            .toList()) {
      if (keptBytes > 0 && keptBytes + holder.sizeBytes() > limitBytes) {
        holder.discardRecords().run();
      } else {
        keptBytes += holder.sizeBytes();
      }
    }
    account.setUsedBytes(keptBytes);
  }
}
