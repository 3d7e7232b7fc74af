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

  /** Sets the soft limit, which the heap still exceeds when live data requires it. */
  static void applySoftLimit() {
    long initialBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
    long limitBytes =
        Math.min(Math.max(initialBytes, MIN_SOFT_LIMIT_BYTES), Runtime.getRuntime().maxMemory());
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
  }
}
