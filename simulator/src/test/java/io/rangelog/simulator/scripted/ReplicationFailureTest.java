package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The failure cases that concern fences, recovery and the metadata quorum. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicationFailureTest {
  @SeededTest
  void staleLeaderAcknowledgesNothingAboveTheSealedEnd(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    int leaderId = replicaIds.getFirst();
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(1);
    FrameRules rules = run.getFrameRules();
    Predicate<Frame> isAppend =
        Frames.hasType(FrameType.STREAM_APPEND).and(Frames.isFrom(leaderId));
    FrameRules.Rule earlyAppend = rules.hold(isAppend.and(Frames.isTo(replicaIds.get(1))));
    FrameRules.Rule lateAppend = rules.hold(isAppend.and(Frames.isTo(replicaIds.get(2))));
    FrameRules.Rule droppedFence =
        rules.dropFirst(
            Frames.hasCommand(StreamCommand::hasFence).and(Frames.isTo(replicaIds.get(2))));
    FrameRules.Rule leaderCommands =
        rules.hold(Frames.hasCommand(_ -> true).and(Frames.isTo(leaderId)));
    FrameRules.Rule closure =
        rules.hold(Frames.hasCommand(StreamCommand::hasClose).and(Frames.isTo(replicaIds.get(1))));

    // The client fails silently, so the leader keeps its connection and no retry stores the record.
    SentRecord record = producer.send(Keys.UPPER);
    run.waitUntil(
        "the leader's fsync",
        () ->
            lateAppend.hasMatched()
                && stream.getBlocksAfter(stream.getDurablePosition(leaderId)).isEmpty());
    run.runFor(Duration.ofMillis(1));
    producer.getHost().getProcess().losePower();
    run.getProcess(leaderId).pause();
    long resumeNanos = run.getNowNanos() + Duration.ofSeconds(20).toNanos();

    // One follower receives the append when it is fenced, and does not yet know the sealed end.
    run.waitUntil("the recovery", stream::isClosed);
    earlyAppend.release();
    run.runFor(Duration.ofMillis(50));
    closure.release();
    run.runFor(Duration.ofNanos(resumeNanos - run.getNowNanos()));
    lateAppend.release();
    run.getProcess(leaderId).resume();
    run.runFor(Duration.ofSeconds(2));
    leaderCommands.release();

    assertThat(droppedFence.hasMatched()).isTrue();
    assertThat(run.getModel().getOccurrences(record).getFirst().position())
        .isGreaterThan(stream.getEndPosition());
    assertThat(stream.computeMajorityPosition()).isEqualTo(stream.getEndPosition());
    assertThat(run.finish()).doesNotContain(record);
  }

  @SeededTest
  void powerLossOfTheOnlyOtherHolderLosesNothing(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    int leaderId = replicaIds.getFirst();
    int holderId = replicaIds.get(1);
    int laggingId = replicaIds.get(2);
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    FrameRules.Rule appends = commitWithoutLastReplica(run, producer, stream);
    long position = getLastRecordPosition(run, producer);

    run.getBroker(holderId).losePower();
    run.getProcess(leaderId).pause();
    run.getBroker(holderId).start();
    assertThat(stream.getDurablePosition(holderId)).isEqualTo(position);
    run.runFor(Duration.ofSeconds(40));
    assertThat(stream.isClosed()).isFalse();
    run.getBroker(leaderId).destroy();
    run.await(run.getAdmin().declareBrokerLostAsync(leaderId, false));
    run.runFor(Duration.ofSeconds(2));
    appends.release();

    assertThat(stream.getEndPosition()).isEqualTo(position);
    assertThat(stream.getDurablePosition(laggingId)).isEqualTo(position);
    producer.sendBacklog(1);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void killOfTheOnlyOtherHolderLosesNothingWhenTheStaleLeaderResumes(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    FrameRules.Rule appends = commitWithoutLastReplica(run, producer, stream);
    long position = getLastRecordPosition(run, producer);

    run.getBroker(replicaIds.get(1)).crash();
    run.getProcess(replicaIds.getFirst()).pause();
    run.getBroker(replicaIds.get(1)).start();
    run.waitUntil("the recovery", stream::isClosed);
    appends.release();

    assertThat(stream.getEndPosition()).isEqualTo(position);
    assertThat(stream.getDurablePosition(replicaIds.getLast())).isEqualTo(position);
    producer.sendBacklog(1);
    run.getProcess(replicaIds.getFirst()).resume();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void connectionThatStallsInOneDirectionIsReplaced(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<Integer> replicaIds = run.selectReplicas(0);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    run.getBroker(replicaIds.getLast()).crash();
    run.runFor(Duration.ofMillis(100));
    // The only running follower never learns of the next stream, so it cannot report its leader.
    FrameRules.Rule start =
        run.getFrameRules()
            .holdFirst(Frames.hasType(FrameType.STREAM_START).and(Frames.isTo(replicaIds.get(1))));
    long startNanos = run.getNowNanos();

    run.await(run.startHandoff(Keys.UPPER, replicaIds));
    producer.sendBacklog(1);

    assertThat(Duration.ofNanos(run.getNowNanos() - startNanos)).isLessThan(Duration.ofSeconds(5));
    start.release();
    run.getBroker(replicaIds.getLast()).start();
    run.finish();
  }

  @SeededTest
  void memberReplacementAmidPartitionsAndKillsLosesNothing(long seed) {
    ScriptedRun run = new RunBuilder(seed).setMemberReplacementDelay(Duration.ofSeconds(2)).start();
    run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    int roundCount = 3;

    for (int round = 0; round < roundCount; round++) {
      List<Integer> memberIds = run.getShardMemberIds();
      int failedId =
          memberIds.stream().filter(id -> id != run.getCoordinatorId()).findFirst().orElseThrow();
      run.getBroker(failedId).crash();
      // The leader fails as it adds the learner, promotes it, or removes the old voter.
      int changeIndex = round;
      FrameRules.Rule changes =
          run.getFrameRules().record(frame -> !Frames.listMemberships(frame).isEmpty());
      run.waitUntil(
          "membership change " + changeIndex,
          () ->
              changes.getMatches().stream()
                      .flatMap(frame -> Frames.listMemberships(frame).stream())
                      .distinct()
                      .count()
                  > changeIndex);
      changes.release();
      int leaderId = run.getCoordinatorId();
      CompletableFuture<TopicState> split = run.startOperation(ForceOperations.Kind.SPLIT);
      run.getNetwork()
          .partition(
              List.of(Hosts.formatBrokerHost(leaderId)),
              IntStream.range(0, 6)
                  .filter(id -> id != leaderId)
                  .mapToObj(Hosts::formatBrokerHost)
                  .toList());
      run.runFor(Duration.ofMillis(1500));
      run.getBroker(leaderId).losePower();
      run.getNetwork().heal();
      run.getBroker(leaderId).start();
      run.getBroker(failedId).start();
      run.await(split);
      run.runFor(Duration.ofSeconds(3));
    }

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertThat(run.getTopicView().ranges()).hasSize(1 + roundCount);
  }

  @SeededTest
  void stalledMetadataAcknowledgesOnlyReadableRecords(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    run.handOff(Keys.LOWER, run.selectReplicas(1));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    TestConsumer consumer = run.startConsumer(0);
    TestProducer producer =
        run.startProducer(
            run.createClient(config -> config.setSendTimeout(Duration.ofSeconds(2))), "producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(10));
    CompletableFuture<TopicState> handoff = run.startHandoff(Keys.UPPER, run.selectReplicas(4));

    // The upper range ends on its stream, and metadata cannot open its successor.
    run.waitForStep(SealStep.END_REPORTED);
    FrameRules.Rule raft =
        run.getFrameRules().hold(frame -> Frames.parsePeerFrame(frame).hasRaft());
    run.runFor(Duration.ofSeconds(1));
    SentRecord unavailable = producer.send(Keys.UPPER);
    SentRecord available = producer.send(Keys.LOWER);
    run.runFor(Duration.ofSeconds(5));
    assertThat(unavailable.hasFailedSend()).isTrue();
    assertThat(consumer.getMaxDelay(List.of(available))).isLessThan(Duration.ofMillis(100));
    raft.release();
    run.await(handoff);

    assertThat(run.finishWithErrors())
        .containsAll(producer.getRecords().stream().filter(SentRecord::isAcknowledged).toList());
  }

  /**
   * Commits a record on the first two replicas, and returns the rule that holds it from the third.
   */
  private static FrameRules.Rule commitWithoutLastReplica(
      ScriptedRun run, TestProducer producer, StreamModel stream) {
    int leaderId = stream.getInitialBrokerIds().getFirst();
    int holderId = stream.getInitialBrokerIds().get(1);
    int laggingId = stream.getInitialBrokerIds().getLast();
    producer.sendBacklog(1);
    // A slow fsync would expose an acknowledgement that does not wait for it.
    run.getBroker(holderId).getDisk().setSyncDelayNanos(Duration.ofMillis(20).toNanos());
    FrameRules.Rule appends =
        run.getFrameRules()
            .hold(
                Frames.hasType(FrameType.STREAM_APPEND)
                    .and(Frames.isFrom(leaderId))
                    .and(Frames.isTo(laggingId)));
    producer.sendAndWait(Keys.UPPER);
    long position = getLastRecordPosition(run, producer);
    assertThat(stream.getMaxAppendedPosition(laggingId)).isLessThan(position);
    return appends;
  }

  private static long getLastRecordPosition(ScriptedRun run, TestProducer producer) {
    return run.getModel().getOccurrences(producer.getRecords().getLast()).getFirst().position();
  }
}
