package io.rangelog.simulator.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.RunResult;
import io.rangelog.simulator.Simulation;
import io.rangelog.simulator.scenario.SimulationScenario;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The loss runs of the build. */
@Execution(ExecutionMode.CONCURRENT)
class LossSimulationTest {
  @Test
  void firstSeedsLoseRecordsAndAreClean() {
    List<RunResult> results = runCleanSeeds(0, 1, 2, 3, 4, 5);
    for (String event :
        List.of("records lost or dropped", "reports of DATA_LOST", "fault CLUSTER_RESTORE")) {
      assertThat(results).as(event).anyMatch(each -> each.counts().getOrDefault(event, 0L) > 0);
    }
  }

  @Test
  void seedsWithLossOptionsAreClean() {
    long firstOffset = LossOptions.FIRST_SEED - SimulationScenario.FIRST_LOSS_SEED;
    List<RunResult> results =
        runCleanSeeds(LongStream.rangeClosed(firstOffset + 1, firstOffset + 10).toArray());

    for (String event :
        List.of("acknowledgements of loss", "fault PARTITION", "fault CLOCK_STEP")) {
      assertThat(results).as(event).anyMatch(each -> each.counts().getOrDefault(event, 0L) > 0);
    }
  }

  @Test
  void damagedMajorityOfAShardLosesNothingSilently() {
    runCleanSeeds(38, 41);
  }

  @Test
  void consumersThatOutliveARestoreGetNoForeignRecord() {
    runCleanSeeds(181, 212, 226);
  }

  @Test
  void rolledBackReplicasOfAStreamLoseNothingSilently() {
    runCleanSeeds(17, 24);
  }

  @Test
  void recordThatWasInTransitAtOneFaultIsReportedAtItsLaterLoss() {
    runCleanSeeds(7_002_295);
  }

  /** In 0.4.0, these seeds reached two bugs that are still open. Their schedules have changed. */
  @Test
  void seedsWithSkewedClocksAreClean() {
    runCleanSeeds(7_000_464, 17_002_366);
  }

  private static List<RunResult> runCleanSeeds(long... offsets) {
    List<RunResult> results =
        LongStream.of(offsets)
            .parallel()
            .mapToObj(offset -> Simulation.runSeed(SimulationScenario.FIRST_LOSS_SEED + offset))
            .toList();
    for (RunResult result : results) {
      if (result.failure() != null) {
        throw new AssertionError(result.formatFailure(), result.failure());
      }
    }
    return results;
  }
}
