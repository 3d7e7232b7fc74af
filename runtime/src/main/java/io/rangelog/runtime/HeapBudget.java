package io.rangelog.runtime;

/**
 * The <i>base size</i>, of which a broker's memory budgets are fractions. The budgets add up to
 * several times the base size, so it must be smaller than the heap (docs/capacity.md).
 */
public final class HeapBudget {
  /** {@code MemoryBudgetSumTest} checks that all budgets fit into this multiple of the base. */
  private static final int HEAP_TO_BASE_RATIO = 8;

  /** A heap below the default keeps the default limits, and so cannot hold all of them at once. */
  private static final long DEFAULT_BASE_BYTES = 512 << 20;

  private HeapBudget() {}

  /** Returns the base size of this process. */
  public static long getBaseBytes() {
    return computeBaseBytes(Runtime.getRuntime().maxMemory());
  }

  public static long computeBaseBytes(long heapBytes) {
    return Math.max(heapBytes / HEAP_TO_BASE_RATIO, Math.min(heapBytes, DEFAULT_BASE_BYTES));
  }
}
