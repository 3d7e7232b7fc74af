package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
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

  static final class LimitPrinter {
    private LimitPrinter() {}

    public static void main(String[] arguments) {
      HeapHeadroom.applySoftLimit();
      IO.println(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("SoftMaxHeapSize")
              .getValue());
    }
  }
}
