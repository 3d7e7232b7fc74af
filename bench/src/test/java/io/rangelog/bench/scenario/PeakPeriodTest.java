package io.rangelog.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeakPeriodTest {
  @ParameterizedTest
  @CsvSource({"1, 9, 9, 1, 20, 30", "9, 9, 9, 9, 5, 50", "1, 2, 9, 9, 30, 50", "1, 9, 2, 1, 5, 50"})
  void findsThePlateauOfTheRateCurve(
      int rateAt10, int rateAt20, int rateAt30, int rateAt40, long startSeconds, long endSeconds) {
    String json =
        """
        {"name": "test", "duration": "50s", "warmUp": "5s", "topics": [{"name": "parcels"}],
         "consumers": {"classes": [{"name": "live"}]},
         "load": {"rate": [
           {"at": "10s", "recordsPerSecond": %d}, {"at": "20s", "recordsPerSecond": %d},
           {"at": "30s", "recordsPerSecond": %d}, {"at": "40s", "recordsPerSecond": %d}]}}
        """
            .formatted(rateAt10, rateAt20, rateAt30, rateAt40);

    assertThat(PeakPeriod.findPeriod(Scenario.parse(json, "test")))
        .isEqualTo(new PeakPeriod(startSeconds * 1_000_000_000, endSeconds * 1_000_000_000));
  }
}
