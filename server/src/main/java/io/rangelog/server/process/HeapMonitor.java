package io.rangelog.server.process;

import io.rangelog.runtime.RepeatingTask;
import io.rangelog.runtime.SharedHeapBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;

/**
 * Measures the uncharged live data for a {@link SharedHeapBudget}. The old generation is an
 * estimate that includes garbage and charged buffers. Only when that estimate is high does the
 * monitor request a concurrent collection, which moves all live data there and removes the garbage.
 */
public final class HeapMonitor {
  private static final String OLD_GENERATION_NAME = "ZGC Old Generation";
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** The estimate suffices while it and the charged bytes fill less than this part of the heap. */
  private static final int ESTIMATE_LIMIT_DIVISOR = 3;

  /** A measurement lasts until the data has changed by this part of the heap that it left free. */
  private static final int CHANGE_DIVISOR = 6;

  /** Freed stored state changes nothing visible, so a measurement also expires: after 30 s. */
  private static final int MAX_MEASUREMENT_INTERVAL_COUNT = 300;

  private final SharedHeapBudget budget;
  private final long heapBytes;
  private final LongSupplier getOldGenerationBytes;
  private final Runnable collectGarbage;
  private long measuredLiveBytes;
  private long measuredChargedBytes;
  private int remainingIntervalCount;

  HeapMonitor(
      SharedHeapBudget budget,
      long heapBytes,
      LongSupplier getOldGenerationBytes,
      Runnable collectGarbage) {
    this.budget = budget;
    this.heapBytes = heapBytes;
    this.getOldGenerationBytes = getOldGenerationBytes;
    this.collectGarbage = collectGarbage;
  }

  public static void startMonitoring(SharedHeapBudget budget) {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals(OLD_GENERATION_NAME)) {
        HeapMonitor monitor =
            new HeapMonitor(
                budget,
                Runtime.getRuntime().maxMemory(),
                () -> pool.getUsage().getUsed(),
                System::gc);
        RepeatingTask.startTask(
            Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-monitor").daemon().factory()),
            "measurement of the heap",
            () -> {
              monitor.updateBudget();
              return INTERVAL;
            });
      }
    }
  }

  void updateBudget() {
    long oldBytes = getOldGenerationBytes.getAsLong();
    long chargedBytes = budget.getChargedBytes();
    if (oldBytes + chargedBytes < heapBytes / ESTIMATE_LIMIT_DIVISOR) {
      remainingIntervalCount = 0;
      budget.setMeasurement(heapBytes, oldBytes);
      return;
    }
    long changedBytes =
        Math.max(Math.abs(oldBytes - measuredLiveBytes), measuredChargedBytes - chargedBytes);
    if (--remainingIntervalCount < 0
        || changedBytes > (heapBytes - measuredLiveBytes) / CHANGE_DIVISOR) {
      collectGarbage.run();
      remainingIntervalCount = MAX_MEASUREMENT_INTERVAL_COUNT;
      measuredLiveBytes = getOldGenerationBytes.getAsLong();
      measuredChargedBytes = chargedBytes;
      budget.setMeasurement(heapBytes, Math.max(0, measuredLiveBytes - chargedBytes));
    }
  }
}
