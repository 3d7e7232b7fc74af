package io.rangelog.bench.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Makes ZGC reuse the initial heap, which the launcher pre-touches. By default it grows toward the
 * maximum first, and on virtual machines the page faults limit the clients to 0.4 GB/s.
 */
final class HeapLimit {
  private static final long MIN_SOFT_LIMIT_BYTES = 1L << 30;

  private HeapLimit() {}

  /**
   * Sets the soft limit. A collection may start only just below it, so half of the initial heap is
   * left for the allocations during that collection (journal/measuring-lag.md).
   */
  static void applySoftLimit() {
    long initialBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
    long limitBytes =
        Math.min(
            Math.max(initialBytes / 2, MIN_SOFT_LIMIT_BYTES), Runtime.getRuntime().maxMemory());
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
  }
}
