package io.rangelog.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides one heap among budgets whose own limits add up to more than it holds. Thread-safe.
 *
 * <p>Each buffer budget charges its bytes to an {@link Account}. All other live data, which is
 * mostly stored state, is <i>uncharged</i>, and is measured instead. The accounts share a part of
 * the heap that the uncharged data leaves, and stored state grows only into the heap that both
 * leave. Before the first measurement, and so in clients and simulations, nothing is limited.
 */
public final class SharedHeapBudget {
  /** The rest is for garbage, and for what a budget takes before it enforces its limit. */
  private static final double BUFFER_FRACTION = 0.5;

  private static final double SMALL_HEAP_BUFFER_FRACTION = 0.25;

  /** The rest is for garbage. */
  private static final double STORED_STATE_FRACTION = 0.9;

  /** Each account gets this part of the buffers' memory, whatever the other accounts hold. */
  private static final int MIN_SHARE_DIVISOR = 32;

  /** The largest request of a native client. */
  private static final long MIN_LIMIT_BYTES = 4 << 20;

  private static final long UNLIMITED_BYTES = Long.MAX_VALUE / 4;

  private final AtomicLong chargedBytes = new AtomicLong();
  private volatile long reservedBytes;
  private volatile boolean isSmallHeap;
  private volatile long maxBufferBytes = UNLIMITED_BYTES;
  private volatile long maxAddedBytes = UNLIMITED_BYTES;

  /** {@code expansionFactor} is the heap that one byte of the account occupies. */
  public Account createAccount(double expansionFactor) {
    return new Account(expansionFactor);
  }

  public long getChargedBytes() {
    return chargedBytes.get();
  }

  /** {@code unchargedBytes} is the live data that no account includes. */
  public void setMeasurement(long heapBytes, long unchargedBytes) {
    isSmallHeap = MemoryBudgets.isSmallHeap(heapBytes);
    double bufferFraction = isSmallHeap ? SMALL_HEAP_BUFFER_FRACTION : BUFFER_FRACTION;
    maxBufferBytes = (long) ((heapBytes - unchargedBytes) * bufferFraction);
    maxAddedBytes = (long) (heapBytes * STORED_STATE_FRACTION) - unchargedBytes;
  }

  /** Withholds {@code sizeBytes} from {@link #getFreeBytes}, for state that does not consult it. */
  void setReservedBytes(long sizeBytes) {
    reservedBytes = sizeBytes;
  }

  /** Returns the bytes by which stored state may grow. */
  public long getFreeBytes() {
    return Math.max(0, maxAddedBytes - reservedBytes - chargedBytes.get());
  }

  public boolean isMeasured() {
    return maxBufferBytes != UNLIMITED_BYTES;
  }

  /** See {@link MemoryBudgets#isSmallHeap}. */
  public boolean isSmallHeap() {
    return isSmallHeap;
  }

  public boolean isExhausted() {
    return getFreeBytes() == 0;
  }

  /** The bytes of one budget, which enforces {@link #computeLimitBytes} by its own means. */
  public final class Account {
    private final double expansionFactor;
    private final AtomicLong usedBytes = new AtomicLong();

    private Account(double expansionFactor) {
      this.expansionFactor = expansionFactor;
    }

    public long getUsedBytes() {
      return usedBytes.get();
    }

    public void addUsedBytes(long deltaBytes) {
      if (deltaBytes != 0) {
        long oldBytes = usedBytes.getAndAdd(deltaBytes);
        chargedBytes.addAndGet(expandBytes(oldBytes + deltaBytes) - expandBytes(oldBytes));
      }
    }

    /** Calls must not overlap. */
    public void setUsedBytes(long sizeBytes) {
      addUsedBytes(sizeBytes - usedBytes.get());
    }

    /** Returns {@code ownLimitBytes}, or less if the heap has no room for that much. */
    public long computeLimitBytes(long ownLimitBytes) {
      long sharedBytes = maxBufferBytes;
      long otherBytes = chargedBytes.get() - expandBytes(usedBytes.get());
      long heapBytes = Math.max(sharedBytes / MIN_SHARE_DIVISOR, sharedBytes - otherBytes);
      return Math.min(
          ownLimitBytes,
          Math.max(scaleMinimum(MIN_LIMIT_BYTES), (long) (heapBytes / expansionFactor)));
    }

    /**
     * Like {@link #computeLimitBytes}, but grants up to {@code maxLimitBytes} while that is at most
     * half of what the other accounts leave of a measured heap.
     */
    public long computeElasticLimitBytes(long ownLimitBytes, long maxLimitBytes) {
      long spareBytes = isMeasured() ? computeLimitBytes(Long.MAX_VALUE) / 2 : 0;
      return Math.max(computeLimitBytes(ownLimitBytes), Math.min(maxLimitBytes, spareBytes));
    }

    /** Returns the part of {@code minBytes} that a budget keeps however full the heap is. */
    long scaleMinimum(long minBytes) {
      return isSmallHeap ? minBytes / MemoryBudgets.SMALL_HEAP_DIVISOR : minBytes;
    }

    private long expandBytes(long sizeBytes) {
      return (long) (sizeBytes * expansionFactor);
    }
  }
}
