package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** While keys wait for a disk, every health report names it. */
@Execution(ExecutionMode.CONCURRENT)
class WaitReportTest {
  @SeededTest
  void replacedDisksAreNamedThroughoutACoordinatorChange(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> wipedIds = createStream(run).subList(0, 2);
    wipedIds.forEach(id -> run.getBroker(id).wipeDisk());
    wipedIds.forEach(id -> run.getBroker(id).start());

    assertWaitIsReportedDuringCoordinatorPause(run, wipedIds);
  }

  @SeededTest
  void followerMissingBesideARebootedLeaderIsNamedThroughoutACoordinatorChange(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = createStream(run);
    run.getBroker(replicaIds.getLast()).crash();
    run.getBroker(replicaIds.getFirst()).losePower();
    run.getBroker(replicaIds.getFirst()).start();

    assertWaitIsReportedDuringCoordinatorPause(run, List.of(replicaIds.getLast()));
  }

  private static List<Integer> createStream(ScriptedRun run) {
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    run.startProducer("producer").sendBacklog(2);
    run.runFor(Duration.ofSeconds(1));
    return replicaIds;
  }

  private static void assertWaitIsReportedDuringCoordinatorPause(
      ScriptedRun run, List<Integer> awaitedIds) {
    run.runFor(Duration.ofSeconds(20));
    int pausedId = run.getCoordinatorId();
    String address = Hosts.formatBrokerAddress(run.selectReplicas(4).getFirst());
    Admin admin =
        run.createClient(_ -> ClientConfig.createBuilder(List.of(address)))
            .getSession()
            .client()
            .getAdmin();

    run.getProcess(pausedId).pause();
    for (int index = 0; index < 30; index++) {
      assertThat(run.await(admin.getHealthWithoutAsync(List.of())).getFindingsList())
          .as("the awaited brokers in answer %d", index)
          .flatMap(finding -> finding.getWait().getBrokerIdsList())
          .containsAll(awaitedIds);
      run.runFor(Duration.ofMillis(100));
    }
    assertThat(run.getCoordinatorId()).isNotEqualTo(pausedId);
  }
}
