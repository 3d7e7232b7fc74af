package io.rangelog.simulator.upgrade;

import java.util.stream.LongStream;
import io.rangelog.simulator.Simulation;
import io.rangelog.simulator.CampaignReport;
import static org.assertj.core.api.Assertions.assertThat;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.RunResult;
import org.junit.jupiter.api.Test;
import java.util.List;
class UpgradeSimulationTest {
  @Test
  void seedsWithMixedReleasesAreCleanAndReachEveryStep() {
    CampaignReport report = new CampaignReport();
    for (RunResult result :
        LongStream.range(0, 16).parallel().mapToObj(index -> Simulation.runSeed(SimulationScenario.FIRST_UPGRADE_SEED + index)).toList()) {
      if (result.failure() != null) {
        throw new AssertionError(result.formatFailure(), result.failure());
      }
      report.addResult(result);
    }
    for (String event : List.of("upgrades", "rollbacks", "failed finalizations", "finalizations")) {
      assertThat(report.getTotal(event)).as(event).isPositive();
    }
  }
}
