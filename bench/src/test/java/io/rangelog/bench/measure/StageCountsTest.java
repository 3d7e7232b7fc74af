package io.rangelog.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StageCountsTest {
  private static final String METRICS =
      """
      # TYPE rangelog_socket_writes_total counter
      rangelog_socket_writes_total %s
      rangelog_appended_bytes_total %1$s
      rangelog_stage_latency_seconds_bucket{stage="commit",le="1.0E-4"} %d
      rangelog_stage_latency_seconds_bucket{stage="commit",le="0.02"} %d
      rangelog_stage_latency_seconds_bucket{stage="commit",le="+Inf"} %3$d
      rangelog_stage_latency_seconds_bucket{stage="delivery",le="+Inf"} 0
      """;

  private final StageCounts earlier = StageCounts.parseMetrics(METRICS.formatted("5.0", 10, 500));
  private final StageCounts later = StageCounts.parseMetrics(METRICS.formatted("1.0E7", 100, 600));

  @Test
  void summarizesTheSamplesBetweenTwoScrapes() {
    StageCounts difference = later.subtractCounts(earlier);

    assertThat(difference.socketWriteCount()).isEqualTo(9_999_995);
    assertThat(difference.storedBytes()).isEqualTo(9_999_995);
    assertThat(difference.summarizeStages()).containsOnlyKeys("commit");
    LatencySummary commit = difference.summarizeStages().get("commit");
    assertThat(commit.count()).isEqualTo(100);
    assertThat(commit.p50Millis()).isEqualTo(0.1);
    assertThat(commit.p99Millis()).isBetween(20.0, 20.2);
  }

  @Test
  void detectsRestartBetweenTwoScrapes() {
    assertThat(later.subtractCounts(earlier).hasNegativeCount()).isFalse();
    assertThat(earlier.subtractCounts(later).hasNegativeCount()).isTrue();
  }
}
