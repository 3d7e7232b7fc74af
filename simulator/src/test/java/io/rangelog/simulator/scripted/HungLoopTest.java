package io.rangelog.simulator.scripted;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.BrokerProbe;
import io.rangelog.simulated.SimulatedLoop;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers of which one loop hangs, while the others and the gossip keep running. */
class HungLoopTest {
  private static final Duration HANG_DURATION = Duration.ofSeconds(20);
  private static final Duration MAX_DELAY = Duration.ofSeconds(3);

  @ParameterizedTest
  @ValueSource(strings = {"data", "io0", "io1"})
  void leaderLosesItsKeysAndFailsItsHealthCheck(String loopName) {
    ScriptedRun run = new RunBuilder(1).setIoLoopCount(2).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    int leaderId = replicaIds.getFirst();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(10));
    run.runFor(Duration.ofSeconds(1));
    BrokerProbe probe =
        requireNonNull(run.getBroker(leaderId).getRunningBroker()).broker().createProbe();

    findLoop(run, leaderId, loopName).setHung(true);
    CompletableFuture<Void> healthCheck = probe.probeLoops();
    run.runFor(HANG_DURATION);

    assertThat(healthCheck).isNotDone();
    assertThat(run.getReplicaIds(Keys.UPPER)).doesNotContain(leaderId);
    producer.stopTraffic();
    producer.waitForSends();
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(MAX_DELAY);
    findLoop(run, leaderId, loopName).setHung(false);
    run.await(healthCheck);
    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "io0", "io1"})
  void followerDoesNotSuspectItsLeader(String loopName) {
    ScriptedRun run = new RunBuilder(1).setIoLoopCount(2).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(10));
    run.runFor(Duration.ofSeconds(1));

    // A leader is suspected after 0.5 s, and a silent follower is replaced only later.
    findLoop(run, replicaIds.getLast(), loopName).setHung(true);
    run.runFor(Duration.ofMillis(950));
    findLoop(run, replicaIds.getLast(), loopName).setHung(false);
    run.runFor(Duration.ofSeconds(2));

    assertThat(run.getOwner(Keys.UPPER)).isSameAs(stream);
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofMillis(100));
    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "io0"})
  void forwardedRecordsLeaveTheBroker(String loopName) {
    ForwardedRun forwarded = new ForwardedRun(new RunBuilder(1).setIoLoopCount(1));
    ScriptedRun run = forwarded.run;
    int brokerId = (run.getCoordinatorId() + 1) % ForwardedRun.BROKER_COUNT;

    findLoop(run, brokerId, loopName).setHung(true);
    run.runFor(Duration.ofSeconds(6));
    forwarded.producer.stopTraffic();
    forwarded.producer.waitForSends();

    assertThat(forwarded.producer.getMaxAcknowledgementDelay()).isLessThan(MAX_DELAY);
    findLoop(run, brokerId, loopName).setHung(false);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(forwarded.producer.getRecords());
  }

  private static SimulatedLoop findLoop(ScriptedRun run, int brokerId, String name) {
    return run.getProcess(brokerId).getLoops().stream()
        .filter(loop -> loop.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
