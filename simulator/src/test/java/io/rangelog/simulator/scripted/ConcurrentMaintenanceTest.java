package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Findings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConcurrentMaintenanceTest {
  @SeededTest
  void onlyTheBrokerThatWasDrainedFirstIsSafeToStop(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.startProducer("producer").sendBacklog(2);
    int firstId = (int) (seed % 3);
    int secondId = (firstId + 1) % 3;

    run.await(run.getAdmin().drainBrokerAsync(firstId, _ -> {}));
    run.pollUntil("a safe stop of the first broker", () -> isSafeToStop(run, firstId));
    assertThat(isSafeToStop(run, secondId)).isFalse();
    run.await(run.getAdmin().drainBrokerAsync(secondId, _ -> {}));
    run.pollUntil("a safe stop of the first broker", () -> isSafeToStop(run, firstId));
    assertThat(isSafeToStop(run, secondId)).isFalse();

    run.await(run.getAdmin().activateBrokerAsync(firstId));
    run.pollUntil("a safe stop of the second broker", () -> isSafeToStop(run, secondId));
  }

  @Test
  void undrainedBrokerIsNotSafeToStop() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    run.startProducer("producer").sendBacklog(2);

    for (int brokerId : List.of(0, 1)) {
      run.pollUntil(
          "availability without the broker",
          () ->
              Findings.isAvailable(
                  run.await(run.getAdmin().getHealthWithoutAsync(List.of(brokerId)))));
      assertThat(isSafeToStop(run, brokerId)).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/two-scripts-safe-to-stop.md",
      withExceptions = AssertionError.class)
  void oneOfTwoRacksWithInterleavedDrainsIsSafeToStop() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(6).start();
    run.startProducer("producer").sendBacklog(2);
    List<List<Integer>> racks = List.of(run.listRackMemberIds(0), run.listRackMemberIds(1));

    for (int index = 0; index < 2; index++) {
      for (List<Integer> rack : racks) {
        run.await(run.getAdmin().drainBrokerAsync(rack.get(index), _ -> {}));
      }
    }
    run.runFor(Duration.ofSeconds(30));

    assertThat(racks).as("racks that are safe to stop").anyMatch(rack -> isSafeToStop(run, rack));
  }

  private static boolean isSafeToStop(ScriptedRun run, int brokerId) {
    return isSafeToStop(run, List.of(brokerId));
  }

  private static boolean isSafeToStop(ScriptedRun run, List<Integer> brokerIds) {
    return Findings.isSafeToStop(run.await(run.getAdmin().getHealthWithoutAsync(brokerIds)));
  }
}
