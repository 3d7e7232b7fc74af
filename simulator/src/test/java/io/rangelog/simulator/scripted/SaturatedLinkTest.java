package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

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
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    sendRecords(run.startProducer("producer")).waitForSends();

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getNetwork().setBandwidth(Hosts.formatBrokerHost(brokerId), LINK_BYTES_PER_SECOND);
      for (int index = 0; index < CLIENT_COUNT_PER_LINK; index++) {
        run.startConsumer(brokerId);
      }
    }

    assertThat(collectImpairedBrokerIds(run)).isEmpty();
  }

  @Test
  void producersThatSaturateAnInboundLinkImpairNoBroker() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();
    run.getNetwork().setIncomingBandwidth(Hosts.formatBrokerHost(leaderId), LINK_BYTES_PER_SECOND);

    for (int index = 0; index < CLIENT_COUNT_PER_LINK; index++) {
      sendRecords(run.startProducer("producer" + index));
    }

    assertThat(collectImpairedBrokerIds(run)).isEmpty();
  }

  @Test
  void busyCheckersReportASlowInboundLink() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(4).useDefaultStorage().start();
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
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getNetwork()
          .setIncomingBandwidth(Hosts.formatBrokerHost(brokerId), SLOW_LINK_BYTES_PER_SECOND);
    }

    assertThat(collectImpairedBrokerIds(run)).containsExactly(0, 1, 2);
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
      run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList().stream()
          .filter(finding -> finding.getKind() == Finding.Kind.BROKER_IMPAIRED)
          .forEach(finding -> brokerIds.addAll(finding.getMissingBrokerIdsList()));
    }
    return brokerIds;
  }
}
