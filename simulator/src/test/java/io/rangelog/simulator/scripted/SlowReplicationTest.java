package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.ProtocolStep;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Blocks that take longer than the leader timeout to reach the followers. */
class SlowReplicationTest {
  /** Two copies of a record of {@link #VALUE_BYTES} take 1 s, which is twice the leader timeout. */
  private static final long LEADER_BYTES_PER_SECOND = 2_000_000;

  private static final int VALUE_BYTES = 1_000_000;

  @Test
  void occasionalLargeBlocksCauseNoRecovery() {
    ScriptedRun run = startCluster();
    var stream = run.getOwner(Keys.UPPER);

    TestProducer producer = startTraffic(run, Duration.ofSeconds(4));
    run.runFor(Duration.ofSeconds(20));
    producer.stopTraffic();
    producer.waitForSends();

    assertThat(run.getOwner(Keys.UPPER)).isSameAs(stream);
  }

  @Test
  void leaderWhoseLinkCarriesHalfOfTheLoadLosesItsKeys() {
    ScriptedRun run = startCluster();
    int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();

    startTraffic(run, Duration.ofMillis(500));
    run.runFor(Duration.ofSeconds(5));

    assertThat(run.getReplicaIds(Keys.UPPER).getFirst()).isNotEqualTo(leaderId);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/large-block-causes-recovery.md",
      withExceptions = AssertionError.class)
  void recordThatTakesSecondsOnTheLinkOfItsLeaderCausesNoRecovery() {
    assertRecordCausesNoRecovery(/* bytesPerSecond= */ 625_000);
  }

  @Test
  void recordThatTakesOneSecondOnTheLinkOfItsLeaderCausesNoRecovery() {
    assertRecordCausesNoRecovery(LEADER_BYTES_PER_SECOND);
  }

  private static void assertRecordCausesNoRecovery(long bytesPerSecond) {
    ScriptedRun run = startCluster();
    var stream = run.getOwner(Keys.UPPER);
    int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();
    run.getNetwork().setBandwidth(Hosts.formatBrokerHost(leaderId), bytesPerSecond);
    run.getNetwork().applyBandwidthsToOpenConnections();
    run.runFor(Duration.ofSeconds(10));
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(VALUE_BYTES);
    assertThat(run.getOwner(Keys.UPPER)).as("the stream before the send").isSameAs(stream);

    producer.sendAndWait(Keys.UPPER);

    assertThat(run.getStepCount(ProtocolStep.FENCE_COMMAND)).as("fence commands").isZero();
  }

  private static ScriptedRun startCluster() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    // The limit applies only to new connections, which a former follower opens as the leader.
    List<Integer> replicaIds = run.getReplicaIds(Keys.UPPER).reversed();
    run.getNetwork()
        .setBandwidth(Hosts.formatBrokerHost(replicaIds.getFirst()), LEADER_BYTES_PER_SECOND);
    run.handOff(Keys.UPPER, replicaIds);
    return run;
  }

  private static TestProducer startTraffic(ScriptedRun run, Duration interval) {
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(VALUE_BYTES);
    producer.startTraffic(List.of(Keys.UPPER), interval);
    return producer;
  }
}
