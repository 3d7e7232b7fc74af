package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connection checks that compete with clients for the bandwidth of a broker's link. */
class SaturatedLinkTest {
  /** Four times the rate that a check requires. */
  private static final long LINK_BYTES_PER_SECOND = 2 << 20;

  private static final long SLOW_LINK_BYTES_PER_SECOND = 128 << 10;

  private static final int CLIENT_COUNT_PER_LINK = 10;
  private static final int VALUE_BYTES = 64 << 10;
  private static final int DURATION_SECONDS = 25;

  /** Per client, to saturate its link for the whole duration. */
  private static final long RECORD_COUNT =
      DURATION_SECONDS * LINK_BYTES_PER_SECOND / CLIENT_COUNT_PER_LINK / VALUE_BYTES;

  @Test
  void consumersThatSaturateOutboundLinksImpairNoBroker() {
    ScriptedRun run =
        new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start().disableCompression();
    sendRecords(run.startProducer("producer")).waitForSends();

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getNetwork().setBandwidth(Hosts.formatBrokerHost(brokerId), LINK_BYTES_PER_SECOND);
      for (int index = 0; index < CLIENT_COUNT_PER_LINK; index++) {
        run.startConsumer(brokerId);
      }
    }

    assertThat(collectImpairedBrokerIds(run)).isEmpty();
  }

  /** The leader's checkers are busy followers among three brokers, and idle among five. */
  @ParameterizedTest
  @CsvSource({"3,1,2,1", "3,1,2,3", "5,2,3,1", "5,2,3,3"})
  void producersThatSaturateAnInboundLinkImpairNoBroker(
      int brokerCount, int firstFollowerId, int secondFollowerId, int otherLinkFactor) {
    ScriptedRun run =
        new RunBuilder(1)
            .setBrokerCount(brokerCount)
            .useDefaultStorage()
            .start()
            .disableCompression();
    run.handOff(Keys.UPPER, List.of(0, firstFollowerId, secondFollowerId));
    long otherLinkBytesPerSecond = otherLinkFactor * LINK_BYTES_PER_SECOND;
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      run.getNetwork()
          .setIncomingBandwidth(
              Hosts.formatBrokerHost(brokerId),
              brokerId == 0 ? LINK_BYTES_PER_SECOND : otherLinkBytesPerSecond);
    }

    startSaturatingProducers(run);

    assertThat(collectImpairedBrokerIds(run)).isEmpty();
  }

  /** The leader's checkers are busy followers among three brokers, and idle among five. */
  @ParameterizedTest
  @CsvSource({"3,1,2", "5,2,3"})
  void saturatedInboundLinkThatIsMuchSlowerThanTheOthersLosesItsKeys(
      int brokerCount, int firstFollowerId, int secondFollowerId) {
    ScriptedRun run =
        new RunBuilder(1)
            .setBrokerCount(brokerCount)
            .useDefaultStorage()
            .start()
            .disableCompression();
    run.handOff(Keys.UPPER, List.of(0, firstFollowerId, secondFollowerId));
    run.getNetwork().setIncomingBandwidth(Hosts.formatBrokerHost(0), LINK_BYTES_PER_SECOND);

    startSaturatingProducers(run);

    run.runFor(Duration.ofSeconds(DURATION_SECONDS / 2));

    for (int second = DURATION_SECONDS / 2; second < DURATION_SECONDS; second++) {
      run.runFor(Duration.ofSeconds(1));
      assertThat(getLeaderWeightPercent(run, 0)).isBetween(1, 50);
      assertThat(run.getReplicaIds(Keys.UPPER).getFirst()).isNotEqualTo(0);
    }
  }

  @Test
  void checksThatPassAgainReturnNoKeysAtOnce() {
    ScriptedRun run =
        new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start().disableCompression();
    // The limit applies only to new connections, which a former follower opens as the leader.
    List<Integer> replicaIds = run.getReplicaIds(Keys.UPPER).reversed();
    int followerId = replicaIds.getLast();
    String host = Hosts.formatBrokerHost(followerId);
    run.getNetwork().setIncomingBandwidth(host, 3 * LINK_BYTES_PER_SECOND / 8);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(VALUE_BYTES);
    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(60));
    run.pollUntil("a reduced leader weight", () -> getLeaderWeightPercent(run, followerId) <= 50);

    // The link now carries the load, but has little to spare.
    run.getNetwork().setIncomingBandwidth(host, LINK_BYTES_PER_SECOND);
    run.getNetwork().applyBandwidthsToOpenConnections();
    run.runFor(Duration.ofSeconds(15));

    assertThat(getLeaderWeightPercent(run, followerId)).isBetween(1, 25);
    assertThat(run.getReplicaIds(Keys.UPPER).getFirst()).isNotEqualTo(followerId);

    run.getNetwork().setIncomingBandwidth(host, 50 * LINK_BYTES_PER_SECOND);
    run.getNetwork().applyBandwidthsToOpenConnections();
    run.runFor(Duration.ofSeconds(10));

    Health health = run.await(run.getAdmin().getHealthWithoutAsync(List.of()));
    assertThat(listImpairedBrokerIds(run)).isEmpty();
    assertThat(health.getAdvisoriesList()).isEmpty();

    producer.stopTraffic();
    run.runFor(Duration.ofSeconds(140));

    assertThat(getLeaderWeightPercent(run, followerId)).isEqualTo(100);
    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList())
        .isEmpty();
  }

  @Test
  void busyCheckersReportASlowInboundLink() {
    ScriptedRun run =
        new RunBuilder(1).setBrokerCount(4).useDefaultStorage().start().disableCompression();
    run.handOff(Keys.UPPER, List.of(0, 1, 2));
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(VALUE_BYTES);
    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(60));
    run.runFor(Duration.ofSeconds(5));

    run.getNetwork().setIncomingBandwidth(Hosts.formatBrokerHost(3), SLOW_LINK_BYTES_PER_SECOND);

    assertThat(collectImpairedBrokerIds(run)).containsExactly(3);
  }

  @Test
  void idleCheckersReportSlowInboundLinksOfAllBrokers() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start().disableCompression();

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getNetwork()
          .setIncomingBandwidth(Hosts.formatBrokerHost(brokerId), SLOW_LINK_BYTES_PER_SECOND);
    }

    assertThat(collectImpairedBrokerIds(run)).containsExactly(0, 1, 2);
  }

  private static int getLeaderWeightPercent(ScriptedRun run, int brokerId) {
    return run.await(run.getAdmin().getClusterStatusAsync())
        .getBrokers(brokerId)
        .getLeaderWeightPercent();
  }

  private static void startSaturatingProducers(ScriptedRun run) {
    for (int index = 0; index < CLIENT_COUNT_PER_LINK; index++) {
      sendRecords(run.startProducer("producer" + index));
    }
  }

  private static TestProducer sendRecords(TestProducer producer) {
    producer.setValueBytes(VALUE_BYTES);
    for (int index = 0; index < RECORD_COUNT; index++) {
      producer.send(Keys.UPPER);
    }
    return producer;
  }

  /** Returns the brokers that health names as impaired at any time of the duration. */
  private static Set<Integer> collectImpairedBrokerIds(ScriptedRun run) {
    Set<Integer> brokerIds = new TreeSet<>();
    for (int second = 0; second < DURATION_SECONDS; second++) {
      run.runFor(Duration.ofSeconds(1));
      brokerIds.addAll(listImpairedBrokerIds(run));
    }
    return brokerIds;
  }

  private static List<Integer> listImpairedBrokerIds(ScriptedRun run) {
    return run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList().stream()
        .filter(finding -> finding.getKind() == Finding.Kind.BROKER_IMPAIRED)
        .flatMap(finding -> finding.getMissingBrokerIdsList().stream())
        .toList();
  }
}
