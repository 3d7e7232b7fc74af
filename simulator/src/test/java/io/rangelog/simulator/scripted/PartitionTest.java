package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Partitions that leave each key a quorum. Broker {@code i} is in rack {@code i % 3}. */
@Execution(ExecutionMode.CONCURRENT)
class PartitionTest {
  private static final Duration CUT_DURATION = Duration.ofSeconds(6);
  private static final Duration MAX_DELAY = Duration.ofSeconds(3);
  private static final Duration SEND_INTERVAL = Duration.ofMillis(50);

  @SeededTest
  void secondRackCutSoonAfterTheFirstHasHealedDelaysRecordsBriefly(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(9).start();
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);
    cutRack(run, run.getReplicaIds(Keys.UPPER).getFirst());
    run.pollUntil(
        "two racks",
        () -> run.getReplicaIds(Keys.UPPER).stream().map(id -> id % 3).distinct().count() == 2);
    run.runFor(Duration.ofSeconds(1));
    List<Integer> replicaIds = run.getReplicaIds(Keys.UPPER);
    int sharedRackId =
        replicaIds.stream()
            .filter(
                id -> replicaIds.stream().filter(run.listRackMemberIds(id)::contains).count() == 2)
            .findFirst()
            .orElseThrow();
    run.getNetwork().heal();
    run.runFor(Duration.ofSeconds(3));

    StreamModel stream = run.getOwner(Keys.UPPER);
    assertThat(stream.getInitialBrokerIds().stream().map(id -> id % 3)).doesNotHaveDuplicates();
    cutRack(run, sharedRackId);
    healAndCheckDelay(run, consumers, producer);
  }

  @SeededTest
  void returningRackIsPacedPerBroker(long seed) {
    int streamCount = 32;
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(18).start();
    List<Integer> rackIds = run.listRackMemberIds(run.getCoordinatorId() + 1);
    run.await(
        run.getAdmin()
            .forceOperationsAsync(
                run.getTopic().name(), ForceOperations.Kind.SPLIT, streamCount - 1));
    cutRack(run, rackIds.getFirst());
    run.runFor(Duration.ofSeconds(3));
    List<Integer> leaderIds =
        IntStream.range(0, 18).boxed().filter(id -> !rackIds.contains(id)).toList();
    for (int index = 0; index < streamCount; index++) {
      ForceOperations handoff =
          ForceOperations.newBuilder()
              .setKind(ForceOperations.Kind.HANDOFF)
              .setCount(1)
              .setKeyHash(Long.divideUnsigned(-1, streamCount) * index + streamCount)
              .addTargetBrokerIds(leaderIds.get(index % leaderIds.size()))
              .build();
      run.await(run.getAdmin().forceOperationsAsync(run.getTopic().name(), handoff));
    }
    run.waitForOperations();
    assertThat(listOpenStreams(run)).hasSize(streamCount);
    run.getNetwork().heal();

    run.waitUntil("the first replacement", () -> countStreamsOn(run, rackIds) > 0);
    run.runFor(Duration.ofMillis(100));
    assertThat(countStreamsOn(run, rackIds)).isLessThanOrEqualTo(rackIds.size());
    run.runFor(Duration.ofSeconds(2));
    assertThat(countStreamsOn(run, rackIds)).isEqualTo(streamCount);
    run.finish();
  }

  @SeededTest
  void coordinatorRecoversAStreamWhoseMajorityItReachesOnlyThroughOtherBrokers(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(9).start();
    int coordinatorId = run.getCoordinatorId();
    List<Integer> memberIds = run.getShardMemberIds();
    // The coordinator keeps all links to the other members of its Raft group.
    List<Integer> followerIds =
        IntStream.of(1, 2)
            .mapToObj(
                offset ->
                    run.listRackMemberIds(coordinatorId + offset).stream()
                        .filter(id -> !memberIds.contains(id))
                        .findFirst()
                        .orElseThrow())
            .toList();
    StreamModel stream =
        run.handOff(
            Keys.UPPER, List.of(coordinatorId, followerIds.getFirst(), followerIds.getLast()));
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);

    cutBrokers(run, List.of(coordinatorId), followerIds);

    run.runFor(MAX_DELAY);
    assertThat(stream.isClosed()).isTrue();
    assertThat(run.getCoordinatorId()).isEqualTo(coordinatorId);
    healAndCheckDelay(run, consumers, producer);
  }

  @SeededTest
  void leaderCutFromAllSourcesCopiesTheProducerStateFromItsFollower(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(9).start();
    List<Integer> sourceIds = run.selectReplicas(1);
    List<Integer> spareIds = run.selectReplicas(4);
    int laggingId = sourceIds.getLast();
    run.handOff(Keys.UPPER, sourceIds);
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);
    cutBrokers(run, List.of(laggingId), sourceIds.subList(0, 2));
    run.runFor(Duration.ofMillis(200));

    // As a replica of the source, it completes the Prepare without a copy.
    List<Integer> targetIds = List.of(laggingId, spareIds.get(0), spareIds.get(1));
    run.await(run.startHandoff(Keys.UPPER, targetIds));
    run.waitUntil("the seal", () -> run.getReplicaIds(Keys.UPPER).equals(targetIds));

    healAndCheckDelay(run, consumers, producer);
  }

  @SeededTest
  void producerCutFromAHealthyLeaderUsesARelayUntilTheCutHeals(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    StreamModel stream = run.getOwner(Keys.UPPER);
    String leaderHost = Hosts.formatBrokerHost(stream.getInitialBrokerIds().getFirst());
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);
    run.runFor(Duration.ofMillis(200));

    run.getNetwork().partition(List.of(producer.getHost().getHost()), List.of(leaderHost));
    run.runFor(CUT_DURATION);
    assertThat(countRelayedConnections(run)).isOne();
    run.getNetwork().heal();
    run.runFor(Duration.ofSeconds(2));

    assertThat(countRelayedConnections(run)).isZero();
    assertThat(stream.isClosed()).isFalse();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    TestConsumer.assertMaxDelay(consumers, producer, Duration.ofMillis(1500));
  }

  @SeededTest
  void producerUsesARelayWhenAHealthyLeaderReceivesNoneOfItsRequests(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    int leaderId = run.getOwner(Keys.UPPER).getInitialBrokerIds().getFirst();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);
    run.runFor(Duration.ofMillis(200));

    run.getNetwork().blockLink(producer.getHost().getHost(), Hosts.formatBrokerHost(leaderId));
    run.runFor(CUT_DURATION);
    run.getNetwork().heal();

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofMillis(1500));
  }

  @SeededTest
  void consumerLeavesAReplicaThatReceivesNoneOfItsSubscriptions(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    TestConsumer consumer = run.startConsumer(0);
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);
    run.runFor(Duration.ofSeconds(1));

    run.getNetwork().blockLink(consumer.getHostName(), Hosts.formatBrokerHost(0));
    run.handOff(Keys.UPPER, run.getReplicaIds(Keys.UPPER).reversed());
    SentRecord record = producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofSeconds(5));

    assertThat(consumer.hasReceived(record)).isTrue();
    run.getNetwork().heal();
    run.finish();
  }

  @SeededTest
  void producerLeavesALeaderThatSendsHeartbeatsButReceivesNothing(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(1);

    FrameRules.Rule cut = run.getFrameRules().hold(Frames.isTo(replicaIds.getFirst()));
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);
    run.runFor(CUT_DURATION);
    cut.release();

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThanOrEqualTo(MAX_DELAY);
  }

  private static void healAndCheckDelay(
      ScriptedRun run, List<TestConsumer> consumers, TestProducer producer) {
    run.runFor(CUT_DURATION);
    run.getNetwork().heal();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    TestConsumer.assertMaxDelay(consumers, producer, MAX_DELAY);
  }

  /** Cuts the rack of {@code brokerId} from the other brokers, but not from the clients. */
  private static void cutRack(ScriptedRun run, int brokerId) {
    for (int offset = 1; offset < 3; offset++) {
      cutBrokers(run, run.listRackMemberIds(brokerId), run.listRackMemberIds(brokerId + offset));
    }
  }

  private static void cutBrokers(ScriptedRun run, List<Integer> firstIds, List<Integer> secondIds) {
    run.getNetwork()
        .partition(
            firstIds.stream().map(Hosts::formatBrokerHost).toList(),
            secondIds.stream().map(Hosts::formatBrokerHost).toList());
  }

  private static List<StreamModel> listOpenStreams(ScriptedRun run) {
    return run.getModel().getStreams().stream().filter(stream -> !stream.isClosed()).toList();
  }

  private static long countStreamsOn(ScriptedRun run, List<Integer> brokerIds) {
    return listOpenStreams(run).stream()
        .filter(stream -> stream.getInitialBrokerIds().stream().anyMatch(brokerIds::contains))
        .count();
  }

  private static long countRelayedConnections(ScriptedRun run) {
    return run.getNetwork().listConnections().stream()
        .filter(connection -> connection.hello().getKind() == ConnectionKind.CLIENT_FORWARDING)
        .count();
  }
}
