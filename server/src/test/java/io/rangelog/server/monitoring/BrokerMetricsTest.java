package io.rangelog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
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

  @Test
  void reportsABlockedOutboxAsDegraded() {
    Health.Builder health = Health.newBuilder();
    assertThat(sumGauge(health, "rangelog_degraded")).isZero();
    health.addAdvisoriesBuilder().setKind(Finding.Kind.OUTBOX_BLOCKED);
    assertThat(sumGauge(health, "rangelog_degraded")).isOne();
  }

  @Test
  void reportsOnlyItsOwnImpairment() {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    status.addBrokersBuilder().getEndpointBuilder().setBrokerId(0);
    status.addBrokersBuilder().setImpaired(true).getEndpointBuilder().setBrokerId(1);
    for (int brokerId = 0; brokerId < 2; brokerId++) {
      BrokerMetrics metrics = new BrokerMetrics(new MetricSnapshots());
      metrics.addCluster(brokerId, BrokerMode.ACTIVE, status.build());
      assertThat(sumGauge(metrics, "rangelog_impaired")).isEqualTo(brokerId);
    }
  }

  private static double sumGauge(Health.Builder health, String name) {
    BrokerMetrics metrics = new BrokerMetrics(new MetricSnapshots());
    metrics.addShards(health.build());
    return sumGauge(metrics, name);
  }

  private static double sumGauge(BrokerMetrics metrics, String name) {
    return metrics.createSnapshots().stream()
        .filter(snapshot -> snapshot.getMetadata().getName().equals(name))
        .flatMap(snapshot -> ((GaugeSnapshot) snapshot).getDataPoints().stream())
        .mapToDouble(GaugeSnapshot.GaugeDataPointSnapshot::getValue)
        .sum();
  }
}
