package io.rangelog.simulator;

import java.util.Locale;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param counts how often each protocol step, fault and client outcome occurred
 * @param failure null if the run was clean
 */
public record RunResult(
    long seed,
    long traceHash,
    long simulatedNanos,
    SortedMap<String, Long> counts,
    @Nullable Throwable failure) {

  public String formatReplayCommand() {
    return "bin/simulate --seeds " + seed + " --trace";
  }

  /** Describes the failure, with the command that replays it. */
  public String formatFailure() {
    return String.format(
        Locale.ROOT,
        "seed %d failed at %.3f s: %s%n  replay: %s",
        seed,
        simulatedNanos / 1e9,
        failure,
        formatReplayCommand());
  }
}
