package io.rangelog.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.scenario.PeakPeriod;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void showsWarmUpRecordsInWindowsButNotInTotals() {
    Timeline timeline =
        new Timeline(List.of(), SECOND_NANOS, new PeakPeriod(SECOND_NANOS, Long.MAX_VALUE));
    LatencySeries.Recorder recorder = timeline.getAcknowledgement().createRecorder();
    recorder.recordLatency(2 * SECOND_NANOS, SECOND_NANOS - 1);
    recorder.recordLatency(2 * SECOND_NANOS, 2 * SECOND_NANOS - 100_000);

    Report.Window window =
        timeline.addWindow(
            2 * SECOND_NANOS,
            Report.Phase.MEASURED,
            TopicCounts.ZERO,
            List.of(timeline.takeSample(2 * SECOND_NANOS)));

    assertThat(window.recordsPerSecond()).isEqualTo(1);
    assertThat(window.acknowledge().maxMillis()).isBetween(1000.0, 1010.0);
    assertThat(timeline.getAcknowledgement().summarizeTotal())
        .isEqualTo(new LatencySummary(1, 0.1, 0.1, 0.1, 0.1));
  }

  @Test
  void findsHighestSplitCountOfAny120Seconds() {
    RangeMonitor monitor = new RangeMonitor(List.of(), new RunClock(), _ -> {});
    long splitCount = 0;
    for (long second = 1; second <= 400; second++) {
      splitCount += second > 100 && second <= 200 ? 10 : 1;
      long nanos = second * SECOND_NANOS;
      monitor.addSample(nanos, nanos, new TopicCounts(1, 1, splitCount, 0, 0, 0));
    }

    assertThat(monitor.getMaxSplitsIn120Seconds()).isEqualTo(100 * 10 + 20);
  }
}
