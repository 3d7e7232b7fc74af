package io.rangelog.gateway.http;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A bounded resource. When it is exhausted, the holder that has waited longest for its peer is
 * evicted, so a stalled peer cannot keep the resource from an active one. Not thread-safe.
 */
final class EvictingBudget {
  private final long capacity;

  /** From the least to the most recently active. */
  private final SequencedSet<Share> evictableShares = new LinkedHashSet<>();

  private long usedAmount;

  EvictingBudget(long capacity) {
    this.capacity = capacity;
  }

  /** {@code onEviction} runs after the share was released. */
  Share createShare(Runnable onEviction) {
    return new Share(onEviction);
  }

  /** The amount that one holder has reserved. */
  final class Share {
    private final Runnable onEviction;
    private long amount;
    private long activeNanos;

    private Share(Runnable onEviction) {
      this.onEviction = onEviction;
    }

    /**
     * Sets the amount, at most the capacity, and makes the share evictable. Returns false and
     * releases the share if pinned shares leave no room.
     */
    boolean tryReserve(long requestedAmount) {
      return tryReserve(requestedAmount, /* minIdleNanos= */ 0);
    }

    /** Evicts only the shares that have not been active for {@code minIdleNanos}. */
    boolean tryReserve(long requestedAmount, long minIdleNanos) {
      release();
      long newAmount = Math.min(requestedAmount, capacity);
      while (usedAmount + newAmount > capacity) {
        if (evictableShares.isEmpty()
            || System.nanoTime() - evictableShares.getFirst().activeNanos < minIdleNanos) {
          return false;
        }
        Share victim = evictableShares.getFirst();
        victim.release();
        victim.onEviction.run();
      }
      amount = newAmount;
      usedAmount += newAmount;
      allowEviction();
      return true;
    }

    /** Makes this the last share to be evicted. */
    void allowEviction() {
      if (amount > 0) {
        activeNanos = System.nanoTime();
        evictableShares.addLast(this);
      }
    }

    /** Makes this the last share to be evicted, unless it is pinned. */
    void markActive() {
      if (isEvictable()) {
        allowEviction();
      }
    }

    /** Excludes the share from eviction, while its holder waits for the server. */
    void pin() {
      evictableShares.remove(this);
    }

    boolean isEvictable() {
      return evictableShares.contains(this);
    }

    void release() {
      evictableShares.remove(this);
      usedAmount -= amount;
      amount = 0;
    }
  }
}
