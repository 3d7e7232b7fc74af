package io.rangelog.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.SharedHeapBudget;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class HeapMonitorTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final long HEAP_BYTES = 1000 * MEBIBYTE;

  private final SharedHeapBudget budget = new SharedHeapBudget();
  private long liveBytes;
  private long garbageBytes;
  private int collectionCount;
  private final HeapMonitor monitor =
      new HeapMonitor(
          budget,
          HEAP_BYTES,
          () -> liveBytes + garbageBytes,
          () -> {
            collectionCount++;
            garbageBytes = 0;
          });

  @Test
  void requestsNoCollectionWhileTheHeapIsMostlyFree() {
    liveBytes = 300 * MEBIBYTE;

    monitor.updateBudget();

    assertThat(collectionCount).isZero();
    assertThat(budget.getFreeBytes()).isEqualTo(600 * MEBIBYTE);
  }

  @Test
  void countsNoGarbageAndNoChargedByteTwice() {
    budget.createAccount(1).setUsedBytes(100 * MEBIBYTE);
    liveBytes = 400 * MEBIBYTE;
    garbageBytes = 550 * MEBIBYTE;

    monitor.updateBudget();
    monitor.updateBudget();

    assertThat(collectionCount).isEqualTo(1);
    assertThat(budget.getFreeBytes()).isEqualTo(500 * MEBIBYTE);
  }

  @Test
  void measurementExpiresSoThatFreedStateIsNoticed() {
    liveBytes = 950 * MEBIBYTE;
    monitor.updateBudget();
    assertThat(budget.isExhausted()).isTrue();

    liveBytes = 500 * MEBIBYTE;
    garbageBytes = 450 * MEBIBYTE;
    for (int index = 0; index < 310; index++) {
      monitor.updateBudget();
    }

    assertThat(budget.getFreeBytes()).isEqualTo(400 * MEBIBYTE);
  }

  @Test
  @Timeout(60)
  void measuresTheLiveDataOfAJvmWithTheBrokersOptions() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../packaging/broker-jvm.options",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                FilledHeap.class.getName())
            .start();

    try {
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Holds 160 MiB, and exits once the budget has noticed them. */
  static final class FilledHeap {
    private FilledHeap() {}

    public static void main(String[] arguments) throws InterruptedException {
      SharedHeapBudget budget = new SharedHeapBudget();
      HeapMonitor.startMonitoring(budget);
      Object[] liveData = Stream.generate(() -> new byte[16 << 10]).limit(10 << 10).toArray();
      try {
        System.gc();
        while (budget.getFreeBytes() > 75 * MEBIBYTE) {
          Thread.sleep(10);
        }
      } finally {
        Reference.reachabilityFence(liveData);
      }
    }
  }
}
