package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.history.SentRecord;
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

  /** The record's only copy ends up on the replica whose last reply lacked it. */
  @SeededTest
  void blockThatWasFetchedAfterAReplyIsNotDropped(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    BrokerHost leader = run.getBroker(replicaIds.get(0));
    BrokerHost follower = run.getBroker(replicaIds.get(1));
    BrokerHost fetcher = run.getBroker(replicaIds.get(2));
    run.runFor(Duration.ofSeconds(1));
    Runnable restoreLeader = Rollback.RESTORE.prepareLoss(run, leader);
    Runnable restoreFollower = Rollback.RESTORE.prepareLoss(run, follower);
    Runnable hideFollowerRestore = Rollback.prepareStateDirectoryLoss(follower);
    FrameRules rules = run.getFrameRules();
    FrameRules.Rule appends =
        rules.hold(Frames.hasType(FrameType.STREAM_APPEND).and(Frames.isTo(fetcher.getBrokerId())));
    FrameRules.Rule fetches =
        rules.hold(Frames.fetchesBlocks(stream).and(Frames.isFrom(follower.getBrokerId())));
    SentRecord record = run.startProducer("producer").sendAndWait(Keys.UPPER);
    long position = stream.getDurablePosition(follower.getBrokerId());

    leader.crash();
    follower.losePower();
    restoreFollower.run();
    hideFollowerRestore.run();
    leader.start();
    follower.start();
    run.waitUntil("the copy", () -> stream.getDurablePosition(fetcher.getBrokerId()) >= position);
    fetcher.losePower();
    // Lets the Raft groups replace the rebooted follower.
    run.runFor(Duration.ofSeconds(5));
    leader.losePower();
    restoreLeader.run();
    leader.start();
    run.runFor(Duration.ofSeconds(10));

    assertThat(run.listAwaitedBrokerIds()).containsExactly(fetcher.getBrokerId());
    appends.release();
    fetches.release();
    fetcher.start();
    run.waitUntil("the recovery", stream::isClosed);
    assertThat(run.finish()).containsExactly(record);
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
