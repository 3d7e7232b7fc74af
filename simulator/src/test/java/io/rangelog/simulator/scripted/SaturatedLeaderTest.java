package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.coordinator.placement.PlannerService;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulated.SimulatedCpu;
import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only stream of a topic without autoscaling saturates its leader's link or CPU. */
@Execution(ExecutionMode.CONCURRENT)
class SaturatedLeaderTest {
  /** Two thirds of the load. */
  private static final long LINK_BYTES_PER_SECOND = 1 << 20;

  private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);

  /** What is too slow for the load. */
  enum Resource {
    INBOUND_LINK,
    OUTBOUND_LINK,
    CPU
  }

  @ParameterizedTest
  @CsvSource({
    "INBOUND_LINK,3",
    "INBOUND_LINK,6",
    "OUTBOUND_LINK,3",
    "OUTBOUND_LINK,6",
    "CPU,3",
    "CPU,6"
  })
  void leaderThatBecomesSlowLosesItsKeysWithinThreeSeconds(Resource resource, int brokerCount) {
    ScriptedRun run = startRun(brokerCount);

    int slowId = run.getReplicaIds(Keys.UPPER).getFirst();
    slowDownBroker(run, resource, slowId);
    run.runFor(Duration.ofSeconds(3));

    assertThat(collectLeaderIds(run, 12)).hasSize(1).doesNotContain(slowId);
  }

  @ParameterizedTest
  @EnumSource
  void equallySlowBrokersMoveTheKeysAtMostOnce(Resource resource) {
    ScriptedRun run = startRun(6);

    IntStream.range(0, 6).forEach(brokerId -> slowDownBroker(run, resource, brokerId));

    assertThat(collectLeaderIds(run, 30)).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/saturated-leader-moves-keys-once.md",
      withExceptions = AssertionError.class)
  void keysLeaveASecondSlowLeaderIfOtherBrokersAreFast() {
    ScriptedRun run = startRun(6);
    int firstId = run.getReplicaIds(Keys.UPPER).getFirst();
    slowDownBroker(run, Resource.CPU, firstId);
    run.pollUntil("the first move", () -> run.getReplicaIds(Keys.UPPER).getFirst() != firstId);
    int secondId = run.getReplicaIds(Keys.UPPER).getFirst();

    slowDownBroker(run, Resource.CPU, secondId);

    assertThat(collectLeaderIds(run, 30).getLast()).isNotIn(firstId, secondId);
  }

  @Test
  void slowLeaderLosesItsKeysAlthoughThePlannersBrokerCrashes() {
    ScriptedRun run = startRun(6);
    int plannerId =
        run.await(run.getAdmin().getClusterStatusAsync())
            .getShards(PlannerService.SHARD)
            .getCoordinatorBrokerId();
    int slowId = (plannerId + 3) % 6;
    run.handOff(Keys.UPPER, List.of(slowId, (slowId + 1) % 6, (slowId + 2) % 6));
    slowDownBroker(run, Resource.CPU, slowId);
    run.runFor(Duration.ofSeconds(1));

    run.getBroker(plannerId).crash();
    run.runFor(Duration.ofSeconds(6));

    assertThat(collectLeaderIds(run, 5)).hasSize(1).doesNotContain(slowId);
    assertThat(run.getStepCount(ProtocolStep.PLANNER_RELIEF)).isPositive();
  }

  @Test
  void healthNamesTheSaturatedInboundLinkOfALeaderThatKeepsItsKeys() {
    ScriptedRun run = startRun(3);

    BROKER_IDS.forEach(brokerId -> slowDownBroker(run, Resource.INBOUND_LINK, brokerId));
    run.runFor(Duration.ofSeconds(5));

    for (int second = 0; second < 10; second++) {
      run.runFor(Duration.ofSeconds(1));
      assertThat(listSaturatedBrokerIds(run)).contains(run.getReplicaIds(Keys.UPPER).getFirst());
    }
    BROKER_IDS.forEach(
        id ->
            run.getNetwork()
                .setIncomingBandwidth(Hosts.formatBrokerHost(id), 100 * LINK_BYTES_PER_SECOND));
    run.getNetwork().applyBandwidthsToOpenConnections();
    run.pollUntil("no link is saturated", () -> listSaturatedBrokerIds(run).isEmpty());
  }

  @Test
  void slowLinkOfTheOnlyClientIsNoFaultOfItsLeader() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();

    int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();
    ClientHost client = run.createClient(config -> config);
    run.getNetwork().setBandwidth(client.getHost(), LINK_BYTES_PER_SECOND);
    startLargeRecords(run.startProducer(client, "producer"));

    for (int second = 0; second < 20; second++) {
      assertThat(collectLeaderIds(run, 1)).containsExactly(leaderId);
      assertThat(listSaturatedBrokerIds(run)).isEmpty();
    }
  }

  /** The added latency stands for the waits for a core, which the simulator does not measure. */
  @Test
  void waitsForACoreDoNotCountAsASaturatedLink() {
    ScriptedRun run = startRun(3);
    int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();
    run.getBroker(leaderId)
        .getRunningBroker()
        .broker()
        .publishDelays(BrokerDelays.newBuilder().setCpuMillis(50).build());
    run.runFor(Duration.ofSeconds(1));

    run.getNetwork()
        .setExtraLatency(Hosts.formatBrokerHost(leaderId), Duration.ofMillis(50).toNanos());

    for (int second = 0; second < 8; second++) {
      assertThat(collectLeaderIds(run, 1)).containsExactly(leaderId);
      assertThat(listSaturatedBrokerIds(run)).isEmpty();
    }
  }

  private static ScriptedRun startRun(int brokerCount) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(brokerCount).useDefaultStorage().start();

    startLargeRecords(run.startProducer("producer"));
    run.runFor(Duration.ofSeconds(8));
    return run;
  }

  private static void startLargeRecords(TestProducer producer) {
    producer.setValueBytes(15 << 10);
    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(10));
  }

  private static void slowDownBroker(ScriptedRun run, Resource resource, int brokerId) {
    String host = Hosts.formatBrokerHost(brokerId);
    switch (resource) {
      case INBOUND_LINK -> run.getNetwork().setIncomingBandwidth(host, LINK_BYTES_PER_SECOND);
      // A leader sends each record twice.
      case OUTBOUND_LINK -> run.getNetwork().setBandwidth(host, 2 * LINK_BYTES_PER_SECOND);
      case CPU -> {
        // At full speed, the led records would take 40% of the core.
        SimulatedCpu cpu = run.getProcess(brokerId).getCpu();
        cpu.setModel(BrokerCosts.createModel(1, BrokerCosts.LOOPBACK_WRITE_NANOS, 5000));
        cpu.setSpeed(0.25);
      }
    }
    run.getNetwork().applyBandwidthsToOpenConnections();
  }

  /** Returns the successive leaders of the next {@code seconds}. */
  private static List<Integer> collectLeaderIds(ScriptedRun run, int seconds) {
    List<Integer> leaderIds = new ArrayList<>();
    for (int step = 0; step < 4 * seconds; step++) {
      int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();
      if (leaderIds.isEmpty() || leaderIds.getLast() != leaderId) {
        leaderIds.add(leaderId);
      }
      run.runFor(Duration.ofMillis(250));
    }
    return leaderIds;
  }

  private static List<Integer> listSaturatedBrokerIds(ScriptedRun run) {
    return run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getAdvisoriesList().stream()
        .filter(finding -> finding.getKind() == Finding.Kind.LINK_SATURATED)
        .flatMap(finding -> finding.getMissingBrokerIdsList().stream())
        .toList();
  }
}
