package io.rangelog.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.rangelog.runtime.MemoryBudgets;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import javax.management.NotificationEmitter;

/**
 * Makes ZGC collect before the heap is nearly full. By default it starts with 5% left, so the loops
 * stall if the collection is slow (journal/jvm.md), and garbage fills the part of the heap that is
 * meant for the rare time when many budgets are full. No JVM option sets the soft limit relative to
 * {@code -Xmx} or to the live data.
 */
public final class HeapHeadroom {
  private static final String OPTION_NAME = "SoftMaxHeapSize";
  private static final String MAJOR_COLLECTOR_NAME = "ZGC Major Cycles";
  private static final int SOFT_LIMIT_PERCENT = 80;
  private static final int LIVE_DATA_FACTOR = 2;

  private HeapHeadroom() {}

  /**
   * Sets the soft heap limit now and after each major collection, unless the operator has set it.
   * Live data may still exceed it.
   */
  public static void applySoftLimit(MemoryBudgets memory) {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption.Origin origin = options.getVMOption(OPTION_NAME).getOrigin();
    if (origin != VMOption.Origin.DEFAULT && origin != VMOption.Origin.ERGONOMIC) {
      return;
    }
    updateSoftLimit(options, memory);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().equals(MAJOR_COLLECTOR_NAME)) {
        ((NotificationEmitter) collector)
            .addNotificationListener((_, _) -> updateSoftLimit(options, memory), null, null);
      }
    }
  }

  private static void updateSoftLimit(HotSpotDiagnosticMXBean options, MemoryBudgets memory) {
    Runtime runtime = Runtime.getRuntime();
    long initialBytes = Long.parseLong(options.getVMOption("InitialHeapSize").getValue());
    long minBytes = Math.max(memory.getBaseBytes(), initialBytes) / 100 * SOFT_LIMIT_PERCENT;
    long maxBytes = runtime.maxMemory() / 100 * SOFT_LIMIT_PERCENT;
    long usedBytes = runtime.totalMemory() - runtime.freeMemory();
    long limitBytes = Math.min(maxBytes, Math.max(minBytes, usedBytes * LIVE_DATA_FACTOR));
    options.setVMOption(OPTION_NAME, Long.toString(limitBytes));
  }
}
