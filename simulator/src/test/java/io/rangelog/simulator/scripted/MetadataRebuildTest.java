package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * The shard loses committed log entries, and rebuilds its topic from the copies of the streams. The
 * cluster runs without the model, which forbids such a loss.
 */
@Execution(ExecutionMode.CONCURRENT)
class MetadataRebuildTest {
  private static final String TOPIC_NAME = "topic";
  private static final int BROKER_COUNT = 11;
  private static final TopicSettings SETTINGS =
      TopicSettings.newBuilder().setAutoscale(false).build();

  /** Stands for consecutive {@link DataLostException}s among the sequences that were read. */
  private static final int DATA_LOST = -1;

  private Scheduler scheduler;
  private SimulatedNetwork network;
  private SimulationScenario scenario;
  private SimulatedCluster cluster;
  private RangelogClient client;
  private Admin admin;
  private SequencedProducer producer;
  private int clientCount;
  private List<Integer> memberIds;

  // Two replica sets without a member of the shard.
  private List<Integer> firstIds;
  private List<Integer> secondIds;

  @SeededTest
  void shardWithoutASurvivingMemberServesEverySurvivingRecord(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    sendRecord(1, Keys.UPPER);
    handOff(Keys.UPPER, secondIds);
    sendRecord(2, Keys.UPPER);

    destroyBrokers(memberIds, secondIds.subList(1, 3));

    assertThat(readSequences(Keys.UPPER)).endsWith(0, DATA_LOST, 2, DATA_LOST);
    assertThat(Stream.of(0, 1, 2).map(sequence -> sendRecord(sequence, Keys.UPPER)))
        .containsExactly(SendResult.DUPLICATE, SendResult.APPENDED, SendResult.DUPLICATE);
    assertThat(readSequences(Keys.UPPER)).endsWith(0, DATA_LOST, 2, DATA_LOST, 1);
  }

  @SeededTest
  void outdatedMetadataLearnsTheHandoffsOfAStreamThatItHoldsOpen(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    crashBroker(memberIds.getLast());
    awaitResult(admin.forceOperationsAsync(TOPIC_NAME, ForceOperations.Kind.SPLIT, 1));
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    sendRecord(1, Keys.UPPER);
    sendRecord(2, Keys.LOWER);
    handOff(Keys.UPPER, secondIds);
    sendRecord(3, Keys.UPPER);
    sendRecord(4, Keys.LOWER);

    destroyBrokers(memberIds.subList(0, 4), List.of());

    assertThat(readSequences(Keys.UPPER)).endsWith(0, DATA_LOST, 3, DATA_LOST);
    assertThat(readSequences(Keys.LOWER)).endsWith(2, 4, DATA_LOST);
  }

  @SeededTest
  void openCopyOnADamagedDiskIsRebuiltFromItsBlocks(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    BrokerHost holder = cluster.getBroker(firstIds.getFirst());
    memberIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    holder.crash();
    // Damage to a state log marks each copy of the disk as damaged.
    String fileName = DiskFiles.findFile(holder, "state-producer.*");
    holder
        .getDisk()
        .flipBurst(fileName, holder.getDisk().getFileSizeBytes(fileName) / 2 * Byte.SIZE);

    destroyBrokers(memberIds, firstIds.subList(1, 3));

    assertThat(readSequences(Keys.UPPER)).endsWith(0, DATA_LOST);
  }

  @SeededTest
  void deletedTopicIsNotRebuiltFromACopyThatMissedTheDeletion(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    crashBroker(firstIds.getLast());
    awaitResult(admin.deleteTopicAsync(TOPIC_NAME));

    destroyBrokers(memberIds, List.of());

    assertThat(awaitResult(admin.listTopicsAsync())).isEmpty();
  }

  @SeededTest
  void brokerWithoutACopyRemembersTheDeletionOfATopic(long seed) {
    startCluster(seed);
    // Otherwise these could hold the topic's first stream.
    secondIds.forEach(this::crashBroker);
    runForSeconds(10);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    secondIds.forEach(brokerId -> cluster.getBroker(brokerId).start());
    runForSeconds(5);
    crashBroker(firstIds.getLast());
    awaitResult(admin.deleteTopicAsync(TOPIC_NAME));

    destroyBrokers(memberIds, firstIds.subList(0, 2));

    assertThat(awaitResult(admin.listTopicsAsync())).isEmpty();
  }

  @Test
  void deletedTopicReturnsWithAReportedLossIfEveryTombstoneIsDestroyed() {
    startCluster(1);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    // These may hold the topic's first stream, and would be told of the deletion.
    secondIds.forEach(this::crashBroker);
    crashBroker(firstIds.getLast());
    awaitResult(admin.deleteTopicAsync(TOPIC_NAME));

    destroyBrokers(memberIds, firstIds.subList(0, 2));

    assertThat(readSequences(Keys.UPPER)).contains(0).endsWith(DATA_LOST);
  }

  @SeededTest
  void outdatedMetadataGivesTheNameToTheLaterTopic(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    crashBroker(memberIds.getLast());
    crashBroker(firstIds.getLast());
    awaitResult(admin.deleteTopicAsync(TOPIC_NAME));
    createTopic(secondIds);
    sendRecord(1, Keys.UPPER);

    destroyBrokers(memberIds.subList(0, 4), firstIds.subList(0, 2));

    assertThat(readSequences(Keys.UPPER)).endsWith(1, DATA_LOST).doesNotContain(0);
  }

  @SeededTest
  void expiredStreamIsNotRebuiltFromACopyThatMissedTheDeletion(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    handOff(Keys.UPPER, secondIds);
    runForSeconds(2);
    crashBroker(firstIds.getLast());
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(2_000));
    runForSeconds(8);
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(3_600_000));
    sendRecord(1, Keys.UPPER);
    assertThat(readSequences(Keys.UPPER)).containsExactly(1);

    destroyBrokers(memberIds, List.of());

    assertThat(readSequences(Keys.UPPER)).endsWith(1, DATA_LOST).doesNotContain(0);
  }

  @SeededTest
  void retryOfAnExpiredRecordIsRefusedAndThatOfANewRecordIsStored(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendAndExpireRecord();

    destroyBrokers(memberIds, firstIds.subList(1, 3));

    assertRefused(0);
    assertThat(sendRecord(1, Keys.UPPER)).isEqualTo(SendResult.APPENDED);
  }

  @SeededTest
  void leaderWithoutTheStateOfExpiredRecordsCopiesIt(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    awaitResult(admin.forceOperationsAsync(TOPIC_NAME, ForceOperations.Kind.SPLIT, 1));
    sendAndExpireRecord();
    // The lower keys keep the table on these brokers, and the upper keys lose all their copies.
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    runForSeconds(10);

    destroyBrokers(memberIds, List.of());

    assertRefused(0);
  }

  @SeededTest
  void retryOfARecordThatAnEarlierRetentionDeletedIsRefused(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendAndExpireRecord();
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(3_600_000));

    destroyBrokers(memberIds, List.of());

    assertRefused(0);
    assertThat(sendRecord(1, Keys.UPPER)).isEqualTo(SendResult.APPENDED);
  }

  @SeededTest
  void retryOfARecordThatTheSizeLimitDeletedIsRefused(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    alterTopic(TopicSettings.newBuilder().setRetentionBytes(1));
    sendRecord(0, Keys.UPPER);
    runForSeconds(5);
    sendRecord(1, Keys.UPPER);
    runForSeconds(10);
    assertThat(readSequences(Keys.UPPER)).containsExactly(1);

    destroyBrokers(memberIds, List.of());

    assertRefused(0);
    assertThat(sendRecord(2, Keys.UPPER)).isEqualTo(SendResult.APPENDED);
  }

  @SeededTest
  void retryIsRefusedIfItsRecordMayHaveExpiredWithAllItsProducerState(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(4_000));
    runForSeconds(1);
    crashBroker(firstIds.getLast());
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    sendAndExpireRecord();

    destroyBrokers(
        memberIds, Stream.concat(firstIds.stream().limit(2), secondIds.stream()).toList());

    assertRefused(0);
  }

  @Test
  void retryFollowsAReportedLossIfItsRecordExpiredWhileTheOnlySurvivorWasCutOff() {
    startCluster(1);
    createTopic(firstIds);
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(4_000));
    runForSeconds(1);
    new FrameRules(network)
        .hold(
            Frames.isTo(firstIds.getLast())
                .and(
                    frame ->
                        IntStream.range(0, BROKER_COUNT)
                            .filter(id -> id != firstIds.getLast())
                            .anyMatch(id -> Frames.isFrom(id).test(frame))));
    runForSeconds(2);
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    sendAndExpireRecord();
    List<Integer> otherIds = Stream.concat(firstIds.stream().limit(2), secondIds.stream()).toList();
    Stream.concat(memberIds.stream(), otherIds.stream())
        .forEach(brokerId -> cluster.getBroker(brokerId).losePower());

    destroyBrokers(memberIds, otherIds);

    assertThat(sendRecord(0, Keys.UPPER)).isEqualTo(SendResult.APPENDED);
    assertThat(readSequences(Keys.UPPER)).containsExactly(DATA_LOST, 0);
  }

  @SeededTest
  void onlyCopyOnARestartedBrokerIsKeptIfItsStreamWasHandedOff(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    BrokerHost holder = cluster.getBroker(firstIds.getLast());
    runForSeconds(1);
    SimulatedDisk.Snapshot backup = holder.getDisk().takeSnapshot();
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    sendRecord(1, Keys.UPPER);
    handOff(Keys.UPPER, secondIds);
    sendRecord(2, Keys.UPPER);
    holder.crash();
    holder.restoreDisk(backup);
    holder.crash();

    destroyBrokers(memberIds, firstIds.subList(0, 2));

    assertThat(readSequences(Keys.UPPER)).endsWith(0, DATA_LOST, 2, DATA_LOST);
    assertThat(sendRecord(0, Keys.UPPER)).isEqualTo(SendResult.DUPLICATE);
  }

  @SeededTest
  void erasedGroupIsNotCreatedAgainAboveItsCursorWithoutAReset(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    GroupOptions latest = GroupOptions.createDefault().withStart(StartPosition.latest());
    awaitResult(awaitResult(client.joinGroupAsync(TOPIC_NAME, "group", latest)).closeAsync());
    sendRecord(0, Keys.UPPER);
    destroyBrokers(memberIds, List.of());

    assertThatThrownBy(() -> awaitResult(client.joinGroupAsync(TOPIC_NAME, "group", latest)))
        .hasMessageContaining("rangelog group reset topic group --to");

    awaitResult(client.joinGroupAsync(TOPIC_NAME, "earliest", GroupOptions.createDefault()));
    awaitResult(client.joinGroupAsync(TOPIC_NAME, "earliest", latest));
    awaitResult(
        client.getGroupAdmin().resetGroupAsync(TOPIC_NAME, "group", StartPosition.latest()));
    sendRecord(1, Keys.UPPER);
    GroupConsumer worker = awaitResult(client.joinGroupAsync(TOPIC_NAME, "group", latest));
    List<String> values = new ArrayList<>();
    for (int pollCount = 0; pollCount < 5; pollCount++) {
      runForSeconds(1);
      worker.pollNow().forEach(record -> values.add(new String(record.getValue(), UTF_8)));
    }
    assertThat(values).containsExactly("1");
  }

  @Test
  void groupIsGoneAfterTheLossOfItsShard() {
    startCluster(1);
    createTopic(firstIds);
    GroupOptions options = GroupOptions.createDefault();
    awaitResult(awaitResult(client.joinGroupAsync(TOPIC_NAME, "group", options)).closeAsync());

    destroyBrokers(memberIds, List.of());

    assertThat(awaitResult(client.getGroupAdmin().listGroupsAsync(TOPIC_NAME))).isEmpty();
  }

  @Test
  void onlyOpenCopyWithADamagedMarkerIsReportedLost() {
    startCluster(1);
    createTopic(firstIds);
    IntStream.range(0, 20).forEach(sequence -> sendRecord(sequence, Keys.UPPER));
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    BrokerHost holder = cluster.getBroker(firstIds.getFirst());
    memberIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    firstIds.forEach(brokerId -> cluster.getBroker(brokerId).crash());
    SimulatedDisk disk = holder.getDisk();
    // After damage to a state log, the markers are read from the blocks.
    String logName = DiskFiles.findFile(holder, "state-producer.*");
    disk.flipBurst(logName, disk.getFileSizeBytes(logName) / 2 * Byte.SIZE);
    // The first block holds the open marker and no record.
    disk.flipBurst(findLargestDataFile(disk), 20 * Byte.SIZE);

    destroyBrokers(memberIds, firstIds.subList(1, 3));

    assertThat(readSequences(Keys.UPPER)).containsExactly(DATA_LOST);
  }

  @SeededTest
  void recordsBehindDamageThatTheCopyingFindsSurviveASecondAcceptance(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    runForSeconds(1);
    BrokerHost lagging = cluster.getBroker(firstIds.get(1));
    SimulatedDisk.Snapshot backup = lagging.getDisk().takeSnapshot();
    IntStream.range(1, 20).forEach(sequence -> sendRecord(sequence, Keys.UPPER));
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    memberIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    firstIds.forEach(brokerId -> cluster.getBroker(brokerId).crash());
    lagging.restoreDisk(backup);
    SimulatedDisk disk = cluster.getBroker(firstIds.getFirst()).getDisk();
    String fileName = findLargestDataFile(disk);
    disk.flipBurst(fileName, disk.getFileSizeBytes(fileName) / 2 * Byte.SIZE);

    destroyBrokers(memberIds, firstIds.subList(2, 3));

    awaitResult(admin.declareBrokerLostAsync(firstIds.getFirst(), true));

    assertThat(readSequences(Keys.UPPER))
        .startsWith(0, 1)
        .containsSubsequence(DATA_LOST, 18, 19, DATA_LOST);
    assertThat(sendRecord(19, Keys.UPPER)).isEqualTo(SendResult.DUPLICATE);
  }

  @SeededTest
  void topicWithManyLostRunsKeepsItsLaterRecords(long seed) {
    startCluster(seed);

    // One broker per rack, so that no repair copies their streams elsewhere.
    Set<String> racks = new HashSet<>();
    List<Integer> lostIds = new ArrayList<>();
    List<Integer> survivorIds = new ArrayList<>();
    Stream.concat(firstIds.stream(), secondIds.stream())
        .forEach(id -> (racks.add(scenario.getRack(id)) ? lostIds : survivorIds).add(id));
    createTopic(survivorIds);
    sendRecord(0, Keys.UPPER);
    int lostRunCount = 70;
    for (int sequence = 1; sequence <= lostRunCount; sequence++) {
      Collections.rotate(lostIds, 1);
      handOff(Keys.UPPER, lostIds);
      sendRecord(sequence, Keys.UPPER);
    }
    handOff(Keys.UPPER, survivorIds);
    destroyBrokers(lostIds, List.of());
    // Meanwhile, the keys may have moved to brokers that are all destroyed below.
    handOff(Keys.UPPER, survivorIds);
    sendRecord(100, Keys.UPPER);
    awaitResult(admin.forceOperationsAsync(TOPIC_NAME, ForceOperations.Kind.SPLIT, 1));
    handOff(Keys.UPPER, survivorIds.reversed());
    sendRecord(101, Keys.UPPER);
    sendRecord(102, Keys.LOWER);
    memberIds = awaitResult(admin.getClusterStatusAsync()).getShards(0).getMemberBrokerIdsList();
    if (seed % 2 == 0) {
      // Only closed streams survive.
      handOff(Keys.UPPER, memberIds.subList(0, 3));
      handOff(Keys.LOWER, memberIds.subList(0, 3));
    }

    destroyBrokers(memberIds, List.of());

    assertThat(readSequences(Keys.UPPER)).endsWith(0, DATA_LOST, 100, 101, DATA_LOST);
    assertThat(readSequences(Keys.LOWER)).endsWith(102, DATA_LOST);
    assertThat(Stream.of(0, 100, 101).map(sequence -> sendRecord(sequence, Keys.UPPER)))
        .containsOnly(SendResult.DUPLICATE);
    assertThat(sendRecord(102, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(sendRecord(lostRunCount, Keys.UPPER)).isEqualTo(SendResult.APPENDED);
  }

  @Test
  void rebuildWaitsForEveryBrokerThatIsNotDeclaredLost() {
    startCluster(1);
    // Otherwise this broker could hold the topic's first stream.
    crashBroker(secondIds.getFirst());
    runForSeconds(10);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    memberIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    runForSeconds(5);

    for (int brokerId : memberIds) {
      awaitResult(admin.declareBrokerLostAsync(brokerId, true).exceptionally(_ -> null));
    }
    CompletableFuture<List<String>> topics = admin.listTopicsAsync();
    runForSeconds(20);

    assertThat(topics).isNotCompleted();
    cluster.getBroker(secondIds.getFirst()).start();
    assertThat(awaitResult(admin.listTopicsAsync())).containsExactly(TOPIC_NAME);
  }

  @SeededTest
  void followersKnowTheLatestSettings(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    alterTopic(TopicSettings.newBuilder().setRetentionBytes(1L << 40));
    runForSeconds(1);

    destroyBrokers(memberIds, firstIds.subList(0, 1));

    assertThat(awaitResult(admin.describeTopicAsync(TOPIC_NAME, false)).getSettings())
        .extracting(TopicSettings::getRetentionBytes, TopicSettings::getAutoscale)
        .containsExactly(1L << 40, false);
  }

  @SeededTest
  void closedCopyOnABrokerThatWasDownLearnsARaisedRetention(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(60_000));
    sendRecord(0, Keys.UPPER);
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    runForSeconds(3);
    crashBroker(firstIds.getFirst());
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(3_600_000));
    runForSeconds(2);
    cluster.getBroker(firstIds.getFirst()).start();
    runForSeconds(5);

    destroyBrokers(
        memberIds, Stream.concat(firstIds.stream().skip(1), secondIds.stream()).toList());
    runForSeconds(70);

    assertThat(readSequences(Keys.UPPER)).contains(0);
  }

  @Test
  void retentionThatWasRaisedWhileTheSurvivorWasDownDeletesNothing() {
    startCluster(1);
    createTopic(firstIds);
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(60_000));
    sendRecord(0, Keys.UPPER);
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    runForSeconds(3);
    crashBroker(firstIds.getFirst());
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(3_600_000));

    destroyBrokers(
        memberIds, Stream.concat(firstIds.stream().skip(1), secondIds.stream()).toList());
    runForSeconds(70);

    assertThat(readSequences(Keys.UPPER)).contains(0);
  }

  @SeededTest
  void outdatedMetadataLearnsARaisedRetentionFromAStreamThatItHoldsClosed(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(60_000));
    sendRecord(0, Keys.UPPER);
    handOff(Keys.UPPER, memberIds.subList(0, 3));
    runForSeconds(3);
    crashBroker(memberIds.getLast());
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(3_600_000));
    runForSeconds(2);

    destroyBrokers(memberIds.subList(0, 4), List.of());
    runForSeconds(70);

    assertThat(readSequences(Keys.UPPER)).contains(0);
  }

  @SeededTest
  void unacknowledgedRecordOfAFailedLeaderIsNotServedBesideItsRetry(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    sendRecord(0, Keys.UPPER);
    int leaderId = firstIds.getFirst();
    new FrameRules(network)
        .hold(Frames.hasType(FrameType.STREAM_APPEND).and(Frames.isFrom(leaderId)));
    CompletableFuture<SendResult> send = startSend(1, Keys.UPPER);
    scheduler.runFor(Duration.ofMillis(100).toNanos());
    crashBroker(leaderId);
    awaitResult(send);
    handOff(Keys.UPPER, secondIds);
    sendRecord(2, Keys.UPPER);
    network.setInterceptor(null);

    destroyBrokers(memberIds, firstIds.subList(1, 3));

    // Record 1 survives if its stream has a replica outside the destroyed brokers.
    List<Integer> sequences = readSequences(Keys.UPPER);
    assertThat(sequences.stream().filter(sequence -> sequence != DATA_LOST).toList())
        .isIn(List.of(0, 1, 2), List.of(0, 2));
    assertThat(sendRecord(1, Keys.UPPER))
        .isEqualTo(sequences.contains(1) ? SendResult.DUPLICATE : SendResult.APPENDED);
  }

  @SeededTest
  void uncommittedBlockOfAForgottenStreamIsCopiedBeforeItIsServed(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    FrameRules rules = new FrameRules(network);
    rules.hold(Frames.hasType(FrameType.STREAM_APPEND).and(Frames.isFrom(firstIds.getFirst())));
    FrameRules.Rule fetches = rules.hold(Frames.hasType(FrameType.TRANSFER_REQUEST));
    memberIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    CompletableFuture<SendResult> send = startSend(0, Keys.UPPER);
    runForSeconds(5);
    CompletableFuture<?> acceptance = startLastAcceptance();
    runForSeconds(2);
    CompletableFuture<List<String>> topics = admin.listTopicsAsync();

    runForSeconds(8);
    assertThat(fetches.hasMatched()).isTrue();
    assertThat(topics).isNotDone();
    assertThat(acceptance).isNotDone();

    fetches.release();
    awaitResult(acceptance);
    assertThat(awaitResult(topics)).containsExactly(TOPIC_NAME);
    network.setInterceptor(null);
    awaitResult(send);
    assertThat(readSequences(Keys.UPPER)).containsOnlyOnce(0);
  }

  @Test
  void acceptanceTimesOutWhileTheRebuildIsBlocked() {
    startCluster(1);
    createTopic(firstIds);
    FrameRules rules = new FrameRules(network);
    rules.hold(Frames.hasType(FrameType.STREAM_APPEND).and(Frames.isFrom(firstIds.getFirst())));
    FrameRules.Rule fetches = rules.hold(Frames.hasType(FrameType.TRANSFER_REQUEST));
    memberIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    var _ = startSend(0, Keys.UPPER);
    runForSeconds(5);

    CompletableFuture<?> acceptance = startLastAcceptance();
    runForSeconds(28);

    assertThat(acceptance).isCompletedExceptionally();
    assertThat(acceptance.exceptionNow())
        .hasMessageContaining("TIMEOUT")
        .hasMessageContaining("shards [0] have not applied it");
    fetches.release();
    assertThat(awaitResult(admin.listTopicsAsync())).containsExactly(TOPIC_NAME);
  }

  /** Accepts the loss of each member of the shard, and returns the call for the last one. */
  private CompletableFuture<?> startLastAcceptance() {
    memberIds
        .subList(0, memberIds.size() - 1)
        .forEach(id -> awaitResult(admin.declareBrokerLostAsync(id, true)));
    return admin.declareBrokerLostAsync(memberIds.getLast(), true);
  }

  @SeededTest
  void recordsAfterAnEarlierLossAreStillDeduplicated(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    destroyBrokers(firstIds, List.of());
    handOff(Keys.UPPER, secondIds);
    sendRecord(0, Keys.UPPER);
    // The first loss has changed the shard's members.
    List<Integer> addedIds =
        awaitResult(admin.getClusterStatusAsync()).getShards(0).getMemberBrokerIdsList().stream()
            .filter(id -> !memberIds.contains(id))
            .toList();

    destroyBrokers(memberIds, addedIds);

    assertThat(sendRecord(0, Keys.UPPER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readSequences(Keys.UPPER)).containsExactly(DATA_LOST, 0, DATA_LOST);
  }

  @SeededTest
  void lossOfADamagedBlockIsStillReportedAfterItsLogEntryIsLost(long seed) {
    startCluster(seed);
    createTopic(firstIds);
    IntStream.range(0, 20).forEach(sequence -> sendRecord(sequence, Keys.UPPER));
    handOff(Keys.UPPER, secondIds);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    BrokerHost member = cluster.getBroker(memberIds.getLast());
    member.crash();
    SimulatedDisk.Snapshot backup = member.getDisk().takeSnapshot();
    member.start();
    for (int brokerId : firstIds) {
      SimulatedDisk disk = cluster.getBroker(brokerId).getDisk();
      String fileName = findLargestDataFile(disk);
      disk.flipBurst(fileName, disk.getFileSizeBytes(fileName) / 2 * Byte.SIZE);
    }
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    firstIds.forEach(id -> awaitResult(admin.declareBrokerLostAsync(id, true)));
    runForSeconds(20);
    List<Integer> expected = readSequences(Keys.UPPER);
    assertThat(expected).startsWith(0).endsWith(19, DATA_LOST);
    assertThat(expected).filteredOn(sequence -> sequence == DATA_LOST).hasSize(2);

    member.restoreDisk(backup);
    destroyBrokers(memberIds.subList(0, 4), List.of());

    // The rebuild's lost run takes the place of the last one.
    assertThat(readSequences(Keys.UPPER)).isEqualTo(expected);
  }

  @SeededTest
  void everyRecordOfARandomHistoryIsReadInOrderOrLiesInAReportedLoss(long seed) {
    startCluster(seed);
    Random random = new Random(seed * 7919);
    createTopic(firstIds);
    List<Integer> brokerIds = new ArrayList<>(IntStream.range(0, BROKER_COUNT).boxed().toList());
    int keyCount = Keys.ALL.size();
    int outdatedStep = random.nextInt(-3, 10);
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int step = 0; step < 12; step++) {
      if (step == outdatedStep) {
        brokerIds.remove(/* element */ memberIds.getLast());
        crashBroker(memberIds.getLast());
      }
      Keys.ALL.forEach(key -> sends.add(startSend(sends.size(), key)));
      Collections.shuffle(brokerIds, random);
      if (step < 3) {
        awaitResult(admin.forceOperationsAsync(TOPIC_NAME, ForceOperations.Kind.SPLIT, 1));
      } else if (random.nextInt(4) == 0) {
        cluster.getBroker(brokerIds.getFirst()).crash();
        cluster.getBroker(brokerIds.getFirst()).start();
        runForSeconds(2);
      } else {
        handOff(Keys.ALL.get(random.nextInt(keyCount)), brokerIds.subList(0, 3));
      }
    }
    sends.forEach(this::awaitResult);

    destroyBrokers(memberIds.subList(0, outdatedStep < 0 ? 5 : 4), secondIds.subList(0, 2));

    List<Integer> survivors = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      int expected = keyIndex;
      boolean followsLoss = false;
      for (int sequence : readSequences(Keys.ALL.get(keyIndex))) {
        if (sequence != DATA_LOST) {
          assertThat(sequence).isBetween(expected, followsLoss ? sends.size() : expected);
          expected = sequence + keyCount;
          survivors.add(sequence);
        }
        followsLoss = sequence == DATA_LOST;
      }
      assertThat(followsLoss).as("the history ends with a possible loss").isTrue();
    }
    assertThat(survivors).isNotEmpty();
    for (int sequence = 0; sequence < sends.size(); sequence++) {
      assertThat(sendRecord(sequence, Keys.ALL.get(sequence % keyCount)))
          .as("the retry of sequence %d", sequence)
          .isEqualTo(survivors.contains(sequence) ? SendResult.DUPLICATE : SendResult.APPENDED);
    }
  }

  private static String findLargestDataFile(SimulatedDisk disk) {
    return disk.listFiles().stream()
        .filter(name -> name.endsWith(".data"))
        .max(Comparator.comparingLong(disk::getFileSizeBytes))
        .orElseThrow();
  }

  private void startCluster(long seed) {
    scenario = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).createScenario();
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler, scenario.network());
    ClusterModel model = new ClusterModel(new History(), scheduler::getNowNanos);
    cluster = new SimulatedCluster(scheduler, network, model, scenario);
    cluster.disableObservation();
    IntStream.range(0, BROKER_COUNT).forEach(_ -> cluster.addBroker());
    runForSeconds(2);
    startClient();

    memberIds = awaitResult(admin.getClusterStatusAsync()).getShards(0).getMemberBrokerIdsList();
    List<Integer> otherIds =
        IntStream.range(0, BROKER_COUNT).boxed().filter(id -> !memberIds.contains(id)).toList();
    firstIds = otherIds.subList(0, 3);
    secondIds = otherIds.subList(3, 6);
  }

  private void startClient() {
    ClientConfig.Builder config = ClientConfig.createBuilder(scenario.getSeedAddresses());
    client =
        new ClientHost(scheduler, network, "client" + clientCount++, config).getSession().client();
    admin = client.getAdmin();
  }

  private void createTopic(List<Integer> brokerIds) {
    awaitResult(admin.createTopicAsync(TOPIC_NAME, 1, SETTINGS));
    handOff(Keys.UPPER, brokerIds);
    producer = awaitResult(client.createProducerAsync(TOPIC_NAME, "producer"));
    runForSeconds(1);
  }

  private void sendAndExpireRecord() {
    alterTopic(TopicSettings.newBuilder().setRetentionMillis(4_000));
    sendRecord(0, Keys.UPPER);
    runForSeconds(15);
    assertThat(readSequences(Keys.UPPER)).isEmpty();
  }

  private void assertRefused(int sequence) {
    assertThatThrownBy(() -> sendRecord(sequence, Keys.UPPER))
        .cause()
        .isInstanceOfSatisfying(
            RangelogException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.STALE_SEQUENCE));
  }

  private void alterTopic(TopicSettings.Builder settings) {
    awaitResult(admin.alterTopicAsync(TOPIC_NAME, settings.build()));
  }

  private void handOff(String key, List<Integer> brokerIds) {
    ForceOperations handoff =
        ForceOperations.newBuilder()
            .setKind(ForceOperations.Kind.HANDOFF)
            .setCount(1)
            .setKeyHash(Keys.hashKey(key))
            .addAllTargetBrokerIds(brokerIds)
            .build();
    awaitResult(admin.forceOperationsAsync(TOPIC_NAME, handoff));
  }

  private void crashBroker(int brokerId) {
    cluster.getBroker(brokerId).crash();
    runForSeconds(2);
  }

  /** Destroys both lists at once, restarts the crashed brokers, and accepts the loss. */
  private void destroyBrokers(List<Integer> brokerIds, List<Integer> otherBrokerIds) {
    runForSeconds(1);
    List<Integer> destroyedIds =
        Stream.concat(brokerIds.stream(), otherBrokerIds.stream()).toList();
    destroyedIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    cluster.getBrokers().stream()
        .filter(broker -> broker.getProcess() == null && !broker.isDestroyed())
        .forEach(broker -> broker.start());
    runForSeconds(5);
    destroyedIds.forEach(id -> awaitResult(admin.declareBrokerLostAsync(id, true)));
    runForSeconds(10);
    if (awaitResult(admin.listTopicsAsync()).contains(TOPIC_NAME)) {
      startClient();
      producer = awaitResult(client.createProducerAsync(TOPIC_NAME, "producer"));
    }
  }

  private CompletableFuture<SendResult> startSend(int sequence, String key) {
    byte[] value = Integer.toString(sequence).getBytes(UTF_8);
    return producer.trySend(sequence, key.getBytes(UTF_8), value);
  }

  private SendResult sendRecord(int sequence, String key) {
    return awaitResult(startSend(sequence, key));
  }

  private List<Integer> readSequences(String key) {
    ConsumerOptions options =
        ConsumerOptions.createDefault().withKey(key.getBytes(UTF_8)).withStopAtEnd(true);
    List<Integer> sequences = new ArrayList<>();
    Consumer consumer =
        awaitResult(client.createConsumerAsync(TOPIC_NAME, StartPosition.earliest(), options));
    for (int pollCount = 0; pollCount < 200 && !consumer.isAtEnd(); pollCount++) {
      scheduler.runFor(Duration.ofMillis(100).toNanos());
      try {
        consumer
            .pollNow()
            .forEach(
                record -> sequences.add(Integer.valueOf(new String(record.getValue(), UTF_8))));
      } catch (DataLostException e) {
        if (sequences.isEmpty() || sequences.getLast() != DATA_LOST) {
          sequences.add(DATA_LOST);
        }
        consumer.close();
        StartPosition start = StartPosition.after(e.getResumeCursor());
        consumer = awaitResult(client.createConsumerAsync(TOPIC_NAME, start, options));
      }
    }
    assertThat(consumer.isAtEnd()).as("the consumer is at its end after %s", sequences).isTrue();
    consumer.close();
    return sequences;
  }

  private void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds).toNanos());
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofSeconds(20).toNanos()))
        .as("the client call completes within 20 s")
        .isTrue();
    return future.join();
  }
}
