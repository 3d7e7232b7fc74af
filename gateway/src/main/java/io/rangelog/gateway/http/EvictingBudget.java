package io.rangelog.gateway.http;

import io.rangelog.runtime.SharedHeapBudget;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A bounded resource. When it is exhausted, the holder that has waited longest for its peer is
 * evicted, so a stalled peer cannot keep the resource from an active one. Not thread-safe.
 */
final class EvictingBudget {
  private final long capacity;

  /** From the least to the most recently active. */
  private final SequencedSet<Share> evictableShares = new LinkedHashSet<>();

  private final SharedHeapBudget.@Nullable Account heapAccount;
  private long usedAmount;

  /** {@code heapAccount} is null unless the amounts are bytes of the heap. */
  EvictingBudget(long capacity, SharedHeapBudget.@Nullable Account heapAccount) {
    this.capacity = capacity;
    this.heapAccount = heapAccount;
  }

  /** {@code onEviction} runs after the share was released. */
  Share createShare(Runnable onEviction) {
    return new Share(onEviction);
  }

  private void addUsedAmount(long deltaAmount) {
    usedAmount += deltaAmount;
    if (heapAccount != null) {
      heapAccount.addUsedBytes(deltaAmount);
    }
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
      long limit = heapAccount == null ? capacity : heapAccount.computeLimitBytes(capacity);
      // A single holder may exceed what the heap leaves, so that the largest request still
      // succeeds.
      while (usedAmount > 0 && usedAmount + newAmount > limit) {
        if (evictableShares.isEmpty()
            || System.nanoTime() - evictableShares.getFirst().activeNanos < minIdleNanos) {
          return false;
        }
        Share victim = evictableShares.getFirst();
        victim.release();
        victim.onEviction.run();
      }
      amount = newAmount;
      addUsedAmount(newAmount);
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
      addUsedAmount(-amount);
      amount = 0;
    }
  }
}
