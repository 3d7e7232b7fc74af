package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.listKeys;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.StoreUnavailableException;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore concludes from the objects that its points name. */
class RestoreCheckTest {
  private static final String COPY_URI = "copy";

  @ParameterizedTest
  @ValueSource(strings = {"/manifests/", "/topics/", "truncated", "changed", "unreadable"})
  void damagedArchivedStreamIsReportedAndNamedByTheHealth(String fault) throws IOException {
    UncheckedCluster cluster = startClusterWithOldHistory();
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    for (String key : listKeys(cluster, fault.startsWith("/") ? fault : "/topics/")) {
      byte[] content = store.getObject(key);
      switch (fault) {
        case "truncated" -> store.putObject(key, Arrays.copyOf(content, content.length - 1));
        case "changed" -> store.damageObject(key, content.length / 2);
        case "unreadable" -> store.setUnreadable(key, true);
        default -> store.deleteObject(key);
      }
    }

    assertThat(runRestore(cluster, request).getHasDamagedRecords()).isTrue();

    assertThat(cluster.getHealth().getFindingsList())
        .anyMatch(finding -> finding.getWait().getNeedsDataLoss());
  }

  /** Without its markers, the store of the earlier source counts as unreachable. */
  @ParameterizedTest
  @ValueSource(strings = {"/topics/", "/"})
  void repeatedRestoreSucceedsOnceAllObjectsAreBack(String keyPart) throws IOException {
    UncheckedCluster cluster = startClusterWithOldHistory();
    String firstPrefix = restoreAsOwner(cluster);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    SimulatedObjectStore intactStore = store.createCopy();
    List<String> keys =
        listKeys(cluster, firstPrefix).stream().filter(key -> key.contains(keyPart)).toList();
    keys.forEach(store::deleteObject);
    RestoreProgress first = runRestore(cluster, request);
    assertThat(first.getHasDamagedRecords()).isTrue();
    cluster.runForSeconds(15);
    assertThat(runRestore(cluster, request)).isEqualTo(first);

    for (String key : keys) {
      store.putObject(key, intactStore.getObject(key));
    }
    cluster.runForSeconds(15);

    assertThat(runRestore(cluster, request))
        .isEqualTo(first.toBuilder().clearHasDamagedRecords().build());
    assertThat(cluster.readToEnd(StartPosition.earliest())).startsWith("0");
  }

  @SeededTest
  void repeatedRestoreReportsATimeBeforeTheRecordsOfAnAcceptedLoss(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    long sendNanos = cluster.getWallClockNanos();
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    cluster.runForSeconds(30);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    listKeys(cluster, "/topics/").forEach(cluster.getArchive().getStore()::deleteObject);
    assertThat(runRestore(cluster, request).getHasDamagedRecords()).isTrue();
    cluster.runForSeconds(5);
    int brokerId =
        cluster.getHealth().getFindingsList().stream()
            .filter(finding -> finding.getWait().getNeedsDataLoss())
            .findFirst()
            .orElseThrow()
            .getWait()
            .getBrokerIds(0);
    cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true));

    RestoreProgress result = runRestore(cluster, request);

    assertThat(result.getHasDamagedRecords()).isFalse();
    assertThat(result.getPointTimeNanos())
        .isBetween(sendNanos - Duration.ofSeconds(20).toNanos(), sendNanos);
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  @Test
  void outageOfTheSourceFailsTheCommandWithATimeout() {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setUri(COPY_URI);
    cluster
        .getArchive()
        .addSource(
            COPY_URI,
            new RoutedObjectStore(
                (_, _) -> {
                  throw new StoreUnavailableException("connection refused");
                }));

    assertThat(catchThrowable(() -> runRestore(cluster, request)))
        .hasMessageContainingAll("TIMEOUT", "repeat the command: connection refused");
  }

  /** The streams have no key in common, so only their elapsed times order them. */
  @SeededTest
  void sizeLimitAppliesInAClusterThatHasRunLongerThanItsSource(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));
    cluster.handOff(Keys.UPPER, List.of(1, 2, 0));
    backUpRecord(cluster, 0);
    cluster.handOff(Keys.LOWER, List.of(1, 2, 0));
    cluster.runForSeconds(8);
    cluster.handOff(Keys.UPPER, List.of(2, 0, 1));
    byte[] largeValue = new byte[100_000];
    // Random ASCII is stored uncompressed, and has one character per byte.
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < largeValue.length; index++) {
      largeValue[index] = (byte) random.nextInt(128);
    }
    cluster.await(
        cluster
            .createProducer(cluster.createHost())
            .trySend(1, Keys.UPPER.getBytes(StandardCharsets.UTF_8), largeValue));
    cluster.runForSeconds(8);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster.runForSeconds(200);
    restoreCluster(cluster, request);
    cluster.await(cluster.getAdmin().acknowledgeLossAsync());

    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(TOPIC, TopicSettings.newBuilder().setRetentionBytes(50_000).build()));
    cluster.runForSeconds(20);

    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .filteredOn(value -> !value.equals(DATA_LOST))
        .map(String::length)
        .containsExactly(100_000);
  }

  @SeededTest
  void lostUploadSelectsThePointBeforeIt(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.await(cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    cluster.runForSeconds(8);
    backUpRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster.getArchive().listStreamKeys().forEach(cluster.getArchive().getStore()::deleteObject);

    RestoreProgress result = runRestore(cluster, request);

    assertThat(result.getHasDamagedRecords()).isFalse();
    assertThat(result.getPointTimeNanos()).isLessThan(result.getOtherTopicsTimeNanos());
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST, "1");
  }

  @SeededTest
  void damagedExtentTakesOnlyItsTopicBack(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    String otherTopic = createTopicInSameShard(cluster);
    backUpRecord(cluster, 0);
    List<String> earlierKeys = listKeys(cluster, "/data/");
    backUpRecord(cluster, 1);
    List<String> lostKeys =
        listKeys(cluster, "/data/").stream().filter(key -> !earlierKeys.contains(key)).toList();
    sendRecord(cluster, otherTopic, 0);
    cluster.runForSeconds(5);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    lostKeys.forEach(cluster.getArchive().getStore()::deleteObject);

    RestoreProgress result = runRestore(cluster, request);

    assertThat(result.getHasDamagedRecords()).isFalse();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
    assertThat(readTopic(cluster, otherTopic)).containsExactly("0", DATA_LOST);
    assertThat(result.getEarlierTopicsList())
        .map(RestoreProgress.EarlierTopic::getName)
        .containsExactly(TOPIC);
  }

  /** The groups come from the latest point, so their cursors can be ahead of such a topic. */
  @SeededTest
  void groupOfATopicFromAnEarlierPointGetsTheResends(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    List<String> earlierKeys = listKeys(cluster, "/data/");
    backUpRecord(cluster, 1);
    List<String> lostKeys =
        listKeys(cluster, "/data/").stream().filter(key -> !earlierKeys.contains(key)).toList();
    GroupOptions options = GroupOptions.createDefault().withStart(StartPosition.latest());
    cluster.await(
        cluster.await(cluster.createClient().joinGroupAsync(TOPIC, "group", options)).closeAsync());
    cluster.runForSeconds(5);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    lostKeys.forEach(cluster.getArchive().getStore()::deleteObject);
    assertThat(runRestore(cluster, request).getEarlierTopicsCount()).isEqualTo(1);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);

    GroupConsumer worker =
        cluster.await(
            cluster.createClient().joinGroupAsync(TOPIC, "group", GroupOptions.createDefault()));
    List<String> values = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      cluster.runForSeconds(1);
      try {
        GroupBatch batch = worker.pollNow();
        batch.forEach(record -> values.add(new String(record.getValue(), StandardCharsets.UTF_8)));
      } catch (DataLostException _) {
        values.add(DATA_LOST);
      }
    }

    assertThat(values).containsExactly(DATA_LOST, "1");
  }

  /** The outage outlasts the retention of the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unavailableTopicDoesNotStopTheBackupOfTheOthers(boolean restartsCoordinator) {
    UncheckedCluster cluster = startCluster(1, 8);
    List<Integer> stoppedIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, stoppedIds);
    backUpRecord(cluster, 0);
    long stopNanos = cluster.getWallClockNanos();
    cluster.getBrokers(stoppedIds).forEach(BrokerHost::crash);
    cluster.runForSeconds(10);
    if (restartsCoordinator) {
      cluster
          .getBrokers(cluster.listShardMemberIds())
          .forEach(
              broker -> {
                broker.crash();
                broker.start();
                cluster.runForSeconds(5);
              });
    }
    String otherTopic = createTopicInSameShard(cluster);
    sendRecord(cluster, otherTopic, 0);
    cluster.runForSeconds(90);
    sendRecord(cluster, otherTopic, 1);
    cluster.runForSeconds(8);
    assertThat(cluster.getHealth().getShardsList())
        .anyMatch(shard -> shard.getRestorePointAgeMillis() > 100_000);

    RestoreProgress result = runRestore(cluster, cluster.replaceCluster(3));

    assertThat(result.getTopicCount()).isEqualTo(2);
    assertThat(readTopic(cluster, otherTopic)).containsExactly("0", "1", DATA_LOST);
    assertThat(result.getPointTimeNanos()).isLessThan(stopNanos + Duration.ofSeconds(1).toNanos());
    assertThat(result.getEarlierTopicsList())
        .map(RestoreProgress.EarlierTopic::getName)
        .containsExactly(TOPIC);
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST, "1");
  }

  /** The parameter selects the objects of the earlier source that the copy lacks. */
  @ParameterizedTest
  @ValueSource(strings = {"/topics/", "/manifests/", "/brokers/", "/"})
  void incompleteCopyReadsTheOriginalAndDeletesNothingThere(String keyPart) {
    UncheckedCluster cluster = startClusterWithOldHistory();
    String firstPrefix = restoreAsOwner(cluster);
    RestoreFromArchive.Builder request =
        cluster.replaceCluster(3).setUri(COPY_URI).setTakeOwnership(true);
    SimulatedObjectStore copy = copyArchive(cluster);
    List<String> originalKeys = listKeys(cluster, firstPrefix);
    originalKeys.stream().filter(key -> key.contains(keyPart)).forEach(copy::deleteObject);

    RestoreProgress result = runRestore(cluster, request);

    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsExactly("0", DATA_LOST, DATA_LOST);
    deleteTopic(cluster);
    assertThat(listKeys(cluster, firstPrefix)).isEqualTo(originalKeys);
    assertThat(result.getHasDamagedRecords()).isFalse();
    assertThat(result.getOtherSourceUrisList()).containsExactly("simulated");
  }

  @Test
  void completeCopyNeedsNoOriginal() {
    UncheckedCluster cluster = startClusterWithOldHistory();
    String firstPrefix = restoreAsOwner(cluster);
    RestoreFromArchive.Builder request =
        cluster.replaceCluster(3).setUri(COPY_URI).setTakeOwnership(true);
    SimulatedObjectStore copy = copyArchive(cluster);
    listKeys(cluster, firstPrefix).forEach(cluster.getArchive().getStore()::deleteObject);

    assertThat(runRestore(cluster, request).getOtherSourceUrisList()).isEmpty();

    assertThat(cluster.readToEnd(StartPosition.earliest())).startsWith("0");
    deleteTopic(cluster);
    assertThat(copy.listKeys(firstPrefix)).noneMatch(key -> key.contains("/topics/"));
  }

  @Test
  void copyWithoutTheBlocksOfARestoredTailReadsTheOriginal() {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder first = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    // No upload of the restored tail succeeds.
    store.setPutListener(key -> store.setUnreadable(key, key.endsWith(".parquet")));
    restoreCluster(cluster, first);
    cluster.runForSeconds(10);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setUri(COPY_URI);
    SimulatedObjectStore copy = copyArchive(cluster);
    copy.listKeys(ClusterIds.formatId(first.getSourceClusterId())).stream()
        .filter(key -> key.contains("/data/"))
        .forEach(copy::deleteObject);

    RestoreProgress result = runRestore(cluster, request);

    assertThat(cluster.readToEnd(StartPosition.earliest())).startsWith("0");
    assertThat(result.getOtherSourceUrisList()).containsExactly("simulated");
  }

  @Test
  void incompleteCopyOfALostOriginalIsReportedAsDamaged() {
    UncheckedCluster cluster = startClusterWithOldHistory();
    String firstPrefix = restoreAsOwner(cluster);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setUri(COPY_URI);
    SimulatedObjectStore copy = copyArchive(cluster);
    listKeys(cluster, firstPrefix).forEach(cluster.getArchive().getStore()::deleteObject);
    copy.listKeys(firstPrefix).stream()
        .filter(key -> key.contains("/topics/"))
        .forEach(copy::deleteObject);

    assertThat(runRestore(cluster, request).getHasDamagedRecords()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnOwnerDeletesWhatItsSourceArchivedAfterThePoint(boolean takesOwnership) {
    UncheckedCluster cluster = startClusterWithOldHistory();
    List<String> earlierKeys = cluster.getArchive().listStreamKeys();
    long timeNanos = cluster.getWallClockNanos();
    cluster.runForSeconds(1);
    backUpRecord(cluster, 1);
    cluster.await(cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    cluster.runForSeconds(8);
    List<String> laterKeys =
        cluster.getArchive().listStreamKeys().stream()
            .filter(key -> !earlierKeys.contains(key))
            .toList();
    assertThat(laterKeys).isNotEmpty();

    restoreCluster(
        cluster,
        cluster.replaceCluster(3).setMaxTimeNanos(timeNanos).setTakeOwnership(takesOwnership));
    cluster.runForSeconds(100);

    assertThat(cluster.getArchive().listStreamKeys())
        .filteredOn(laterKeys::contains)
        .hasSize(takesOwnership ? 0 : laterKeys.size());
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  /** The copy is that of the second cluster's own store, which has nothing of the first. */
  @Test
  void ownerDeletesNothingInTheSeparateStoreOfAnEarlierSource() {
    UncheckedCluster cluster = startClusterWithOldHistory();
    SimulatedObjectStore firstStore = cluster.getArchive().getStore().createCopy();
    cluster.getArchive().addSource("first", firstStore);
    RestoreFromArchive.Builder first =
        cluster.replaceCluster(3).setUri("first").setTakeOwnership(true);
    listKeys(cluster, ClusterIds.formatId(first.getSourceClusterId()))
        .forEach(cluster.getArchive().getStore()::deleteObject);
    restoreCluster(cluster, first);
    cluster.runForSeconds(20);
    RestoreFromArchive.Builder request =
        cluster.replaceCluster(3).setUri(COPY_URI).setTakeOwnership(true);
    copyArchive(cluster);
    List<String> firstKeys = firstStore.listKeys("");

    restoreCluster(cluster, request);
    deleteTopic(cluster);

    assertThat(firstStore.listKeys("")).isEqualTo(firstKeys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void topicWithoutAnIntactPointIsReportedAsDamagedOrOmitted(boolean hasUsableState) {
    UncheckedCluster cluster = startCluster(1, 3);
    cluster.runForSeconds(8);
    List<String> writtenKeys = new ArrayList<>();
    cluster.getArchive().getStore().setPutListener(writtenKeys::add);
    String otherTopic = createTopicInSameShard(cluster);
    SequencedProducer producer =
        cluster.await(cluster.createClient().createProducerAsync(otherTopic, "producer"));
    cluster.await(UncheckedCluster.startSend(producer, 0, Keys.LOWER));
    cluster.runForSeconds(8);
    String lostKey =
        writtenKeys.stream().filter(key -> key.contains("/data/")).findFirst().orElseThrow();
    if (hasUsableState) {
      cluster.await(UncheckedCluster.startSend(producer, 1, Keys.LOWER));
      cluster.runForSeconds(8);
    }
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster.getArchive().getStore().deleteObject(lostKey);

    RestoreProgress result = runRestore(cluster, request);

    assertThat(result.getTopicCount()).isEqualTo(hasUsableState ? 2 : 1);
    assertThat(result.getHasDamagedRecords()).isEqualTo(hasUsableState);
    assertThat(result.getEarlierTopicsList())
        .filteredOn(RestoreProgress.EarlierTopic::getIsOmitted)
        .map(RestoreProgress.EarlierTopic::getName)
        .isEqualTo(hasUsableState ? List.of() : List.of(otherTopic));
  }

  @Test
  void expiredStreamWithoutItsObjectsIsReported() {
    UncheckedCluster cluster = startClusterWithOldHistory();
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                TOPIC, TopicSettings.newBuilder().setRetentionMillis(120_000).build()));
    cluster.runForSeconds(8);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster.runForSeconds(120);
    listKeys(cluster, "/topics/").forEach(cluster.getArchive().getStore()::deleteObject);

    assertThat(runRestore(cluster, request).getHasDamagedRecords()).isTrue();
  }

  @SeededTest
  void lostManifestOfARestoredTailIsWrittenAgain(long seed) {
    UncheckedCluster cluster = StoreSteps.startCluster(seed, 3);
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    // No upload of the restored tail succeeds.
    store.setPutListener(key -> store.setUnreadable(key, key.endsWith(".parquet")));
    restoreCluster(cluster, request);
    List<String> manifestKeys = listKeys(cluster, "-ffffffff");
    assertThat(manifestKeys).isNotEmpty();
    manifestKeys.forEach(store::deleteObject);

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  /** The topic's leader cannot back it up, so it is incomplete on both sides of the rebuild. */
  @SeededTest
  void topicThatIsIncompleteAcrossAnAcceptedLossTakesNoOtherBack(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    List<Integer> brokerIds = cluster.selectNonMemberIds();
    List<Integer> lostIds = cluster.listShardMemberIds().subList(0, 3);
    cluster.handOff(Keys.LOWER, brokerIds);
    cluster.handOff(Keys.UPPER, brokerIds);
    backUpRecord(cluster, 0);
    brokerIds.forEach(cluster.getArchive()::hangRequests);
    cluster.runForSeconds(20);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    BackupSteps.loseDisks(cluster, lostIds);
    cluster.runForSeconds(20);
    String otherTopic = createTopicInSameShard(cluster);
    ForceOperations.Builder handoff =
        ForceOperations.newBuilder()
            .setKind(ForceOperations.Kind.HANDOFF)
            .setCount(1)
            .addAllTargetBrokerIds(lostIds);
    cluster.await(cluster.getAdmin().forceOperationsAsync(otherTopic, handoff.build()));
    sendRecord(cluster, otherTopic, 0);
    cluster.runForSeconds(20);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    cluster.getArchive().endFaults();

    RestoreProgress result = runRestore(cluster, cluster.replaceCluster(3));
    assertThat(result.getEarlierTopicsList())
        .map(RestoreProgress.EarlierTopic::getName)
        .containsExactly(TOPIC);
    assertThat(readTopic(cluster, otherTopic)).containsExactly("0", DATA_LOST);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  @ParameterizedTest
  @CsvSource({"V0_4, 2", "V0_5, 2"})
  void formatOfAPointFollowsTheFeatureVersion(FeatureVersion version, int expectedFormat) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + 1).setBrokerCount(3),
            TopicSettings.getDefaultInstance(),
            version);
    backUpRecord(cluster, 0);

    assertThat(listKeys(cluster, "/points/"))
        .isNotEmpty()
        .allMatch(key -> BackupSteps.readPoint(cluster, key).getFormatVersion() == expectedFormat);
  }

  /** The earlier points are removed, as if the archive had been turned on during the outage. */
  @SeededTest
  void topicThatIsIncompleteInAllPointsIsOmitted(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    List<Integer> stoppedIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, stoppedIds);
    long sendNanos = cluster.getWallClockNanos();
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    cluster.handOff(Keys.LOWER, stoppedIds);
    cluster.getBrokers(stoppedIds).forEach(BrokerHost::crash);
    cluster.runForSeconds(10);
    List<String> earlierKeys = listKeys(cluster, "/points/");
    String otherTopic = createTopicInSameShard(cluster);
    sendRecord(cluster, otherTopic, 0);
    cluster.runForSeconds(10);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);
    earlierKeys.forEach(cluster.getArchive().getStore()::deleteObject);
    List<String> archivedKeys = listKeys(cluster, "/topics/topic/");

    RestoreProgress result = runRestore(cluster, request);
    cluster.runForSeconds(70);

    assertThat(readTopic(cluster, otherTopic)).containsExactly("0", DATA_LOST);
    assertThat(result.getEarlierTopicsList())
        .singleElement()
        .matches(topic -> topic.getIsOmitted() && topic.getName().equals(TOPIC));
    assertThat(result.getPointTimeNanos())
        .isBetween(SimulatedProcess.EPOCH_NANOS - 1_000_000_000, sendNanos);
    assertThat(listKeys(cluster, "/topics/topic/")).isNotEmpty().isEqualTo(archivedKeys);
  }

  @SeededTest
  void sourceThatRefusesAllReadsIsNotDamaged(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    SimulatedObjectStore source = copyArchive(cluster);
    restoreCluster(cluster, cluster.replaceCluster(3).setUri(COPY_URI));
    cluster.runForSeconds(10);
    source.listKeys("").forEach(key -> source.setUnreadable(key, true));
    Consumer consumer =
        cluster.await(
            cluster
                .createClient()
                .createConsumerAsync(
                    TOPIC, StartPosition.earliest(), ConsumerOptions.createDefault()));
    cluster.runForSeconds(25);

    assertThat(cluster.getHealth().getFindingsList())
        .noneMatch(finding -> finding.getWait().getNeedsDataLoss());
    assertThat(StoreSteps.listProblems(cluster))
        .anyMatch(finding -> finding.getError().contains("refuses all reads"));
    source.listKeys("").forEach(key -> source.setUnreadable(key, false));
    cluster.runForSeconds(20);
    assertThat(consumer.pollNow()).hasSize(1);
  }

  @Test
  void brokersThatLackTheSourceAreNamedAndServeNoRestoredStream() {
    UncheckedCluster cluster = startCluster(1, 3);
    for (int sequence = 0; sequence < 8; sequence++) {
      backUpRecord(cluster, sequence);
      cluster.await(
          cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    }
    cluster.runForSeconds(20);
    restoreCluster(cluster, cluster.replaceCluster(3));
    cluster.runForSeconds(10);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    SimulatedObjectStore mountPoint = store.createEmptyStore();
    AtomicBoolean isMounted = new AtomicBoolean();
    List<Integer> addedIds = IntStream.range(3, 9).boxed().toList();
    for (int brokerId : addedIds) {
      cluster
          .getArchive()
          .setSourceView(
              brokerId, new RoutedObjectStore((_, _) -> isMounted.get() ? store : mountPoint));
      cluster.addBroker();
    }
    cluster.runForSeconds(10);

    assertThat(cluster.readToEnd(StartPosition.earliest())).hasSize(9);

    cluster.runForSeconds(30);
    assertThat(cluster.getHealth().getAdvisoriesList())
        .filteredOn(finding -> finding.getError().contains("cluster restore --from"))
        .flatMap(Health.Finding::getMissingBrokerIdsList)
        .isNotEmpty()
        .isSubsetOf(addedIds);
    isMounted.set(true);
    cluster.runForSeconds(30);
    assertThat(cluster.getHealth().getAdvisoriesList()).isEmpty();
  }

  @Test
  void stopOfAllFoundersIsSafeIfTheAddedBrokersCanReadTheSource() {
    assertThat(isStopOfFoundersApproved(/* addedBrokersHaveSource= */ true)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/added-brokers-block-restored-records.md",
      withExceptions = AssertionError.class)
  void stopOfTheLastBrokersThatCanReadTheSourceIsRefused() {
    assertThat(isStopOfFoundersApproved(/* addedBrokersHaveSource= */ false)).isFalse();
  }

  /** Adds six brokers to a restored cluster, and drains the first three. No consumer reads. */
  private static boolean isStopOfFoundersApproved(boolean addedBrokersHaveSource) {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    restoreCluster(cluster, cluster.replaceCluster(3));
    cluster.runForSeconds(10);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    for (int brokerId = 3; brokerId < 9; brokerId++) {
      if (!addedBrokersHaveSource) {
        cluster.getArchive().setSourceView(brokerId, store.createEmptyStore());
      }
      cluster.addBroker();
    }
    cluster.runForSeconds(10);
    List<Integer> founderIds = List.of(0, 1, 2);
    founderIds.forEach(id -> cluster.await(cluster.getAdmin().drainBrokerAsync(id, _ -> {})));
    cluster.runForSeconds(60);
    return Findings.isSafeToStop(
        cluster.await(cluster.getAdmin().getHealthWithoutAsync(founderIds)));
  }

  @SeededTest
  void lossOfTheSourceIsReportedWithoutARead(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    SimulatedObjectStore source = copyArchive(cluster);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setUri(COPY_URI);
    restoreCluster(cluster, request);
    cluster.runForSeconds(20);
    source.listKeys("").forEach(source::deleteObject);
    cluster.runForSeconds(15);

    source.putObject(ClusterIds.formatId(request.getSourceClusterId()) + "/brokers/0", new byte[1]);
    cluster.runForSeconds(15);

    List<Health.Finding> findings = cluster.getHealth().getFindingsList();
    assertThat(findings).isNotEmpty().allMatch(finding -> finding.getWait().getNeedsDataLoss());
    int brokerId = findings.getFirst().getWait().getBrokerIds(0);
    cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true));
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  /** The first restored cluster is lost while it waits for the producer state of its source. */
  @SeededTest
  void restoreOfAnUnfinishedProducerImportStoresNoExpiredRecordAgain(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    for (long retentionMillis : List.of(10_000L, 3_600_000L)) {
      cluster.await(
          cluster
              .getAdmin()
              .alterTopicAsync(
                  TOPIC, TopicSettings.newBuilder().setRetentionMillis(retentionMillis).build()));
      cluster.runForSeconds(4);
    }
    assertThat(cluster.readToEnd(StartPosition.earliest())).isEmpty();
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    RestoreFromArchive.Builder first = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> sourceKeys = listKeys(cluster, "/data/");
    store.setPutListener(
        key -> {
          if (key.endsWith("/import")) {
            sourceKeys.forEach(sourceKey -> store.setUnreadable(sourceKey, true));
          }
        });
    restoreCluster(cluster, first);
    cluster.runForSeconds(15);
    RestoreFromArchive.Builder second = cluster.replaceCluster(3);
    store.setPutListener(_ -> {});
    sourceKeys.forEach(sourceKey -> store.setUnreadable(sourceKey, false));

    assertThat(catchThrowable(() -> restoreCluster(cluster, second)))
        .hasMessageContaining("the backup from before its own restore");
    restoreCluster(cluster, first);

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
  }

  /** Returns a cluster whose record 0 is archived in every pinned point. */
  private static UncheckedCluster startClusterWithOldHistory() {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    cluster.runForSeconds(30);
    return cluster;
  }

  /** Replaces the cluster with a restored one, and returns the key prefix of the source. */
  private static String restoreAsOwner(UncheckedCluster cluster) {
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);
    restoreCluster(cluster, request);
    cluster.runForSeconds(20);
    return ClusterIds.formatId(request.getSourceClusterId()) + "/";
  }

  private static SimulatedObjectStore copyArchive(UncheckedCluster cluster) {
    SimulatedObjectStore copy = cluster.getArchive().getStore().createCopy();
    cluster.getArchive().addSource(COPY_URI, copy);
    return copy;
  }

  private static void deleteTopic(UncheckedCluster cluster) {
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(60);
  }

  private static RestoreProgress runRestore(
      UncheckedCluster cluster, RestoreFromArchive.Builder request) {
    return cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request.build()));
  }

  private static String createTopicInSameShard(UncheckedCluster cluster) {
    int shardCount = cluster.await(cluster.getAdmin().getClusterStatusAsync()).getShardsCount();
    String name =
        IntStream.range(0, 1000)
            .mapToObj(index -> "other" + index)
            .filter(
                each ->
                    ShardIds.getShardOfTopic(each, shardCount)
                        == ShardIds.getShardOfTopic(TOPIC, shardCount))
            .findFirst()
            .orElseThrow();
    cluster.await(cluster.getAdmin().createTopicAsync(name, 1, TopicSettings.getDefaultInstance()));
    return name;
  }

  private static void sendRecord(UncheckedCluster cluster, String topic, int sequence) {
    SequencedProducer producer =
        cluster.await(cluster.createClient().createProducerAsync(topic, "producer"));
    assertThat(cluster.await(UncheckedCluster.startSend(producer, sequence, Keys.LOWER)))
        .isEqualTo(SendResult.APPENDED);
  }

  private static List<String> readTopic(UncheckedCluster cluster, String topic) {
    return ResumingConsumer.readToEnd(cluster.createHost(), topic, StartPosition.earliest());
  }
}
