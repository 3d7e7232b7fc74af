package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.scenario.SimulationScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Broker {@code i} is in rack {@code i % 3}, and starts in the replica set {@code i / 3}. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicaSetTest {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(200);

  @SeededTest
  void streamReturnsToARestartedMember(long seed) {
    ScriptedRun run = startWithAutoscaling(seed);
    List<Integer> memberIds = run.getReplicaIds(Keys.LOWER);
    assertThat(memberIds).allMatch(id -> id / 3 == memberIds.getFirst() / 3);

    run.getBroker(memberIds.getLast()).crash();
    run.pollUntil(
        "a temporary follower", () -> !run.getReplicaIds(Keys.LOWER).contains(memberIds.getLast()));
    run.getBroker(memberIds.getLast()).start();

    run.pollUntil("the return", () -> run.getReplicaIds(Keys.LOWER).containsAll(memberIds));
    run.finish();
  }

  @SeededTest
  void lostMemberIsReplacedInTheRegistry(long seed) {
    ScriptedRun run = startWithAutoscaling(seed);
    List<Integer> memberIds = run.getReplicaIds(Keys.LOWER);
    int lostId = memberIds.getLast();

    run.getBroker(lostId).destroy();
    run.runFor(Duration.ofSeconds(2));
    run.declareLost(lostId, /* acceptDataLoss= */ false);

    // The two remaining members share the first remaining broker of that rack with its own set.
    List<Integer> expectedIds =
        List.of(memberIds.get(0), memberIds.get(1), lostId < 3 ? lostId + 3 : lostId % 3);
    run.runFor(Duration.ofSeconds(1));
    assertThat(run.await(run.getAdmin().getClusterStatusAsync()).getBrokersList())
        .map(ClusterStatus.Broker::getReplicaSetIdsCount)
        .containsExactlyInAnyOrder(0, 1, 1, 1, 1, 1, 1, 1, 2);
    run.pollUntil("the changed set", () -> run.getReplicaIds(Keys.LOWER).containsAll(expectedIds));
    run.finish();
  }

  @SeededTest
  void noStreamHasTwoReplicasOnOneMachineWhileARackIsDown(long seed) {
    ScriptedRun run = new RunBuilder(SimulationScenario.FIRST_SHARED_MACHINE_SEED + seed).start();
    run.startProducer("producer").startTraffic(Keys.ALL, SEND_INTERVAL);
    List<Integer> rackIds = run.listRackMemberIds(run.getReplicaIds(Keys.LOWER).getFirst());

    rackIds.forEach(id -> run.getBroker(id).crash());
    run.runFor(Duration.ofSeconds(75));

    assertThat(run.getModel().getStreams())
        .hasSizeGreaterThan(1)
        .allSatisfy(
            stream ->
                assertThat(stream.getMetadata().brokerIds())
                    .map(id -> run.getBroker(id).getMachineId())
                    .doesNotHaveDuplicates());
    rackIds.forEach(id -> run.getBroker(id).start());
    assertThatThrownBy(() -> run.await(run.startHandoff(Keys.LOWER, List.of(0, 3))))
        .hasMessageContaining("a machine may hold at most 1");
    run.finish();
  }

  private static ScriptedRun startWithAutoscaling(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(9).start();
    run.await(
        run.getAdmin()
            .alterTopicAsync(
                run.getTopic().name(), TopicSettings.newBuilder().setAutoscale(true).build()));
    run.startProducer("producer").startTraffic(Keys.ALL, SEND_INTERVAL);
    return run;
  }
}
