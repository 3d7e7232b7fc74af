package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.node.CatchUpCheck;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulator.cluster.BrokerHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Once a restarted broker has caught up, any other one may stop. */
class ReadinessTest {
  @SeededTest
  void keysAndMetadataServeIfEachRebootFollowsThePreviousCatchUp(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");

    for (int rebootCount = 0; rebootCount < 9; rebootCount++) {
      BrokerHost broker = run.getBroker(rebootCount % 3);
      broker.losePower();
      producer.sendAndWait(Keys.UPPER);
      assertThat(run.await(run.getAdmin().listTopicsAsync())).hasSize(1);
      waitForCatchUp(run, startBroker(broker));
    }

    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  @SeededTest
  void brokerHasNotCaughtUpWhileItLacksTheProducerStateOfAnOpenStream(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.startProducer("producer").startTraffic(Keys.ALL, Duration.ofMillis(50));
    BrokerHost follower = run.getBroker(run.getReplicaIds(Keys.UPPER).getLast());
    follower.crash();
    run.runFor(Duration.ofSeconds(2));
    FrameRules.Rule transfers =
        run.getFrameRules()
            .hold(
                Frames.isTo(follower.getBrokerId())
                    .and(Frames.hasType(FrameType.TRANSFER_RESPONSE)));

    CatchUpCheck check = startBroker(follower);
    run.runFor(Duration.ofSeconds(10));

    assertThat(check.findObstacle()).isPresent();
    transfers.release();
    waitForCatchUp(run, check);
  }

  @Test
  void outageDelaysOnlyTheBrokerThatStartsDuringIt() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    run.getBroker(0).crash();
    CatchUpCheck earlierCheck = startBroker(run.getBroker(0));
    waitForCatchUp(run, earlierCheck);
    run.getBroker(2).crash();
    run.getBroker(1).losePower();

    CatchUpCheck check = startBroker(run.getBroker(1));
    run.runFor(Duration.ofSeconds(30));

    assertThat(check.findObstacle()).contains("the registry is unavailable");
    assertThat(earlierCheck.findObstacle()).isEmpty();
    run.getBroker(2).start();
    waitForCatchUp(run, check);
  }

  @Test
  void shardWithoutALeaderDelaysOnlyItsMembersAndTheReplicasOfItsOpenStreams() {
    UncheckedCluster cluster = new UncheckedCluster(1, 11);
    List<Integer> memberIds = cluster.listShardMemberIds();
    List<Integer> replicaIds = cluster.selectNonMemberIds();
    List.of(Keys.LOWER, Keys.UPPER).forEach(key -> cluster.handOff(key, replicaIds));
    cluster.runForSeconds(5);
    cluster.getBrokers().forEach(BrokerHost::crash);

    Map<Integer, CatchUpCheck> checksByBrokerId = new TreeMap<>();
    for (BrokerHost broker : cluster.getBrokers()) {
      if (!memberIds.subList(0, 3).contains(broker.getBrokerId())) {
        checksByBrokerId.put(broker.getBrokerId(), startBroker(broker));
      }
    }
    cluster.runForSeconds(30);

    assertThat(checksByBrokerId)
        .allSatisfy(
            (brokerId, check) ->
                assertThat(check.findObstacle().isPresent())
                    .isEqualTo(memberIds.contains(brokerId) || replicaIds.contains(brokerId)));
  }

  private static CatchUpCheck startBroker(BrokerHost host) {
    host.start();
    return Objects.requireNonNull(host.getRunningBroker())
        .broker()
        .createProbe()
        .startCatchUpCheck();
  }

  private static void waitForCatchUp(ScriptedRun run, CatchUpCheck check) {
    run.waitUntil("the catch-up", () -> check.findObstacle().isEmpty());
  }
}
