package io.rangelog.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.scenario.Scenario;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StallMeterTest {
  private static final Scenario SCENARIO =
      Scenario.parse(
          """
          {
            "name": "test", "duration": "10s", "warmUp": "1s", "stallThreshold": "400ms",
            "namedPeriods": [
              {"name": "before", "at": "1s", "duration": "2s"},
              {"name": "fault", "at": "3s", "duration": "4s"}
            ],
            "load": {"rate": [{"recordsPerSecond": 400}]},
            "topics": [{"name": "parcels"}], "consumers": {"classes": [{"name": "live"}]}
          }
          """,
          "test");

  private record Delivery(int keyHashPrefix, long scheduledMillis, long deliveredMillis) {}

  @Test
  void separatesStalledKeysFromOthersOverTwoGenerators() {
    StallMeter meter = measureStall(3000, 5200);
    meter.addSample(measureStall(2900, 4000).getSample());
    meter.addSample(measureStall(8000, 8500).getSample());

    StallMeter.Result result = meter.summarizeStalls();

    // A backlog drains at 10 ms of records per millisecond.
    assertThat(result.periods())
        .containsExactly(
            new StallMeter.Stall(2.9, 2.3, 2.499, 2200, 200 + 78),
            new StallMeter.Stall(8, 0.5, 0.511, 500, 12));
    // The end of a backlog is below the threshold, and still belongs to the stalled keys.
    assertThat(result.otherKeys().maxMillis()).isBetween(5.0, 5.05);
    assertThat(result.windows())
        .map(StallMeter.Window::stalledFraction)
        .containsExactly(0.0, 0.0833, 0.1667, 0.1667, 0.0833, 0.0, 0.0, 0.0833, 0.0);
    assertThat(result.windows().get(2).all().maxMillis()).isBetween(2200.0, 2222.0);
  }

  @Test
  void namedPeriodCoversOnlyTheRecordsScheduledInIt() {
    List<StallMeter.PeriodSummary> periods =
        measureStall(3000, 5200).summarizeStalls().namedPeriods();

    assertThat(periods).map(period -> period.all().count()).containsExactly(800L, 1600L);
    assertThat(periods.get(0).all().maxMillis()).isBetween(5.0, 5.05);
    assertThat(periods.get(1).all().maxMillis()).isBetween(2200.0, 2222.0);
    assertThat(periods.get(1).maxWindowP99Millis()).isGreaterThan(periods.get(1).all().p99Millis());
    assertThat(periods.get(1).otherKeys().maxMillis()).isBetween(5.0, 5.05);
  }

  /** Sends to each of four buckets every 10 ms, and stalls the last one for the given time. */
  private static StallMeter measureStall(long startMillis, long endMillis) {
    StallMeter meter = new StallMeter(SCENARIO);
    BoundaryLatency boundary = new BoundaryLatency(1, SCENARIO.warmUp().toNanos(), 1 << 30, meter);
    BoundaryLatency.Log log = boundary.createLog();
    LongStream.range(0, 4000)
        .mapToObj(
            i -> {
              long scheduled = i / 4 * 10;
              boolean isStalled = i % 4 == 3 && scheduled >= startMillis;
              long resumed = isStalled ? endMillis + (scheduled - startMillis) / 10 : 0;
              return new Delivery((int) (i % 4) << 30, scheduled, Math.max(scheduled + 5, resumed));
            })
        .sorted(Comparator.comparingLong(Delivery::deliveredMillis))
        .forEach(
            delivery ->
                log.appendBatch(
                    0,
                    delivery.deliveredMillis() * 1_000_000,
                    new long[] {delivery.scheduledMillis() * 1_000_000},
                    new int[] {delivery.keyHashPrefix()},
                    1));
    boundary.finishEvaluation();
    return meter;
  }
}
