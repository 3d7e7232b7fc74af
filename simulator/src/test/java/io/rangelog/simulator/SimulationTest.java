package io.rangelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.scenario.ArchivePlan;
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

  private static CampaignReport runCleanSeeds(long firstSeed, int seedCount) {
    CampaignReport report = new CampaignReport();
    List<RunResult> results =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToObj(Simulation::runSeed)
            .toList();
    results.forEach(SimulationTest::assertClean);
    results.forEach(report::addResult);
    return report;
  }

  @Test
  void seedsWithAnArchiveAreClean() {
    CampaignReport report = new CampaignReport();
    List<RunResult> results =
        LongStream.range(10, 18)
            .flatMap(
                index ->
                    LongStream.of(
                        ArchivePlan.FIRST_SEED + index, ArchivePlan.FIRST_LOSS_SEED + index))
            .parallel()
            .mapToObj(Simulation::runSeed)
            .toList();

    results.forEach(SimulationTest::assertClean);
    results.forEach(report::addResult);
    assertThat(
            List.of(
                "streams released",
                "streams archived again",
                "fault STORE_OUTAGE",
                "fault SLOW_STORE"))
        .allMatch(name -> report.getTotal(name) > 0);
  }

  @Test
  void seedsWithSiteLossesAreClean() {
    List<RunResult> results =
        LongStream.rangeClosed(1, 2)
            .parallel()
            .mapToObj(index -> Simulation.runSeed(SimulationScenario.FIRST_SITE_LOSS_SEED + index))
            .toList();
    results.forEach(SimulationTest::assertClean);
    assertThat(results).anyMatch(result -> result.counts().containsKey("fault SITE_LOSS"));
  }

  @Test
  void seedsWithSharedMachinesAreClean() {
    LongStream.iterate(SimulationScenario.FIRST_SHARED_MACHINE_SEED, seed -> seed + 1)
        .filter(seed -> !SimulationScenario.draw(seed).getMachineId(0).isEmpty())
        .limit(3)
        .forEach(seed -> runCleanSeeds(seed, 1));
  }

  /** One seed each without losses, with an upgrade, with tokens, and with losses. */
  @Test
  void seedsWithAPipelineAreClean() {
    List<RunResult> results =
        LongStream.of(900_002, 25_900_021, 26_900_001, 31_900_004)
            .parallel()
            .mapToObj(Simulation::runSeed)
            .toList();

    results.forEach(SimulationTest::assertClean);
    assertThat(results)
        .anyMatch(result -> result.counts().getOrDefault("pipeline inputs exact", 0L) > 0);
  }

  @Test
  void seedsWithSmallLimitsAreClean() {
    runCleanSeeds(SimulationScenario.FIRST_SMALL_LIMIT_SEED, 20);
  }

  @Test
  void seedsWithSlowCpusAreCleanAndFailThePlannerDuringARelief() {
    CampaignReport report = runCleanSeeds(SimulationScenario.FIRST_SLOW_CPU_SEED, 10);

    assertThat(report.getTotal("fault after " + ProtocolStep.PLANNER_RELIEF)).isPositive();
  }

  @Test
  void seedsWithMixedReleasesAreCleanAndReachEveryStep() {
    CampaignReport report = runCleanSeeds(SimulationScenario.FIRST_UPGRADE_SEED, 16);

    for (String event : List.of("upgrades", "rollbacks", "failed finalizations", "finalizations")) {
      assertThat(report.getTotal(event)).as(event).isPositive();
    }
  }

  @Test
  void fixedSeedsAreCleanAndReachEveryFaultAndTrigger() {
    CampaignReport report = runCleanSeeds(1, FIXED_SEED_COUNT);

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
