package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ProtocolStep;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A recovery that depends on a rebooted replica waits for the third one, and no other does. */
@Execution(ExecutionMode.CONCURRENT)
class ThirdReplicaWaitTest {
  private static final Duration MAX_RECOVERY_DELAY = Duration.ofSeconds(2);

  @SeededTest
  void killedReplicaCausesNoWait(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    SentRecord record = sendAfterTwoFailures(run, run.selectReplicas(1), BrokerHost::crash);

    assertPromptRecovery(run, record);
  }

  @SeededTest
  void returnOfTheThirdReplicaEndsTheWait(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    SentRecord record = sendAfterTwoFailures(run, replicaIds, BrokerHost::losePower);
    assertWaitOutlastsCoordinator(run, record, replicaIds.getFirst());

    run.getBroker(replicaIds.getFirst()).start();

    assertPromptRecovery(run, record);
  }

  @SeededTest
  void declarationEndsTheWait(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    SentRecord record = sendAfterTwoFailures(run, replicaIds, BrokerHost::losePower);
    assertWaitOutlastsCoordinator(run, record, replicaIds.getFirst());

    run.declareLost(replicaIds.getFirst(), false);

    assertPromptRecovery(run, record);
  }

  /** The recovery gets no reply until one follower has restarted and the leader has failed. */
  private static SentRecord sendAfterTwoFailures(
      ScriptedRun run, List<Integer> replicaIds, Consumer<BrokerHost> stopFollower) {
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(5);
    FrameRules.Rule fences =
        run.getFrameRules().hold(Frames.hasCommand(command -> command.hasFence()));
    stopFollower.accept(run.getBroker(replicaIds.getLast()));
    run.getBroker(replicaIds.getLast()).start();
    run.waitUntil("a fence", fences::hasMatched);
    run.getBroker(replicaIds.getFirst()).crash();
    fences.release();
    return producer.send(Keys.UPPER);
  }

  private static void assertWaitOutlastsCoordinator(
      ScriptedRun run, SentRecord record, int awaitedId) {
    run.runFor(Duration.ofSeconds(5));
    BrokerHost coordinator = run.getBroker(run.getCoordinatorId());
    int startCount = run.getStepCount(ProtocolStep.COORDINATOR_START);
    coordinator.wipeDisk();
    coordinator.start();
    run.runFor(Duration.ofSeconds(40));

    assertThat(run.getStepCount(ProtocolStep.COORDINATOR_START)).isGreaterThan(startCount);
    assertThat(record.isAcknowledged()).isFalse();
    assertThat(run.listAwaitedBrokerIds()).containsExactly(awaitedId);
  }

  private static void assertPromptRecovery(ScriptedRun run, SentRecord record) {
    run.runFor(MAX_RECOVERY_DELAY);
    assertThat(record.isAcknowledged()).isTrue();
    run.finish();
  }
}
