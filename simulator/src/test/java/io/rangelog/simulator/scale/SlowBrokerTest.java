package io.rangelog.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.trace.LogCapture;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowBrokerTest {
  private static final int RATE_DIVISOR = 1000;

  @Test
  void brokerWithAQuarterOfItsCpuIsRelievedOnceAndWithoutARecovery() {
    LogCapture.setSink(null);
    ClusterShape shape =
        new ClusterShape(
            /* seed= */ 1,
            /* brokerCount= */ 6,
            /* clientCount= */ 1,
            /* rangeCount= */ 384,
            /* busyTopicCount= */ 1,
            /* quietTopicCount= */ 0,
            /* peakRecordsPerSecond= */ 1_500_000,
            /* splitRecordsPerSecond= */ 20_000,
            RATE_DIVISOR,
            new SimulatedHardware(
                BrokerCosts.createModel(2, BrokerCosts.TUNNEL_WRITE_NANOS, RATE_DIVISOR), 0));
    Map<String, PeriodReport> reports = new LinkedHashMap<>();

    new ScaleRun(shape, report -> reports.put(report.name(), report)).runSlowBrokers(1, 0.25);

    long limitMillis = reports.get("peak").p99DelayMillis() * 3 / 2;
    assertThat(reports.get("slowdown").p99DelayMillis()).isGreaterThan(limitMillis);
    assertThat(reports.get("slow").p99DelayMillis()).isLessThanOrEqualTo(limitMillis);
    assertThat(reports.get("still-slow").p99DelayMillis()).isLessThanOrEqualTo(limitMillis);
    assertThat(reports.get("still-slow").leadingBrokerCount()).isEqualTo(6);
    assertThat(reports.get("slow").handoffCount() + reports.get("still-slow").handoffCount())
        .isZero();
    assertThat(reports.values()).allMatch(report -> report.recoveredRangeCount() == 0);
  }
}
