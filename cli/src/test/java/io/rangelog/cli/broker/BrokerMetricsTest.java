package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BrokerMetricsTest {
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"KIND_UNSPECIFIED", "UNRECOGNIZED"})
  void countsExactlyTheFindingsThatMakeTheStatusUnavailable(Finding.Kind kind) {
    Finding finding = Finding.newBuilder().setKind(kind).build();
    assertThat(sumGauge(Health.newBuilder().addFindings(finding), "rangelog_unavailable"))
        .isEqualTo(Findings.isUnavailable(finding) ? 1 : 0);
  }

  @Test
  void namesTheLeaderOfTheRegistry() {
    Health.Builder health = Health.newBuilder().addShards(Health.Shard.newBuilder().setShard(0));
    assertThat(sumGauge(health, "rangelog_registry_leader")).isZero();
    health.addShards(Health.Shard.newBuilder().setShard(-1));
    assertThat(sumGauge(health, "rangelog_registry_leader")).isOne();
  }

  private static double sumGauge(Health.Builder health, String name) {
    BrokerMetrics metrics = new BrokerMetrics(new MetricSnapshots());
    metrics.addShards(health.build());
    return metrics.createSnapshots().stream()
        .filter(snapshot -> snapshot.getMetadata().getName().equals(name))
        .flatMap(snapshot -> ((GaugeSnapshot) snapshot).getDataPoints().stream())
        .mapToDouble(GaugeSnapshot.GaugeDataPointSnapshot::getValue)
        .sum();
  }
}
