package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Findings;
import java.util.List;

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

  private static boolean isSafeToStop(ScriptedRun run, int brokerId) {
    return run
        .await(run.getAdmin().getHealthWithoutAsync(List.of(brokerId)))
        .getFindingsList()
        .stream()
        .noneMatch(Findings::isUnavailable);
  }
}
