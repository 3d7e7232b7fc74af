package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Replicas fail during a recovery, or leave too few for one to start. */
@Execution(ExecutionMode.CONCURRENT)
class StalledRecoveryTest {
  private static final Duration MAX_RECOVERY_DELAY = Duration.ofSeconds(3);

  @SeededTest
  void sourceThatIsRestoredAfterItsReplyIsAskedAgain(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    BrokerHost source = run.getBroker(run.selectReplicas(1).getFirst());
    Runnable loss = Rollback.RESTORE.prepareLoss(run, source);
    StreamModel stream =
        failSourceDuringCopy(
            run,
            () -> {
              source.crash();
              loss.run();
              source.start();
            });

    assertPromptRecovery(run, stream);
  }

  @SeededTest
  void sourceThatIsDestroyedAfterItsReplyIsNamedByHealth(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    BrokerHost source = run.getBroker(run.selectReplicas(1).getFirst());
    StreamModel stream = failSourceDuringCopy(run, source::destroy);
    run.runFor(Duration.ofSeconds(5));
    assertThat(run.listAwaitedBrokerIds()).containsExactly(source.getBrokerId());

    run.declareLost(source.getBrokerId(), false);

    assertPromptRecovery(run, stream);
  }

  @SeededTest
  void twoDestroyedFollowersAreNamedByHealth(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    StreamModel stream = run.handOff(Keys.UPPER, run.selectReplicas(0));
    run.startProducer("producer").sendBacklog(2);
    List<Integer> followerIds = stream.getInitialBrokerIds().subList(1, 3);
    followerIds.forEach(id -> run.getBroker(id).destroy());
    run.runFor(Duration.ofSeconds(5));
    assertThat(run.listAwaitedBrokerIds()).containsExactlyInAnyOrderElementsOf(followerIds);

    followerIds.forEach(id -> run.declareLost(id, false));

    assertPromptRecovery(run, stream);
  }

  /** Only the leader has the last block, and both followers have rebooted. */
  private static StreamModel failSourceDuringCopy(ScriptedRun run, Runnable failure) {
    List<Integer> replicaIds = run.selectReplicas(1);
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(2);
    run.runFor(Duration.ofSeconds(1));
    FrameRules.Rule fetches = run.getFrameRules().hold(Frames.fetchesBlocks(stream));
    List<BrokerHost> followers = replicaIds.stream().skip(1).map(run::getBroker).toList();
    followers.forEach(BrokerHost::losePower);
    producer.send(Keys.UPPER);
    run.runFor(Duration.ofMillis(50));
    followers.forEach(BrokerHost::start);
    run.waitUntil("a request for blocks", fetches::hasMatched);
    // Lets the Raft groups replace the rebooted members.
    run.runFor(Duration.ofSeconds(5));
    failure.run();
    fetches.release();
    return stream;
  }

  private static void assertPromptRecovery(ScriptedRun run, StreamModel stream) {
    run.runFor(MAX_RECOVERY_DELAY);
    assertThat(stream.isClosed()).isTrue();
    run.finish();
  }
}
