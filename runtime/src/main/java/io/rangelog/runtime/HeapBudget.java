package io.rangelog.runtime;

import java.lang.management.ManagementFactory;

/**
 * The <i>base size</i>, of which a broker's memory budgets are fractions. The budgets add up to
 * several times the base size, so it must be smaller than the heap (docs/capacity.md).
 */
public final class HeapBudget {
  /** {@code MemoryBudgetSumTest} checks that all budgets fit into this multiple of the base. */
  private static final int HEAP_TO_BASE_RATIO = 8;

  /** A heap below the default keeps the default limits, within a {@link SharedHeapBudget}. */
  private static final long DEFAULT_BASE_BYTES = 512 << 20;

  private HeapBudget() {}

  /** Returns the base size of this process. */
  public static long getBaseBytes() {
    return computeBaseBytes(Runtime.getRuntime().maxMemory());
  }

  /**
   * Returns the size of which the limits on topics, ranges, seals, producer IDs and spans are
   * fractions. With {@code -Xmx} it is the whole heap, because operators have sized their heaps by
   * these limits, and stored state cannot be evicted to meet lower ones.
   */
  public static long getStoredStateBaseBytes() {
    boolean isHeapSizeExplicit =
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .anyMatch(option -> option.startsWith("-Xmx") || option.startsWith("-XX:MaxHeapSize="));
    return isHeapSizeExplicit ? Runtime.getRuntime().maxMemory() : getBaseBytes();
  }

  public static long computeBaseBytes(long heapBytes) {
    return Math.max(heapBytes / HEAP_TO_BASE_RATIO, Math.min(heapBytes, DEFAULT_BASE_BYTES));
  }
}
