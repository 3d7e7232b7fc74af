package io.rangelog.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.rangelog.runtime.MemoryBudgets;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HeapHeadroomTest {
  @ParameterizedTest
  @CsvSource({"-Xmx100m, 80", "-Xmx200m, 160", "-XX:SoftMaxHeapSize=90m, 90"})
  void followsTheHeapSizeUnlessTheOperatorSetsALimit(String jvmOption, long expectedMebibytes)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                jvmOption,
                "-cp",
                System.getProperty("java.class.path"),
                LimitPrinter.class.getName())
            .start();

    assertThat(process.inputReader().readLine()).isEqualTo(Long.toString(expectedMebibytes << 20));
  }

  @Test
  @Timeout(60)
  void startsAtTheBaseSizeAndFollowsTheLiveData() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xms64m",
                "-Xmx4g",
                "-cp",
                System.getProperty("java.class.path"),
                GrowingHeap.class.getName())
            .start();

    try {
      assertThat(Long.parseLong(process.inputReader().readLine()) >> 20).isEqualTo(409);
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Exits once the soft limit is twice its live data. */
  static final class GrowingHeap {
    private static final int LIVE_BYTES = 300 << 20;

    private GrowingHeap() {}

    public static void main(String[] arguments) {
      LimitPrinter.main(arguments);
      byte[] liveData = new byte[LIVE_BYTES];
      HotSpotDiagnosticMXBean options =
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      try {
        while (Long.parseLong(options.getVMOption("SoftMaxHeapSize").getValue())
            < 2L * LIVE_BYTES) {
          ManagementFactory.getMemoryMXBean().gc();
        }
      } finally {
        Reference.reachabilityFence(liveData);
      }
    }
  }

  static final class LimitPrinter {
    private LimitPrinter() {}

    public static void main(String[] arguments) {
      HeapHeadroom.applySoftLimit(MemoryBudgets.createDefault());
      IO.println(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("SoftMaxHeapSize")
              .getValue());
    }
  }
}
