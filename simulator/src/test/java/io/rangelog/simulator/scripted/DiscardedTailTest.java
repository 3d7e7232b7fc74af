package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.loss.ReportedLosses;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A recovery discards a block that only the leader holds, a cursor passes its position, and a
 * restore or a loss then erases that recovery. Each record's value is its sequence.
 */
@Execution(ExecutionMode.CONCURRENT)
class DiscardedTailTest {
  private static final String TOPIC = "topic";
  private static final int BROKER_COUNT = 3;

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(BROKER_COUNT).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private final FrameRules frameRules = new FrameRules(network);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
  private final BrokerHost leader;
  private final List<BrokerHost> followers;
  private final Map<Integer, Instant> appendTimesBySequence = new LinkedHashMap<>();
  private final List<DataLostException> lossErrors = new ArrayList<>();
  private int clientCount;

  private record Read(List<Integer> sequences, Cursor cursor) {}

  DiscardedTailTest() {
    cluster.disableObservation();
    IntStream.range(0, BROKER_COUNT).forEach(_ -> cluster.addBroker());
    runFor(Duration.ofSeconds(2));
    await(createClient().getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    FrameRules.Rule appends = frameRules.record(Frames.hasType(FrameType.STREAM_APPEND));
    sendRecord(0);
    runFor(Duration.ofSeconds(1));
    Frame append = appends.getMatches().getLast();
    leader =
        cluster.getBrokers().stream()
            .filter(broker -> Frames.isFrom(broker.getBrokerId()).test(append))
            .findFirst()
            .orElseThrow();
    followers = cluster.getBrokers().stream().filter(broker -> !broker.equals(leader)).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreOfStoppedBrokersDiscardsTheTailToo(boolean replacesMachines) {
    FrameRules.Rule appends = appendOnlyOnLeader(1);
    stopBrokers(cluster.getBrokers());
    appends.release();
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = takeBackups();
    Cursor cursor = readPastDiscardedTail();

    restoreBackups(backups, replacesMachines);

    assertThat(sendRecord(1)).isEqualTo(SendResult.APPENDED);
    assertThat(readTopic(StartPosition.after(cursor)).sequences()).containsExactly(1);
    assertThat(readTopic(StartPosition.earliest()).sequences()).containsExactly(0, 1);
  }

  @Test
  void restoreKeepsAnAcknowledgedRecordThatOneStoppedBrokerLacks() {
    FrameRules.Rule appends = holdAppends(followers.getFirst());
    sendRecord(1);
    stopBrokers(cluster.getBrokers());
    appends.release();
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = takeBackups();
    startBrokers(cluster.getBrokers());

    restoreBackups(backups, /* replacesMachines= */ false);

    assertThat(readTopic(StartPosition.earliest()).sequences()).containsExactly(0, 1);
  }

  @Test
  void backupWithoutItsLastWritesDoesNotShortenTheStream() {
    SimulatedDisk.Snapshot truncated = followers.getLast().getDisk().takeSnapshot();
    FrameRules.Rule appends = holdAppends(followers.getFirst());
    sendRecord(1);
    stopBrokers(cluster.getBrokers());
    appends.release();
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = takeBackups();
    backups.put(followers.getLast(), truncated);
    // A reboot erases the sync counter that would reveal the truncation.
    cluster.getBrokers().forEach(BrokerHost::losePower);
    startBrokers(cluster.getBrokers());

    restoreBackups(backups, /* replacesMachines= */ false);

    assertThat(readTopic(StartPosition.earliest()).sequences()).containsExactly(0, 1);
  }

  @Test
  void reportedLossCoversAReturnedTailAfterARestoreOfKilledBrokers() {
    FrameRules.Rule appends = appendOnlyOnLeader(1);
    cluster.getBrokers().forEach(BrokerHost::crash);
    appends.release();
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = takeBackups();
    Cursor cursor = readPastDiscardedTail();

    restoreBackups(backups, /* replacesMachines= */ false);
    assertReturnedTailIsReported(cursor);
  }

  @Test
  void reportedLossCoversAReturnedTailAfterALossOfBothFollowers() {
    FrameRules.Rule appends = appendOnlyOnLeader(1);
    cluster.getBrokers().forEach(BrokerHost::crash);
    appends.release();
    Cursor cursor = readPastDiscardedTail();

    acceptLossOfFollowers();
    assertReturnedTailIsReported(cursor);
  }

  @Test
  void reportedLossCoversAReturnedTailThatAHandoffHadSealed() {
    FrameRules.Rule appends = appendOnlyOnLeader(1);
    ClientHost operator = createClientHost();
    var _ =
        operator
            .getSession()
            .client()
            .getAdmin()
            .forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 1);
    runFor(Duration.ofMillis(200));
    operator.getProcess().crash();
    cluster.getBrokers().forEach(BrokerHost::crash);
    appends.release();
    Cursor cursor = readPastDiscardedTail();

    acceptLossOfFollowers();

    assertReturnedTailIsReported(cursor);
  }

  @Test
  void reportedLossCoversADroppedRecordThatTheConsumerHasRead() {
    stopBrokers(cluster.getBrokers());
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = takeBackups();
    startBrokers(cluster.getBrokers());
    sendRecord(1);
    sendRecord(2);
    Cursor cursor = readTopic(StartPosition.earliest()).cursor();

    restoreBackups(backups, /* replacesMachines= */ false);

    readTopic(StartPosition.after(cursor));
    assertThat(ReportedLosses.parseStart(lossErrors.getFirst()))
        .isAfterOrEqualTo(appendTimesBySequence.get(0))
        .isBefore(appendTimesBySequence.get(1));
  }

  @Test
  void reportedLossCoversALostRecordBelowTheEndOfTheDiscardedTail() {
    Instant lostTime = storeRecordBelowDiscardedTail();

    acceptLossOfFollowers();

    assertThat(readTopic(StartPosition.earliest()).sequences()).containsExactly(0, 1);
    assertThat(appendTimesBySequence.get(1)).isAfter(lostTime);
    assertThat(lossErrors).hasSize(1);
    assertThat(ReportedLosses.parseStart(lossErrors.getFirst())).isBefore(lostTime);
    assertThat(await(createClient().getAdmin().describeTopicAsync(TOPIC, false)).getLostRunsList())
        .singleElement()
        .matches(TopicState.Run::hasLossStartPosition)
        .matches(run -> Instant.ofEpochSecond(0, run.getLossStartPosition()).isBefore(lostTime));
  }

  @Test
  void lossOfASecondRebuildCoversALostRecordBelowTheEndOfTheDiscardedTail() {
    // The checkpoint creates the files of the state logs.
    runFor(DiskFiles.CHECKPOINT_DELAY);
    Instant lostTime = storeRecordBelowDiscardedTail();
    String logName = DiskFiles.findFile(leader, "state-raft-shard-0-.*");
    long logSizeBytes = leader.getDisk().getFileSizeBytes(logName);
    acceptLossOfFollowers();
    runFor(DiskFiles.CHECKPOINT_DELAY);

    leader.crash();
    // The damage starts at the log entries of the first rebuild.
    leader.getDisk().flipBurst(logName, logSizeBytes * Byte.SIZE);
    startBrokers(List.of(leader));
    await(createClient().getAdmin().declareBrokerLostAsync(leader.getBrokerId(), true));
    readTopic(StartPosition.earliest());

    assertThat(ReportedLosses.parseStart(lossErrors.getFirst())).isBefore(lostTime);
  }

  /** No disk can tell whether the forgotten recovery kept the tail, which the cursor has passed. */
  private void assertReturnedTailIsReported(Cursor cursor) {
    assertThat(sendRecord(1)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readTopic(StartPosition.after(cursor)).sequences()).isEmpty();
    Instant lossStart = ReportedLosses.parseStart(lossErrors.getFirst());
    assertThat(readTopic(StartPosition.earliest()).sequences()).containsExactly(0, 1);
    assertThat(lossStart).isBefore(appendTimesBySequence.get(1));
  }

  /** Stores a record only on the followers, and returns its append time. */
  private Instant storeRecordBelowDiscardedTail() {
    FrameRules.Rule appends = appendOnlyOnLeader(1);
    cluster.getBrokers().forEach(BrokerHost::crash);
    // The step puts the successor's record below the end of the tail.
    followers.forEach(broker -> broker.stepClock(-Duration.ofMinutes(1).toNanos()));
    appends.release();
    readPastDiscardedTail();
    return appendTimesBySequence.get(2);
  }

  private void acceptLossOfFollowers() {
    followers.forEach(BrokerHost::destroy);
    startBrokers(List.of(leader));
    for (BrokerHost follower : followers) {
      await(createClient().getAdmin().declareBrokerLostAsync(follower.getBrokerId(), true));
    }
  }

  /** Sends a record from a client that then ends. Returns the rule that holds its block. */
  private FrameRules.Rule appendOnlyOnLeader(int sequence) {
    FrameRules.Rule appends = frameRules.hold(Frames.hasType(FrameType.STREAM_APPEND));
    ClientHost host = createClientHost();
    var _ = startSend(host.getSession().client(), sequence);
    runFor(Duration.ofMillis(50));
    host.getProcess().crash();
    return appends;
  }

  private FrameRules.Rule holdAppends(BrokerHost follower) {
    return frameRules.hold(
        Frames.hasType(FrameType.STREAM_APPEND).and(Frames.isTo(follower.getBrokerId())));
  }

  /** Starts only the followers, and returns a cursor from after their recovery of the stream. */
  private Cursor readPastDiscardedTail() {
    startBrokers(followers);
    sendRecord(2);
    Read read = readTopic(StartPosition.earliest());
    assertThat(read.sequences()).containsExactly(0, 2);
    return read.cursor();
  }

  /** Stops as SIGTERM does if the drain times out. */
  private void stopBrokers(List<BrokerHost> brokers) {
    for (BrokerHost broker : brokers) {
      Objects.requireNonNull(broker.getRunningBroker()).storage().recordStop(broker::crash);
    }
    runFor(Duration.ofMillis(100));
    assertThat(brokers).allMatch(broker -> broker.getProcess() == null);
  }

  private void startBrokers(List<BrokerHost> brokers) {
    brokers.forEach(BrokerHost::start);
    runFor(Duration.ofSeconds(5));
  }

  private Map<BrokerHost, SimulatedDisk.Snapshot> takeBackups() {
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = new LinkedHashMap<>();
    cluster.getBrokers().forEach(broker -> backups.put(broker, broker.getDisk().takeSnapshot()));
    return backups;
  }

  private void restoreBackups(
      Map<BrokerHost, SimulatedDisk.Snapshot> backups, boolean replacesMachines) {
    if (leader.getProcess() == null) {
      startBrokers(List.of(leader));
    }
    backups.forEach(BrokerHost::restoreDisk);
    if (replacesMachines) {
      cluster.getBrokers().forEach(broker -> broker.getDisk().moveToNewMachine());
    }
    startBrokers(cluster.getBrokers());
    await(createClient().getAdmin().restoreClusterAsync());
  }

  private SendResult sendRecord(int sequence) {
    return await(startSend(createClient(), sequence));
  }

  private CompletableFuture<SendResult> startSend(RangelogClient client, int sequence) {
    return await(client.createProducerAsync(TOPIC, "producer"))
        .trySend(sequence, new byte[1], Integer.toString(sequence).getBytes(UTF_8));
  }

  /** Reads to the end, and continues after each {@code DATA_LOST}. */
  private Read readTopic(StartPosition start) {
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    RangelogClient client = createClient();
    Consumer consumer = await(client.createConsumerAsync(TOPIC, start, options));
    List<Integer> sequences = new ArrayList<>();
    for (int pollCount = 0; pollCount < 100 && !consumer.isAtEnd(); pollCount++) {
      runFor(Duration.ofMillis(100));
      try {
        for (ConsumerRecord record : consumer.pollNow()) {
          sequences.add(Integer.valueOf(new String(record.getValue(), UTF_8)));
          appendTimesBySequence.put(sequences.getLast(), record.getAppendTime());
        }
      } catch (DataLostException e) {
        lossErrors.add(e);
        StartPosition resumed = StartPosition.after(e.getResumeCursor());
        consumer = await(client.createConsumerAsync(TOPIC, resumed, options));
      }
    }
    assertThat(consumer.isAtEnd()).as("the consumer is at its end after %s", sequences).isTrue();
    return new Read(sequences, consumer.getCursor());
  }

  private RangelogClient createClient() {
    return createClientHost().getSession().client();
  }

  private ClientHost createClientHost() {
    ClientConfig.Builder config = ClientConfig.createBuilder(scenario.getSeedAddresses());
    return new ClientHost(scheduler, network, "client" + clientCount++, config);
  }

  private void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  private <T> T await(CompletableFuture<T> future) {
    scheduler.runUntil(future::isDone, Duration.ofSeconds(30).toNanos());
    return future.resultNow();
  }
}
