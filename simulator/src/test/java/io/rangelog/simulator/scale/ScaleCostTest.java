package io.rangelog.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rangelog.simulator.trace.LogCapture;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Small versions of the measurements in journal/runs/scale-costs.md. They compare counts, not
 * times.
 */
class ScaleCostTest {
  private final Map<String, PeriodReport> reports = new LinkedHashMap<>();

  @Test
  void idleTrafficAndTasksDoNotDependOnRangeCount() {
    createRun(6, 96, 0).runIdle();
    PeriodReport fewRanges = reports.get("idle");
    createRun(6, 9_600, 0).runIdle();
    PeriodReport manyRanges = reports.get("idle");

    assertThat(manyRanges.controlBytes()).isCloseTo(fewRanges.controlBytes(), withinPercentage(2));
    assertThat(manyRanges.dataBytes()).isCloseTo(fewRanges.dataBytes(), withinPercentage(2));
    assertThat(manyRanges.taskCount()).isCloseTo(fewRanges.taskCount(), withinPercentage(2));
  }

  @Test
  void rackLossCostsOneElectionPerLostLeaderAndItsReturnNoRecovery() {
    ScaleRun.RackLossResult result = createRun(9, 576, 50_000).runRackLoss(100, 16);

    PeriodReport loss = reports.get("rack-loss");
    assertThat(result.recordCount()).isPositive();
    assertThat(loss.maxDelayMillis()).isLessThan(3_000);
    assertThat(loss.electionCount())
        .isBetween(result.lostRaftLeaderCount(), result.lostRaftLeaderCount() + 2);
    for (String period : List.of("rack-return", "rebalance")) {
      assertThat(reports.get(period).recoveredRangeCount()).isZero();
      assertThat(reports.get(period).maxDelayMillis()).isLessThan(50);
    }
    assertThat(reports.get("three-racks").leadingBrokerCount()).isEqualTo(9);
  }

  @Test
  void churnLeavesOneRunPerBrokerAndASmallCursor() {
    createRun(6, 96, 10_000).runChurn(1);

    assertThat(reports.get("night-1").runCount()).isEqualTo(6);
    assertThat(reports.get("night-1").cursorBytes()).isLessThan(128);
  }

  @Test
  void longestCoordinatorTaskDoesNotGrowWithTheHistory() {
    LogCapture.setSink(null);
    HistoryRun.Report shorter = new HistoryRun().measureShard(HistoryRun.createSnapshot(4_000));
    byte[] longerSnapshot = HistoryRun.createSnapshot(24_000);
    HistoryRun.Report longer = new HistoryRun().measureShard(longerSnapshot);

    assertThat(longer.takeover().allocatedBytes())
        .isLessThan(2 * shorter.takeover().allocatedBytes());
    assertThat(longer.rackLoss().allocatedBytes())
        .isLessThan(2 * shorter.rackLoss().allocatedBytes());
    assertThat(longer.snapshot().allocatedBytes()).isLessThan(4L * longerSnapshot.length);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/costs-grow-with-archived-streams.md",
      withExceptions = AssertionError.class)
  void snapshotTaskDoesNotGrowWithTheArchivedHistory() {
    long shorterBytes = measureSnapshotAllocation(4_000);

    assertThat(measureSnapshotAllocation(24_000)).isLessThan(2 * shorterBytes);
  }

  private static long measureSnapshotAllocation(int closedStreamCount) {
    LogCapture.setSink(null);
    byte[] snapshot = HistoryRun.createSnapshot(closedStreamCount, /* isArchived= */ true);
    return new HistoryRun().measureShard(snapshot).snapshot().allocatedBytes();
  }

  private ScaleRun createRun(int brokerCount, int rangeCount, double peakRecordsPerSecond) {
    LogCapture.setSink(null);
    ClusterShape shape =
        new ClusterShape(
            /* seed= */ 1,
            brokerCount,
            /* clientCount= */ 1,
            rangeCount,
            /* busyTopicCount= */ 1,
            /* quietTopicCount= */ 0,
            peakRecordsPerSecond,
            /* splitRecordsPerSecond= */ 300,
            /* rateDivisor= */ 100,
            SimulatedHardware.UNLIMITED);
    return new ScaleRun(shape, report -> reports.put(report.name(), report));
  }
}
