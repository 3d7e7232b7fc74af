package io.rangelog.localcluster;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives each pinned broker its own cores, and keeps this process off them. Requires Linux. */
final class CorePinning {
  /** With fewer cores left, the load generator would be the limit, so it shares the brokers'. */
  private static final int MIN_OWN_CORE_COUNT = 4;

  // Read once, because this class narrows the process's own affinity.
  private static int[] allowedCores = {};
  private static int reservedCoreCount;

  private CorePinning() {}

  /** Returns the broker's cores, as a list for {@code taskset -c}. */
  static synchronized String reserveCores(int brokerId, int coreCount) throws IOException {
    if (allowedCores.length == 0) {
      allowedCores = readAllowedCores();
    }
    int endIndex = (brokerId + 1) * coreCount;
    if (endIndex > reservedCoreCount && allowedCores.length - endIndex >= MIN_OWN_CORE_COUNT) {
      reservedCoreCount = endIndex;
      String pid = Long.toString(ProcessHandle.current().pid());
      new ProcessBuilder(
              "taskset", "-a", "-c", "-p", formatCores(endIndex, allowedCores.length), pid)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    }
    return formatCores(brokerId * coreCount, endIndex);
  }

  private static String formatCores(int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex)
        .mapToObj(index -> Integer.toString(allowedCores[index % allowedCores.length]))
        .collect(Collectors.joining(","));
  }

  private static int[] readAllowedCores() throws IOException {
    String allowedList =
        ProcessStatus.readField(ProcessHandle.current(), "Cpus_allowed_list")
            .orElseThrow(() -> new IOException("pinning brokers to cores requires Linux"));
    return Stream.of(allowedList.split(",", -1))
        .map(range -> Arrays.stream(range.split("-", -1)).mapToInt(Integer::parseInt).toArray())
        .flatMapToInt(bounds -> IntStream.rangeClosed(bounds[0], bounds[bounds.length - 1]))
        .toArray();
  }
}
