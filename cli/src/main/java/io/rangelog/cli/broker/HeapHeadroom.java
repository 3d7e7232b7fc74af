package io.rangelog.cli.broker;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * Makes ZGC collect before the heap is nearly full. By default it starts with 5% left, so the loops
 * stall if the collection is slow (journal/jvm.md). No JVM option sets the soft limit relative to
 * {@code -Xmx}.
 */
final class HeapHeadroom {
  private static final String OPTION_NAME = "SoftMaxHeapSize";
  private static final int SOFT_LIMIT_PERCENT = 80;

  private HeapHeadroom() {}

  /** Sets the soft heap limit, unless the operator has. Live data may still exceed it. */
  static void applySoftLimit() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption.Origin origin = options.getVMOption(OPTION_NAME).getOrigin();
    if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
      long limitBytes = Runtime.getRuntime().maxMemory() / 100 * SOFT_LIMIT_PERCENT;
      options.setVMOption(OPTION_NAME, Long.toString(limitBytes));
    }
  }
}
