package io.rangelog.localcluster;

import java.io.IOException;
import java.util.Locale;

/** Stops a process for a part of every period, as a host does that withholds CPU time. */
final class CpuLimiter {
  private static final double PERIOD_SECONDS = 0.02;

  /** "read" exceeds 128 at its timeout. The end of the input also follows this JVM's crash. */
  private static final String SCRIPT =
      """
      while kill -s STOP "$0"; do
        read -t "$1"
        kill -s CONT "$0"
        read -t "$2"
        (($? > 128)) || exit 0
      done
      """;

  private final Process shell;

  /** Lets process {@code pid} run for {@code share} of the time, which is between 0 and 1. */
  CpuLimiter(long pid, double share) throws IOException {
    shell =
        new ProcessBuilder(
                "bash", "-c", SCRIPT, Long.toString(pid), formatTime(1 - share), formatTime(share))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  /** Returns when the process runs without a limit. */
  void removeLimit() throws IOException, InterruptedException {
    shell.getOutputStream().close();
    shell.waitFor();
  }

  private static String formatTime(double share) {
    return String.format(Locale.ROOT, "%.6f", share * PERIOD_SECONDS);
  }
}
