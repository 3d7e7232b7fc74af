package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.history.SentRecord.Outcome.APPENDED;
import static io.rangelog.simulator.history.SentRecord.Outcome.STALE_SEQUENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A broker that must refuse the retries of old records still stores new records. */
@Execution(ExecutionMode.CONCURRENT)
class NewRecordRefusalTest {
  private static final int BROKER_COUNT = 3;
  private static final int MAX_PRODUCER_COUNT = 60;
  private static final Duration RETENTION = Duration.ofSeconds(10);

  /** The first record of a retry is sent alone, to probe the route. */
  private static final int RECORD_COUNT = 3;

  private ScriptedRun run;

  @SeededTest
  void sendsFromAnOutageAreStoredAfterTheRetriesOfPossiblyExpiredRecordsAreRefused(long seed) {
    run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).setRetention(RETENTION).start();
    ClientHost host = createClient();
    WorkloadSender sender = createSender(host);
    sendAndWait(sender);
    List<Integer> replicaIds = run.getReplicaIds(Keys.LOWER);
    run.getBroker(replicaIds.getLast()).crash();
    List<SentRecord> oldRecords = storeRecordsAndPause(host, sender);
    destroyAllButLast(replicaIds);
    host.getProcess().resume();
    run.runFor(RETENTION.multipliedBy(2));
    List<SentRecord> newRecords = sendRecords(sender);

    acceptLossOfAllButLast(replicaIds);

    assertOutcomes(sender, oldRecords, newRecords);
  }

  @Test
  void newSendsAreStoredAfterTheRetriesOfARemovedProducerAreRefused() {
    run = new RunBuilder(1).setMaxProducerCount(MAX_PRODUCER_COUNT).start();
    ClientHost host = createClient();
    WorkloadSender sender = createSender(host);
    sendAndWait(sender);
    List<SentRecord> oldRecords = storeRecordsAndPause(host, sender);
    expireIdleProducers();
    int leaderId = run.getReplicaIds(Keys.LOWER).getFirst();
    run.getBroker(leaderId).crash();
    run.runFor(Duration.ofSeconds(5));

    List<SentRecord> newRecords = sendRecords(sender);
    host.getProcess().resume();

    assertOutcomes(sender, oldRecords, newRecords);
  }

  @SeededTest
  void recordsThatABrokerWithoutALeaderHasDroppedAreStoredAfterARebuild(long seed) {
    run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).start();
    setRetentionBytes(1L << 40);
    WorkloadSender sender = createSender(createClient());
    sendAndWait(sender);
    run.runFor(Duration.ofSeconds(2));
    List<Integer> replicaIds = run.getReplicaIds(Keys.LOWER).reversed();
    run.getBroker(replicaIds.getLast()).crash();
    destroyAllButLast(replicaIds);
    run.runFor(Duration.ofSeconds(5));
    FrameRules.Rule rejections =
        run.getFrameRules().record(Frames.hasType(FrameType.PRODUCE_REJECTION));
    List<SentRecord> records = sendRecords(sender);
    run.waitUntil("a rejection by the restarted leader", rejections::hasMatched);
    run.runFor(Duration.ofSeconds(5));

    acceptLossOfAllButLast(replicaIds);

    assertThat(listOutcomes(records)).containsOnly(APPENDED);
  }

  @Test
  void rejectedRecordThatAStalledLeaderHasAppendedIsNotStoredAgain() {
    run = new RunBuilder(1).setMaxProducerCount(MAX_PRODUCER_COUNT).start();
    ClientHost host = createClient();
    WorkloadSender sender = createSender(host);
    sendAndWait(sender);
    FrameRules rules = run.getFrameRules();
    FrameRules.Rule commits = rules.hold(Frames.hasType(FrameType.STREAM_ACKNOWLEDGEMENT));
    FrameRules.Rule rejections = rules.record(Frames.hasType(FrameType.PRODUCE_REJECTION));
    SentRecord record = createRecord();
    sender.sendRecord(record);
    run.waitUntil("the rejection by the stalled leader", rejections::hasMatched);
    host.getProcess().pause();
    commits.release();
    expireIdleProducers();

    host.getProcess().resume();
    run.waitUntil("the answer to the retry", () -> sender.getPendingCount() == 0);

    assertThat(listOutcomes(List.of(record))).containsOnly(STALE_SEQUENCE);
    assertThat(run.getModel().getOccurrences(record)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/size-limit-refuses-named-producers.md",
      withExceptions = AssertionError.class)
  void namedProducerContinuesAfterARebuildIfTheSizeLimitHasDeletedNothing() {
    assertThat(retryLostRecordAfterRebuild(/* retentionBytes= */ 1L << 40)).isEqualTo(APPENDED);
  }

  @Test
  void namedProducerContinuesAfterARebuildWithoutASizeLimit() {
    assertThat(retryLostRecordAfterRebuild(/* retentionBytes= */ 0)).isEqualTo(APPENDED);
  }

  private SentRecord.Outcome retryLostRecordAfterRebuild(long retentionBytes) {
    run = new RunBuilder(1).setBrokerCount(BROKER_COUNT).start();
    setRetentionBytes(retentionBytes);
    TestProducer producer = run.startProducer("outbox");
    producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(2));
    List<Integer> replicaIds = run.getReplicaIds(Keys.LOWER);
    run.getBroker(replicaIds.getLast()).crash();
    SentRecord lostRecord = producer.sendAndWait(Keys.LOWER);
    destroyAllButLast(replicaIds);
    run.runFor(Duration.ofSeconds(5));
    acceptLossOfAllButLast(replicaIds);
    return producer.resendAndWait(lostRecord);
  }

  private void setRetentionBytes(long retentionBytes) {
    TopicSettings settings = TopicSettings.newBuilder().setRetentionBytes(retentionBytes).build();
    run.await(run.getAdmin().alterTopicAsync(run.getTopic().name(), settings));
  }

  /** Fills the producer table for longer than the shortest timeout of automatic IDs. */
  private void expireIdleProducers() {
    ClientHost host = createClient();
    for (int index = 0; index < MAX_PRODUCER_COUNT; index++) {
      sendAndWait(createSender(host));
      run.runFor(Duration.ofSeconds(3));
    }
  }

  /** Returns stored records whose acknowledgements {@code host} never receives. */
  private List<SentRecord> storeRecordsAndPause(ClientHost host, WorkloadSender sender) {
    FrameRules.Rule acknowledgement =
        run.getFrameRules().holdFirst(Frames.hasType(FrameType.PRODUCE_ACKNOWLEDGEMENT));
    List<SentRecord> records = sendRecords(sender);
    run.waitUntil("the held acknowledgement", acknowledgement::hasMatched);
    host.getProcess().pause();
    assertThat(records).allMatch(record -> run.getModel().getOccurrences(record).size() == 1);
    return records;
  }

  /** The last of {@code brokerIds} has crashed before, and is restarted. */
  private void destroyAllButLast(List<Integer> brokerIds) {
    run.getModel().removeListeners();
    brokerIds.subList(0, BROKER_COUNT - 1).forEach(id -> run.getBroker(id).destroy());
    run.getBroker(brokerIds.getLast()).start();
  }

  private void acceptLossOfAllButLast(List<Integer> brokerIds) {
    brokerIds
        .subList(0, BROKER_COUNT - 1)
        .forEach(id -> run.declareLost(id, /* acceptDataLoss= */ true));
    run.runFor(Duration.ofSeconds(10));
  }

  private void assertOutcomes(
      WorkloadSender sender, List<SentRecord> oldRecords, List<SentRecord> newRecords) {
    run.waitUntil("the answers to all sends", () -> sender.getPendingCount() == 0);
    assertThat(listOutcomes(oldRecords)).containsOnly(STALE_SEQUENCE);
    assertThat(listOutcomes(newRecords)).containsOnly(APPENDED);
  }

  private static List<SentRecord.Outcome> listOutcomes(List<SentRecord> records) {
    return records.stream().map(record -> record.getSends().getLast().outcome()).toList();
  }

  private ClientHost createClient() {
    return run.createClient(config -> config.setSendTimeout(Duration.ofHours(1)));
  }

  private WorkloadSender createSender(ClientHost host) {
    return WorkloadSender.createAutomatic(
        host.getSession(),
        run.await(host.getSession().client().createProducerAsync(run.getTopic().name())));
  }

  private List<SentRecord> sendRecords(WorkloadSender sender) {
    List<SentRecord> records = Stream.generate(this::createRecord).limit(RECORD_COUNT).toList();
    records.forEach(sender::sendRecord);
    return records;
  }

  private void sendAndWait(WorkloadSender sender) {
    SentRecord record = createRecord();
    sender.sendRecord(record);
    run.waitUntil("the acknowledgement of " + record, record::isAcknowledged);
  }

  private SentRecord createRecord() {
    return run.getModel().getHistory().createRecord(run.getTopic(), "producer", Keys.LOWER, 16);
  }
}
