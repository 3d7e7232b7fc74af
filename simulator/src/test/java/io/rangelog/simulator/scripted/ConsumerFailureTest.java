package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The failure cases that concern cursors and delivery. */
@Execution(ExecutionMode.CONCURRENT)
class ConsumerFailureTest {
  @SeededTest
  void pauseOfAFollowerDoesNotDelayANarrowSliceOfASpreadTopic(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    String topicName = run.getTopic().name();
    run.await(run.getAdmin().forceOperationsAsync(topicName, ForceOperations.Kind.SPLIT, 3));
    for (int offset = 0; offset < 3; offset++) {
      run.handOff(Keys.ALL.get(offset), run.selectReplicas(offset));
    }
    RangelogClient client = run.createClient(config -> config).getSession().client();
    Cursor slice =
        run.await(client.resolveCursorAsync(topicName, StartPosition.earliest())).split(4).get(0);
    List<Consumer> consumers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      consumers.add(
          run.await(
              client.createConsumerAsync(
                  topicName, StartPosition.after(slice), ConsumerOptions.createDefault())));
    }
    TestProducer producer = run.startProducer("producer");
    run.runFor(Duration.ofSeconds(1));

    SimulatedProcess follower = run.getProcess(run.getReplicaIds(Keys.LOWER).getLast());
    follower.pause();
    producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofMillis(20));

    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.pollNow()).hasSize(1));
    follower.resume();
    run.finish();
  }

  @SeededTest
  void readFromEarliestIncludesTheBacklogOfSealedParents(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    StreamModel parentStream = run.handOff(Keys.UPPER, run.selectReplicas(1));
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(20);
    run.forceOperation(ForceOperations.Kind.SPLIT);
    producer.sendBacklog(20);
    run.handOff(Keys.UPPER, run.selectReplicas(4));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    producer.sendBacklog(20);
    run.handOff(Keys.LOWER, run.selectReplicas(2));
    assertThat(run.getTopicView().ranges()).hasSize(3);
    assertThat(run.getOwner(Keys.UPPER)).isNotEqualTo(parentStream);

    List<TestConsumer> consumers = run.startConsumers();

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    consumers.forEach(
        consumer -> assertThat(consumer.getRecords()).containsAll(producer.getRecords()));
  }

  @SeededTest
  void successorFlowsWhenItsParentsAreFinishedSecondsApart(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    run.handOff(Keys.LOWER, run.selectReplicas(1));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    List<Integer> slowIds = run.selectReplicas(4);
    run.handOff(Keys.UPPER, slowIds);
    TestConsumer consumer = run.startConsumer(0);
    TestProducer producer = run.startProducer("producer");
    SentRecord first = producer.send(Keys.LOWER);
    run.waitUntil("the consumer's catch-up", () -> consumer.hasReceived(first));
    FrameRules.Rule slowParent =
        run.getFrameRules()
            .hold(
                Frames.isDelivery()
                    .and(frame -> slowIds.contains(Hosts.parseBrokerId(frame.getSourceHost()))));
    producer.sendBacklog(10);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(10));

    run.forceOperation(ForceOperations.Kind.MERGE);
    SentRecord lowerRecord = producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(5));
    assertThat(run.getTopicView().ranges()).hasSize(1);
    assertThat(consumer.getMaxDelay(List.of(lowerRecord))).isLessThan(Duration.ofMillis(100));
    assertThat(consumer.getRecords(Keys.UPPER)).isEmpty();
    slowParent.release();
    run.runFor(Duration.ofSeconds(2));
    SentRecord upperRecord = producer.sendAndWait(Keys.UPPER);

    run.finish();
    assertThat(consumer.getMaxDelay(List.of(upperRecord))).isLessThan(Duration.ofMillis(100));
  }

  /** The stream owns the key before and after, but not between, the two handoffs. */
  @SeededTest
  void consumerFollowsARangeThatLeavesAndReturnsToAStream(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    StreamModel stream = run.handOff(Keys.LOWER, run.selectReplicas(1));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(5);
    run.handOff(Keys.UPPER, run.selectReplicas(4));
    producer.sendBacklog(5);
    run.forceOperation(ForceOperations.Kind.MERGE);
    producer.sendBacklog(5);
    assertThat(run.getOwner(Keys.UPPER)).isEqualTo(stream);

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void retentionUnderALiveConsumerIsReportedAsExpiry(long seed) {
    int readCount = 100;
    ScriptedRun run =
        new RunBuilder(seed)
            .setBrokerCount(3)
            .setRetention(Duration.ofSeconds(8))
            .setMaxReadBytes(512)
            .start();
    StreamModel stream = run.getOwner(Keys.UPPER);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(readCount / 2);
    TestConsumer consumer =
        run.startConsumer(
            0, StartPosition.earliest(), ConsumerOptions.createDefault().withPrefetchBytes(256));
    consumer.setMaxRecordCount(readCount);

    run.waitUntil("the deletion", stream::isRemoved);
    assertThat(consumer.getRecords()).hasSize(readCount);
    SentRecord retained = producer.sendAndWait(Keys.UPPER);
    consumer.setMaxRecordCount(Integer.MAX_VALUE);
    run.waitUntil(
        "the end of the consumer", () -> consumer.isExpired() || consumer.hasReceived(retained));

    assertThat(consumer.isExpired()).isTrue();
    assertThat(consumer.getRecords()).hasSizeLessThan(2 * readCount).doesNotContain(retained);
    assertThat(run.finishWithErrors()).containsExactly(retained);
  }

  @SeededTest
  void everyReplicaServesTheSameRecordsDuringCrashes(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    Cursor cursor =
        run.await(
            run.createClient(config -> config)
                .getSession()
                .client()
                .resolveCursorAsync(run.getTopic().name(), StartPosition.earliest()));
    IntFunction<TestConsumer> startConsumer =
        brokerId ->
            run.startConsumer(
                brokerId, StartPosition.after(cursor), ConsumerOptions.createDefault());
    FrameRules.Rule deliveries = run.getFrameRules().record(Frames.isDelivery());
    List<TestConsumer> consumers =
        new ArrayList<>(IntStream.range(0, 3).mapToObj(startConsumer).toList());
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(5));

    for (int round = 0; round < 4; round++) {
      run.runFor(Duration.ofSeconds(1));
      // The leader fails with blocks that only it holds, or that only one follower holds too.
      List<Integer> replicaIds = run.getReplicaIds(Keys.UPPER);
      Predicate<Frame> isAppend =
          Frames.hasType(FrameType.STREAM_APPEND).and(Frames.isFrom(replicaIds.getFirst()));
      FrameRules.Rule appends =
          run.getFrameRules()
              .hold(round % 2 == 0 ? isAppend : isAppend.and(Frames.isTo(replicaIds.getLast())));
      run.runFor(Duration.ofMillis(50));
      run.getBroker(replicaIds.getFirst()).losePower();
      run.runFor(Duration.ofSeconds(1));
      appends.release();
      run.getBroker(replicaIds.getFirst()).start();
    }
    run.runFor(Duration.ofSeconds(1));
    run.waitForRepair();
    IntStream.range(0, 3).mapToObj(startConsumer).forEach(consumers::add);

    run.finish();
    assertThat(run.getStepCount(ProtocolStep.BLOCK_ABOVE_CLOSED_END)).isPositive();
    for (int index = 0; index < consumers.size(); index++) {
      TestConsumer consumer = consumers.get(index);
      assertThat(deliveries.getMatches())
          .anyMatch(
              Frames.isFrom(index % 3)
                  .and(frame -> frame.getDestinationHost().equals(consumer.getHostName())));
      for (String key : Keys.ALL) {
        assertThat(consumer.getRecords(key)).isEqualTo(consumers.getFirst().getRecords(key));
      }
    }
  }
}
