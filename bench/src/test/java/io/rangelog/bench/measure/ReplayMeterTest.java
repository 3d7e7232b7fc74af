package io.rangelog.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.scenario.ConsumerClass;
import io.rangelog.bench.scenario.PeakPeriod;
import io.rangelog.bench.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayMeterTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final String SCENARIO =
      """
      {"name": "test", "duration": "10s", "load": {"rate": [{"recordsPerSecond": 1}]},
       "topics": [{"name": "parcels"}],
       "consumers": {"classes": [{"name": "live"}, {"name": "replay", "joinAt": "3s"}]}}
      """;

  @Test
  void dividesHeadlineWindowsAtJoinAndAtLastBacklogDelivery() {
    List<ConsumerClass> classes = Scenario.parse(SCENARIO, "test.json").consumers().classes();
    Timeline timeline =
        new Timeline(classes, SECOND_NANOS, new PeakPeriod(SECOND_NANOS, Long.MAX_VALUE));
    LatencySeries.Recorder live = timeline.getDelivery(classes.getFirst()).createRecorder();
    ReplayMeter replay = timeline.getReplay(classes.getLast());

    for (int second = 1; second <= 10; second++) {
      long endNanos = second * SECOND_NANOS;
      live.recordLatency(endNanos, endNanos);
      if (second == 5 || second == 7) {
        replay.addBatch(endNanos, 10, 2000);
      }
      timeline.addWindow(
          endNanos + 1000,
          Report.Phase.MEASURED,
          TopicCounts.ZERO,
          List.of(timeline.takeSample(endNanos)));
    }

    ReplayMeter.Result result = replay.summarizeReplay();
    assertThat(result.seconds()).isEqualTo(4);
    assertThat(result.bytesPerSecond()).isEqualTo(1000);
    assertThat(result.headlineBefore().count()).isEqualTo(2);
    assertThat(result.headlineDuring().count()).isEqualTo(4);
  }
}
