package io.rangelog.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.measure.LatencySummary;
import io.rangelog.bench.measure.Report.Phase;
import io.rangelog.bench.measure.Report.Window;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private final RateSearch search = new RateSearch(Duration.ofMillis(50));

  @Test
  void requiresTwoConsecutiveWindowsToAcceptRateOrToFinish() {
    addWindow(Phase.WARM_UP, 900, 1);
    addWindow(Phase.MEASURED, 100, 10);
    addWindow(Phase.MEASURED, 200, 10);
    addWindow(Phase.MEASURED, 300, 51);
    addWindow(Phase.MEASURED, 400, 49);
    addWindow(Phase.MEASURED, 500, 51);
    assertThat(search.isFinished()).isFalse();

    addWindow(Phase.MEASURED, 600, 51);
    assertThat(search.isFinished()).isTrue();
    assertThat(search.getHighestRate()).isEqualTo(100);
  }

  private void addWindow(Phase phase, long rate, double p99Millis) {
    LatencySummary latency = new LatencySummary(rate, 0, p99Millis, p99Millis, p99Millis);
    search.addWindow(
        new Window(0, phase, rate, rate, latency, latency, latency, Map.of(), TopicCounts.ZERO));
  }
}
