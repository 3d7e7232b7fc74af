package io.rangelog.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.trace.LogCapture;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Each leader can append about twice its load. Brokers that start late lose their streams to
 * others, which are then offered more than they can append.
 */
class OutageBacklogTest {
  private static final int RATE_DIVISOR = 66;
  private static final int RECORD_WEIGHT = 33 * RATE_DIVISOR;
  private static final long MAX_ADDED_DELAY_MILLIS = 3000;

  @Test
  void noRecordWaitsMuchLongerThanTheFirstOnesAfterAPowerLoss() {
    LogCapture.setSink(null);
    ClusterShape shape =
        new ClusterShape(
            /* seed= */ 4,
            /* brokerCount= */ 15,
            /* clientCount= */ 6,
            /* rangeCount= */ 960,
            /* busyTopicCount= */ 1,
            /* quietTopicCount= */ 0,
            /* peakRecordsPerSecond= */ 250_000,
            /* splitRecordsPerSecond= */ 2000,
            RATE_DIVISOR,
            new SimulatedHardware(
                BrokerCosts.createModel(2, BrokerCosts.LOOPBACK_WRITE_NANOS, RECORD_WEIGHT),
                /* networkBytesPerSecond= */ 0,
                /* bufferSizeDivisor= */ 100));
    Map<String, PeriodReport> reports = new LinkedHashMap<>();

    new ScaleRun(shape, report -> reports.put(report.name(), report))
        .runUnevenRestart(/* outageSeconds= */ 15, /* startSeconds= */ 4);

    assertThat(reports.get("drain").maxDelayMillis())
        .isLessThan(reports.get("reopening").maxDelayMillis() + MAX_ADDED_DELAY_MILLIS);
  }
}
