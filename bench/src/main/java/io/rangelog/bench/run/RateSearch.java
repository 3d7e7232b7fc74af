package io.rangelog.bench.run;

import io.rangelog.bench.measure.Report.Phase;
import io.rangelog.bench.measure.Report.Window;
import java.time.Duration;

/** Finds the highest rate of a rising load at which delivery p99 is within a limit. */
final class RateSearch {
  private static final int DECISIVE_WINDOW_COUNT = 2;

  private final double limitMillis;
  private int excessWindowCount;
  private long previousRate;
  private long highestRate;

  RateSearch(Duration p99Limit) {
    limitMillis = p99Limit.toNanos() / 1e6;
  }

  void addWindow(Window window) {
    if (window.phase() != Phase.MEASURED) {
      return;
    }
    boolean isWithinLimit =
        window.deliver().count() > 0 && window.deliver().p99Millis() <= limitMillis;
    long rate = isWithinLimit ? window.recordsPerSecond() : 0;
    // A rate counts only if two consecutive windows reach it.
    highestRate = Math.max(highestRate, Math.min(rate, previousRate));
    previousRate = rate;
    excessWindowCount = isWithinLimit ? 0 : excessWindowCount + 1;
  }

  boolean isFinished() {
    return excessWindowCount >= DECISIVE_WINDOW_COUNT;
  }

  long getHighestRate() {
    return highestRate;
  }
}
