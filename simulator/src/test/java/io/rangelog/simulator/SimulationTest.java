package io.rangelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.scenario.FaultKind;
import io.rangelog.simulator.scenario.SimulationScenario;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The fixed seeds of the build. */
@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
  private static final int FIXED_SEED_COUNT = 80;

  private static void assertClean(RunResult result) {
    if (result.failure() != null) {
      throw new AssertionError(result.formatFailure(), result.failure());
    }
  }

  @Test
  void seedsWithSmallLimitsAreClean() {
    LongStream.range(0, 20)
        .parallel()
        .mapToObj(index -> Simulation.runSeed(SimulationScenario.FIRST_SMALL_LIMIT_SEED + index))
        .toList()
        .forEach(SimulationTest::assertClean);
  }

  @Test
  void fixedSeedsAreCleanAndReachEveryFaultAndTrigger() {
    CampaignReport report = new CampaignReport();
    List<RunResult> results =
        LongStream.rangeClosed(1, FIXED_SEED_COUNT)
            .parallel()
            .mapToObj(Simulation::runSeed)
            .toList();
    results.forEach(SimulationTest::assertClean);
    results.forEach(report::addResult);
    for (FaultKind kind : FaultKind.values()) {
      assertThat(report.getTotal("fault " + kind)).as("%s", kind).isPositive();
    }
    for (ProtocolStep step : ProtocolStep.values()) {
      if (step.isTrigger()) {
        assertThat(report.getTotal("step " + step)).as("%s", step).isPositive();
      }
    }
  }
}
