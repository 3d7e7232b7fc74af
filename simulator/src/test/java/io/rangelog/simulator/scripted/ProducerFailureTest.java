package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.proto.Operation;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The failure cases that concern send order, flushes and deduplication. */
@Execution(ExecutionMode.CONCURRENT)
class ProducerFailureTest {
  private static final Duration PIPELINE_INTERVAL = Duration.ofNanos(500_000);

  @SeededTest
  void delayedRedirectKeepsSendOrderAcrossHandoffAndMerge(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    StreamModel target = run.handOff(Keys.LOWER, run.selectReplicas(1));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    StreamModel source = run.handOff(Keys.UPPER, run.selectReplicas(4));
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(1);
    producer.startTraffic(List.of(Keys.UPPER), PIPELINE_INTERVAL);
    FrameRules.Rule redirect =
        run.getFrameRules().holdFirst(Frames.hasType(FrameType.PRODUCE_REJECTION));

    run.forceOperation(ForceOperations.Kind.MERGE);
    // The lower key reaches the merged range while earlier records of the upper key are
    // outstanding.
    producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofMillis(100));
    assertThat(run.getTopicView().ranges()).hasSize(1);
    assertThat(producer.getRecords())
        .filteredOn(record -> !record.isAcknowledged())
        .hasSizeGreaterThan(100);
    redirect.release();
    run.runFor(Duration.ofMillis(100));

    assertSendOrder(run.finish(), producer, Keys.UPPER);
    assertThat(listStreams(run, producer.getRecords())).containsExactlyInAnyOrder(source, target);
  }

  @SeededTest
  void sealOfSuccessorDuringResendsKeepsSendOrder(long seed) {
    for (boolean killsSuccessor : List.of(false, true)) {
      ScriptedRun run = new RunBuilder(seed).start();
      List<Integer> firstIds = run.selectReplicas(1);
      List<Integer> secondIds = run.selectReplicas(4);
      run.handOff(Keys.UPPER, firstIds);
      TestProducer producer = run.startProducer("producer");
      producer.startTraffic(List.of(Keys.UPPER), PIPELINE_INTERVAL);
      Predicate<Frame> isProduce = Frames.hasType(FrameType.PRODUCE);
      FrameRules.Rule redirect =
          run.getFrameRules().holdFirst(Frames.hasType(FrameType.PRODUCE_REJECTION));
      StreamModel second = run.handOff(Keys.UPPER, secondIds);
      run.runFor(Duration.ofMillis(20));
      SentRecord rejected = producer.getRecords().getLast();

      // The successor stores the resent records, but their acknowledgements and later requests
      // wait.
      FrameRules.Rule acknowledgements =
          run.getFrameRules()
              .holdFirst(
                  Frames.hasType(FrameType.PRODUCE_ACKNOWLEDGEMENT)
                      .and(Frames.isFrom(secondIds.getFirst())));
      redirect.release();
      run.waitUntil("an acknowledgement of the successor", acknowledgements::hasMatched);
      FrameRules.Rule requests =
          run.getFrameRules().holdFirst(isProduce.and(Frames.isTo(secondIds.getFirst())));
      if (killsSuccessor) {
        run.waitUntil("a held request", requests::hasMatched);
        run.getBroker(secondIds.getFirst()).crash();
        run.waitUntil("the recovery", second::isClosed);
        run.getBroker(secondIds.getFirst()).start();
      } else {
        run.handOff(Keys.UPPER, firstIds.reversed());
      }
      assertThat(rejected.isAcknowledged()).isFalse();
      requests.release();
      acknowledgements.release();
      run.runFor(Duration.ofMillis(200));

      assertSendOrder(run.finish(), producer, Keys.UPPER);
      assertThat(listStreams(run, producer.getRecords()))
          .contains(second)
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @SeededTest
  void flushDuringHandoffReturnsOnlyWhenEveryRecordIsStored(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    StreamModel source = run.handOff(Keys.UPPER, run.selectReplicas(1));
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, PIPELINE_INTERVAL);
    CompletableFuture<TopicState> handoff = run.startHandoff(Keys.UPPER, run.selectReplicas(4));
    run.waitForStep(SealStep.END_MARKER_APPENDED);
    FrameRules.Rule opening = run.getFrameRules().hold(Frames.hasType(FrameType.TRANSFER_RESPONSE));

    producer.stopTraffic();
    Keys.ALL.forEach(producer::send);
    CompletableFuture<Void> flush =
        producer.flush().thenRun(producer.getHost().getProcess()::losePower);
    run.runFor(Duration.ofMillis(600));
    assertThat(source.isClosed()).isTrue();
    assertThat(flush).isNotDone();
    opening.release();
    run.await(flush);
    run.await(handoff);

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void retryOfFailedWriteIsNotDroppedAsDuplicate(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    int leaderId = replicaIds.getFirst();
    StreamModel failedStream = run.handOff(Keys.LOWER, replicaIds);
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.UPPER, run.selectReplicas(4));
    TestProducer producer = run.startProducer("producer");

    // Only the leader sees the record, and the recovery does not hear from the leader.
    FrameRules.Rule replication = run.getFrameRules().hold(Frames.isFrom(leaderId));
    SentRecord failed = producer.send(Keys.LOWER);
    producer.sendAndWait(Keys.UPPER);
    run.waitUntil("the leader's append", () -> !run.getModel().getOccurrences(failed).isEmpty());
    producer.getHost().getProcess().crash();
    run.waitUntil("the recovery", failedStream::isClosed);
    replication.release();
    assertThat(run.getModel().findValidOccurrence(failed)).isNull();

    // The same process leads the merged range, and knows that a higher sequence is stored.
    run.waitForOperations();
    run.forceOperation(ForceOperations.Kind.MERGE);
    run.handOff(Keys.LOWER, replicaIds);
    assertThat(run.startProducer("producer").resendAndWait(failed))
        .isEqualTo(SentRecord.Outcome.APPENDED);

    assertThat(run.finish()).containsOnlyOnce(failed);
  }

  @SeededTest
  void retryAfterLostAcknowledgementAndFailoverIsStoredOnce(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    int leaderId = run.handOff(Keys.UPPER, run.selectReplicas(1)).getInitialBrokerIds().getFirst();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(1);
    FrameRules.Rule acknowledgement =
        run.getFrameRules().dropFirst(Frames.hasType(FrameType.PRODUCE_ACKNOWLEDGEMENT));

    SentRecord record = producer.send(Keys.UPPER);
    run.waitUntil("the lost acknowledgement", acknowledgement::hasMatched);
    run.getBroker(leaderId).crash();
    producer.waitForSends();

    assertThat(run.getStepCount(ProtocolStep.DUPLICATE_OUTCOME)).isEqualTo(1);
    assertThat(run.getModel().getOccurrences(record)).hasSize(1);
    run.getBroker(leaderId).start();
    assertThat(run.finish()).containsOnlyOnce(record);
  }

  @SeededTest
  void retryWaitsWhileProducerStateIsLoading(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> targetIds = run.selectReplicas(4);
    run.handOff(Keys.UPPER, run.selectReplicas(1));
    TestProducer producer = run.startProducer("producer");

    // The record is stored after the target has copied the producer state in advance.
    FrameRules.Rule end =
        run.getFrameRules()
            .hold(
                Frames.hasCommand(
                    command ->
                        command.getAssign().getOperationsList().stream()
                            .anyMatch(Operation::hasEnd)));
    CompletableFuture<TopicState> handoff = run.startHandoff(Keys.UPPER, targetIds);
    run.waitUntil("the assignment of the end marker", end::hasMatched);
    FrameRules.Rule state = run.getFrameRules().hold(Frames.hasType(FrameType.TRANSFER_RESPONSE));
    SentRecord record = producer.sendAndWait(Keys.UPPER);
    end.release();
    run.waitForStep(SealStep.OPEN_ASSIGNED);
    run.waitForStep(SealStep.END_MARKER_COMMITTED);

    FrameRules.Rule retries =
        run.getFrameRules().record(Frames.produces(record).and(Frames.isTo(targetIds.getFirst())));
    producer.resend(record);
    run.runFor(Duration.ofSeconds(3));
    assertThat(retries.hasMatched()).isTrue();
    assertThat(record.getSends().getLast().outcome()).isEqualTo(SentRecord.Outcome.UNRESOLVED);
    state.release();
    run.await(handoff);

    assertThat(run.finish()).containsExactly(record);
    assertThat(record.getSends().getLast().outcome()).isEqualTo(SentRecord.Outcome.DUPLICATE);
  }

  @SeededTest
  void producerIdChurnIsRefusedAtTheLimit(long seed) {
    int maxProducerCount = 100;
    int producersPerTick = 10;
    ScriptedRun run = new RunBuilder(seed).setMaxProducerCount(maxProducerCount).start();
    run.handOff(Keys.UPPER, run.selectReplicas(1));
    run.startProducer("final").sendBacklog(1);
    ClientHost host = run.createClient(config -> config);
    List<TestProducer> producers = new ArrayList<>();
    for (int index = 0; index < 4 * maxProducerCount; index++) {
      if (index == 2 * maxProducerCount) {
        // The limit also holds on brokers that only imported the table.
        run.handOff(Keys.UPPER, run.selectReplicas(4));
        run.runFor(Duration.ofNanos(DataPlaneConfig.TICK_NANOS));
      }
      producers.add(run.startProducer(host, "producer" + index));
      Keys.ALL.forEach(producers.getLast()::send);
      run.runFor(Duration.ofNanos(DataPlaneConfig.TICK_NANOS / producersPerTick));
    }
    producers.forEach(TestProducer::waitForSends);

    List<TestProducer> accepted =
        producers.stream()
            .filter(producer -> producer.getRecords().getFirst().isAcknowledged())
            .toList();
    assertThat(accepted).hasSizeBetween(maxProducerCount - 1, maxProducerCount + producersPerTick);
    assertThat(producers.getLast().getRecords().getFirst().getSends().getLast().outcome())
        .isEqualTo(SentRecord.Outcome.NOT_STORED);
    // No accepted ID was forgotten to make room.
    for (TestProducer producer : accepted) {
      assertThat(producer.resendAndWait(producer.getRecords().getFirst()))
          .isEqualTo(SentRecord.Outcome.DUPLICATE);
    }
    run.finishWithErrors();
  }

  @SeededTest
  void producerIdsOnDisjointBrokersFitOnOneReplicaSet(long seed) {
    int maxProducerCount = 20;
    ScriptedRun run =
        new RunBuilder(seed).setBrokerCount(12).setMaxProducerCount(maxProducerCount).start();
    List<String> keys = Keys.ALL;
    for (int count = 1; count < keys.size(); count++) {
      run.forceOperation(ForceOperations.Kind.SPLIT);
    }
    for (int index = 0; index < keys.size(); index++) {
      run.handOff(keys.get(index), List.of(3 * index, 3 * index + 1, 3 * index + 2));
    }
    run.startProducer("final").sendBacklog(1);
    ClientHost host = run.createClient(config -> config);
    List<TestProducer> accepted = new ArrayList<>();
    // Each of the four replica sets has room for a quarter of these IDs, and none for all.
    for (int index = 0; index < keys.size() * maxProducerCount; index++) {
      TestProducer producer = run.startProducer(host, "producer" + index);
      producer.send(keys.get(index % keys.size()));
      producer.waitForSends();
      if (producer.getRecords().getFirst().isAcknowledged()) {
        accepted.add(producer);
      }
      run.runFor(Duration.ofMillis(200));
    }

    keys.subList(1, keys.size()).forEach(key -> run.handOff(key, List.of(0, 1, 2)));

    assertThat(accepted).hasSizeBetween(maxProducerCount, 3 * maxProducerCount);
    for (TestProducer producer : accepted) {
      assertThat(producer.resendAndWait(producer.getRecords().getFirst()))
          .isEqualTo(SentRecord.Outcome.DUPLICATE);
    }
    run.finishWithErrors();
  }

  @SeededTest
  void requestDelayedPastReconnectIsStoredOnce(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(1);
    SentRecord delayed = producer.send(Keys.UPPER);
    FrameRules.Rule request = run.getFrameRules().holdFirst(Frames.produces(delayed));
    run.waitUntil("the held request", request::hasMatched);
    ConnectionInfo oldConnection = request.getMatches().getFirst().connection();
    FrameRules.Rule heartbeats =
        run.getFrameRules().hold(frame -> frame.connection().equals(oldConnection));
    FrameRules.Rule resends = run.getFrameRules().record(Frames.produces(delayed));
    producer.sendAndWait(Keys.UPPER);
    assertThat(resends.getMatches().getFirst().connection()).isNotEqualTo(oldConnection);

    request.release();
    heartbeats.release();
    run.runFor(Duration.ofMillis(100));

    assertThat(resends.getMatches().getLast().connection()).isEqualTo(oldConnection);
    assertSendOrder(run.finish(), producer, Keys.UPPER);
  }

  @SeededTest
  void requestDelayedPastClientReplacementIsStoredOnce(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    TestProducer producer = run.startProducer("producer");
    SentRecord delayed = producer.send(Keys.UPPER);
    FrameRules.Rule request = run.getFrameRules().holdFirst(Frames.produces(delayed));
    run.waitUntil("the held request", request::hasMatched);
    assertThat(run.startProducer("producer").resendAndWait(delayed))
        .isEqualTo(SentRecord.Outcome.APPENDED);
    // The leader keeps the old connection, but appends to another stream.
    run.handOff(Keys.UPPER, run.getReplicaIds(Keys.UPPER));

    request.release();

    assertThat(run.finish()).containsExactly(delayed);
    assertThat(run.getStepCount(ProtocolStep.DUPLICATE_OUTCOME)).isEqualTo(1);
  }

  private static void assertSendOrder(
      List<SentRecord> storedRecords, TestProducer producer, String key) {
    Predicate<SentRecord> hasKey = record -> record.getKey().equals(key);
    assertThat(storedRecords.stream().filter(hasKey).toList())
        .isEqualTo(producer.getRecords().stream().filter(hasKey).toList());
  }

  private static List<StreamModel> listStreams(ScriptedRun run, List<SentRecord> records) {
    return records.stream()
        .map(record -> Objects.requireNonNull(run.getModel().findValidOccurrence(record)).stream())
        .distinct()
        .toList();
  }
}
