package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.history.SentRecord.Outcome.APPENDED;
import static io.rangelog.simulator.history.SentRecord.Outcome.STALE_SEQUENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.client.Producer;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three replicas of the upper keys are destroyed, with their records and producer state. */
@Execution(ExecutionMode.CONCURRENT)
class RetryAfterStateLossTest {
  private static final int BROKER_COUNT = 9;
  private static final Duration RETENTION = Duration.ofSeconds(20);
  private static final Duration BEYOND_IDLE_TIMEOUT = Duration.ofDays(8);

  private ScriptedRun run;
  private List<Integer> replicaIds;
  private SentRecord deletedRecord;

  @SeededTest
  void retryOfADeletedRecordIsRefusedOnEveryLaterLeader(long seed) {
    startRun(seed, RETENTION);
    TestProducer producer = run.startProducer("outbox");
    SentRecord deleted = sendAndExpire(producer);

    destroyReplicas();

    assertThat(producer.resendAndWait(deleted)).isEqualTo(STALE_SEQUENCE);
    List<Integer> otherIds =
        listSurvivorIds().stream()
            .filter(id -> !run.getReplicaIds(Keys.UPPER).contains(id))
            .toList();
    run.handOff(Keys.UPPER, otherIds);
    assertThat(producer.resendAndWait(deleted)).isEqualTo(STALE_SEQUENCE);
    listSurvivorIds().forEach(id -> run.getBroker(id).crash());
    listSurvivorIds().forEach(id -> run.getBroker(id).start());
    assertThat(producer.resendAndWait(deleted)).isEqualTo(STALE_SEQUENCE);
    producer.sendAndWait(Keys.LOWER);
  }

  @SeededTest
  void refusalNamesTheProducersThatAreServed(long seed) {
    startRun(seed, RETENTION);
    String earlierId = TestProducer.appendFirstUse(run, "outbox");
    SentRecord deleted = sendAndExpire(run.startProducer(earlierId));

    destroyReplicas();

    assertThat(run.startProducer(earlierId).resendAndWait(deleted)).isEqualTo(STALE_SEQUENCE);
    ClientSession session = run.createClient(config -> config).getSession();
    String topicName = run.getTopic().name();
    SequencedProducer named = run.await(session.client().createProducerAsync(topicName, "named"));
    SentRecord record =
        run.getModel().getHistory().createRecord(run.getTopic(), "p", Keys.UPPER, 8);
    byte[] key = Keys.UPPER.getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> run.await(named.trySend(0, key, record.encodeValue())))
        .hasMessageContaining("ends with ~since-<current Unix time in seconds>");
    Producer automatic = run.await(session.client().createProducerAsync(topicName));
    assertThat(run.await(automatic.trySend(key, record.encodeValue())))
        .isEqualTo(SendResult.APPENDED);
    run.startProducer(TestProducer.appendFirstUse(run, "outbox")).sendAndWait(Keys.UPPER);
  }

  @SeededTest
  void nothingIsRefusedIfRetentionHasDeletedNoRecord(long seed) {
    startRun(seed, Duration.ofDays(7));
    TestProducer producer = run.startProducer("outbox");
    SentRecord lost = producer.sendAndWait(Keys.UPPER);

    destroyReplicas();

    assertThat(producer.resendAndWait(lost)).isEqualTo(APPENDED);
  }

  @SeededTest
  void afterTheAcknowledgementOnlyOldSequencesOfActiveProducersAreRefused(long seed) {
    startRun(seed, RETENTION);
    TestProducer producer = run.startProducer("outbox");
    SentRecord deleted = sendAndExpire(producer);
    destroyReplicas();
    run.await(run.getAdmin().acknowledgeLossAsync());

    run.startProducer("new").sendAndWait(Keys.UPPER);
    for (int index = 0; index < 3; index++) {
      producer.sendAndWait(Keys.UPPER);
      run.runFor(RETENTION.dividedBy(2));
    }
    assertThat(producer.resendAndWait(deleted)).isEqualTo(STALE_SEQUENCE);
  }

  @SeededTest
  void raisedRetentionDoesNotResumeTheRefusals(long seed) {
    startRun(seed, RETENTION);
    sendAndExpire(run.startProducer("outbox"));
    destroyReplicas();
    run.await(run.getAdmin().acknowledgeLossAsync());
    TestProducer producer = run.startProducer("before-alter");
    producer.sendAndWait(Keys.UPPER);

    TopicSettings settings =
        TopicSettings.newBuilder().setRetentionMillis(Duration.ofDays(3650).toMillis()).build();
    run.await(run.getAdmin().alterTopicAsync(run.getTopic().name(), settings));
    run.handOff(
        Keys.UPPER,
        listSurvivorIds().stream()
            .filter(id -> !run.getReplicaIds(Keys.UPPER).contains(id))
            .toList());

    producer.sendAndWait(Keys.UPPER);
    ClientSession session = run.createClient(config -> config).getSession();
    SequencedProducer descending =
        run.await(session.client().createProducerAsync(run.getTopic().name(), "after-alter"));
    byte[] key = Keys.UPPER.getBytes(StandardCharsets.UTF_8);
    for (long sequence : List.of(1L, 0L)) {
      SentRecord record =
          run.getModel().getHistory().createRecord(run.getTopic(), "p", Keys.UPPER, 8);
      assertThat(run.await(descending.trySend(sequence, key, record.encodeValue())))
          .isEqualTo(SendResult.APPENDED);
    }
  }

  @SeededTest
  void failedCopyOfSurvivingStateIsRetried(long seed) {
    List<Integer> holderIds = copyStateToOtherBrokers(seed);
    List<FrameRules.Rule> drops =
        holderIds.stream().map(id -> run.getFrameRules().dropFirst(fetchesStateFrom(id))).toList();

    destroyReplicas();

    assertThat(drops).anyMatch(FrameRules.Rule::hasMatched);
    run.startProducer("new").sendAndWait(Keys.UPPER);
  }

  @Test
  void survivingStateIsUsedOnceItsHolderAnswers() {
    // The bug shows only with seeds whose new leader is not itself a holder.
    assertThat(IntStream.rangeClosed(1, 10).mapToObj(this::sendAfterHoldersAnswer)).contains(false);
  }

  /** Returns whether the new leader was a holder. */
  private boolean sendAfterHoldersAnswer(long seed) {
    List<Integer> holderIds = copyStateToOtherBrokers(seed);
    List<FrameRules.Rule> holds =
        holderIds.stream().map(id -> run.getFrameRules().hold(fetchesStateFrom(id))).toList();
    destroyReplicas();
    run.runFor(Duration.ofSeconds(30));

    // A holder that is a replica reads its own table. Any other leader must ask all holders.
    boolean isLeaderHolder = holderIds.contains(run.getReplicaIds(Keys.UPPER).getFirst());
    holds.stream()
        .filter(hold -> !isLeaderHolder || !hold.getMatches().isEmpty())
        .forEach(FrameRules.Rule::release);
    run.runFor(Duration.ofSeconds(10));

    run.startProducer("new").sendAndWait(Keys.UPPER);
    assertThat(run.startProducer("outbox").resendAndWait(deletedRecord)).isEqualTo(STALE_SEQUENCE);

    // The recovered state is durable, so its holders are no longer needed.
    run.runFor(Duration.ofSeconds(10));
    List<Integer> ownerIds = run.getReplicaIds(Keys.UPPER);
    listSurvivorIds().stream()
        .filter(id -> !ownerIds.contains(id))
        .forEach(id -> run.getFrameRules().hold(fetchesStateFrom(id)));
    ownerIds.forEach(id -> run.getBroker(id).crash());
    ownerIds.forEach(id -> run.getBroker(id).start());
    run.runFor(Duration.ofSeconds(10));
    run.startProducer("after-restart").sendAndWait(Keys.UPPER);
    assertThat(run.startProducer("outbox").resendAndWait(deletedRecord)).isEqualTo(STALE_SEQUENCE);
    return isLeaderHolder;
  }

  @Test
  void afterTheIdleTimeoutTheRetryOfAProducerWithoutOldSequencesIsRefused() {
    startRun(1, RETENTION);
    TestProducer producer = run.startProducer("outbox");
    SentRecord deleted = sendAndExpire(producer);
    destroyReplicas();
    producer.sendAndWait(Keys.LOWER);

    listSurvivorIds().forEach(id -> run.getBroker(id).stepClock(BEYOND_IDLE_TIMEOUT.toNanos()));
    run.runFor(Duration.ofSeconds(5));

    assertThat(producer.resendAndWait(deleted)).isEqualTo(STALE_SEQUENCE);
  }

  @SeededTest
  void acknowledgementBeforeALossDoesNotCoverIt(long seed) {
    startRun(seed, RETENTION);
    TestProducer producer = run.startProducer("outbox");
    SentRecord deleted = sendAndExpire(producer);
    run.await(run.getAdmin().acknowledgeLossAsync());

    destroyReplicas();

    assertThat(producer.resendAndWait(deleted)).isEqualTo(STALE_SEQUENCE);
    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of())))
        .matches(Findings::isLossUnacknowledged);
  }

  @ParameterizedTest
  @ValueSource(ints = {-6, 6})
  void clockStepDoesNotChangeWhichAutomaticRetriesAreRefused(int stepHours) {
    startRun(1, RETENTION);
    PausedSend oldSend = startPausedSend(FrameType.PRODUCE_ACKNOWLEDGEMENT);
    sendAndExpire(run.startProducer("outbox"));
    destroyReplicas();
    listSurvivorIds()
        .forEach(id -> run.getBroker(id).stepClock(Duration.ofHours(stepHours).toNanos()));
    run.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(oldSend::awaitRetry).hasMessageContaining("STALE_SEQUENCE");
  }

  @Test
  void automaticRetryFromAfterTheLossIsStored() {
    PausedSend send = startUnreceivedSendAfterLoss();

    run.runFor(Duration.ofSeconds(40));

    assertThatCode(send::awaitRetry).doesNotThrowAnyException();
  }

  @Test
  void automaticRetryFromAfterTheLossIsStoredAfterAnOutageOfAllBrokers() {
    PausedSend send = startUnreceivedSendAfterLoss();

    listSurvivorIds().forEach(id -> run.getBroker(id).crash());
    run.runFor(Duration.ofSeconds(40));
    listSurvivorIds().forEach(id -> run.getBroker(id).start());

    assertThatCode(send::awaitRetry).doesNotThrowAnyException();
  }

  @Test
  void automaticRetryFromBeforeTheLossIsRefusedAfterItsClientHasLearnedOfTheLoss() {
    startRun(1, RETENTION);
    PausedSend oldSend = startPausedSend(FrameType.PRODUCE_ACKNOWLEDGEMENT);
    sendAndExpire(run.startProducer("outbox"));
    destroyReplicas();
    // The leader announces the loss before it answers, so the second retry follows that.
    FrameRules.Rule lostAnswer =
        run.getFrameRules().dropFirst(Frames.hasType(FrameType.PRODUCE_ACKNOWLEDGEMENT));

    assertThatThrownBy(oldSend::awaitRetry).hasMessageContaining("STALE_SEQUENCE");
    assertThat(lostAnswer.hasMatched()).isTrue();
  }

  private PausedSend startUnreceivedSendAfterLoss() {
    startRun(1, RETENTION);
    sendAndExpire(run.startProducer("outbox"));
    destroyReplicas();
    return startPausedSend(FrameType.PRODUCE);
  }

  private record PausedSend(
      ScriptedRun run, ClientHost host, CompletableFuture<SendResult> result) {
    SendResult awaitRetry() {
      host.getProcess().resume();
      return run.await(result);
    }
  }

  /** Sends a record of an automatic producer, and holds its frame of {@code heldFrameType}. */
  private PausedSend startPausedSend(FrameType heldFrameType) {
    ClientHost host = run.createClient(config -> config.setSendTimeout(Duration.ofMinutes(5)));
    Producer producer =
        run.await(host.getSession().client().createProducerAsync(run.getTopic().name()));
    byte[] key = Keys.UPPER.getBytes(StandardCharsets.UTF_8);
    History history = run.getModel().getHistory();
    run.await(
        producer.trySend(
            key, history.createRecord(run.getTopic(), "p", Keys.UPPER, 8).encodeValue()));
    run.getFrameRules().holdFirst(Frames.hasType(heldFrameType));
    CompletableFuture<SendResult> result =
        producer.trySend(
            key, history.createRecord(run.getTopic(), "p", Keys.UPPER, 8).encodeValue());
    run.runFor(Duration.ofMillis(50));
    host.getProcess().pause();
    assertThat(result).isNotDone();
    return new PausedSend(run, host, result);
  }

  /** The destroyed brokers are a minority of the shard, and share no stream with the others. */
  private void startRun(long seed, Duration retention) {
    run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).setRetention(retention).start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    List<Integer> memberIds = run.getShardMemberIds();
    replicaIds =
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(run::selectReplicas)
            .filter(ids -> ids.stream().filter(memberIds::contains).count() < 3)
            .findFirst()
            .orElseThrow();
    run.handOff(Keys.LOWER, listSurvivorIds().subList(0, 3));
    run.handOff(Keys.UPPER, replicaIds);
  }

  /** Returns brokers that have the state of a deleted record, but no open stream of its keys. */
  private List<Integer> copyStateToOtherBrokers(long seed) {
    startRun(seed, RETENTION);
    deletedRecord = sendAndExpire(run.startProducer("outbox"));
    List<Integer> holderIds = listSurvivorIds().subList(3, 6);
    run.handOff(Keys.UPPER, holderIds);
    // A broker without a stream of the topic would delete its table.
    run.handOff(Keys.LOWER, holderIds);
    run.handOff(Keys.UPPER, replicaIds);
    return holderIds;
  }

  private static Predicate<Frame> fetchesStateFrom(int brokerId) {
    return Frames.hasType(FrameType.TRANSFER_REQUEST)
        .and(Frames.isTo(brokerId))
        .and(
            frame ->
                Messages.parse(TransferRequest.parser(), frame.payload()).hasFetchProducerState());
  }

  private SentRecord sendAndExpire(TestProducer producer) {
    SentRecord record = producer.sendAndWait(Keys.UPPER);
    StreamModel stream = run.getOwner(Keys.UPPER);
    run.waitUntil("the expiry of the record's stream", stream::isRemoved);
    return record;
  }

  private void destroyReplicas() {
    run.getModel().removeListeners();
    replicaIds.forEach(id -> run.getBroker(id).destroy());
    run.runFor(Duration.ofSeconds(3));
    replicaIds.forEach(id -> run.declareLost(id, /* acceptDataLoss= */ true));
    run.runFor(Duration.ofSeconds(10));
  }

  private List<Integer> listSurvivorIds() {
    return IntStream.range(0, BROKER_COUNT).boxed().filter(id -> !replicaIds.contains(id)).toList();
  }
}
