package io.rangelog.bench.measure;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The machine and the JVM of the load generator. */
public record Hardware(
    String cpuModel,
    int coreCount,
    long memoryBytes,
    String operatingSystem,
    String javaVersion,
    List<String> garbageCollectors) {

  private static final Path CPU_INFO_FILE = Path.of("/proc/cpuinfo");

  public static Hardware detectHardware() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Hardware(
        readCpuModel(system.getArch()),
        system.getAvailableProcessors(),
        system.getTotalMemorySize(),
        system.getName() + " " + system.getVersion(),
        Runtime.version().toString(),
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .map(GarbageCollectorMXBean::getName)
            .toList());
  }

  private static String readCpuModel(String defaultModel) {
    try {
      return Files.readAllLines(CPU_INFO_FILE).stream()
          .filter(line -> line.startsWith("model name"))
          .map(line -> line.substring(line.indexOf(':') + 1).strip())
          .findFirst()
          .orElse(defaultModel);
    } catch (IOException e) {
      // Only Linux has the file.
      return defaultModel;
    }
  }
}
