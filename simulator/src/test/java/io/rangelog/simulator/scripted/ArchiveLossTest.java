package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.UnreadableObjectException;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedLoop;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.scenario.ArchivePlan;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses and restores after records have left the brokers. */
class ArchiveLossTest {
  private String lastObjectKey = "";

  @SeededTest
  void missingObjectGivesAnErrorUntilItReturns(long seed) throws IOException {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    String key = cluster.getArchive().listStreamKeys().getFirst();
    byte[] content = store.getObject(key);
    store.deleteObject(key);

    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
        .hasMessageContainingAll("ARCHIVE_DAMAGED", key);

    store.putObject(key, content);
    cluster.runForSeconds(15);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0");
    assertThat(cluster.getHealth().getFindingsList()).isEmpty();
  }

  @SeededTest
  void groupWhoseCursorIsInADamagedObjectIsListedWithAnUpperBound(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    RangelogClient client = cluster.createClient();
    GroupOptions options = GroupOptions.createDefault().withStart(StartPosition.earliest());
    cluster.await(cluster.await(client.joinGroupAsync(TOPIC, "abandoned", options)).closeAsync());
    cluster.getArchive().listStreamKeys().forEach(cluster.getArchive().getStore()::deleteObject);

    assertThat(cluster.await(client.getGroupAdmin().listGroupsAsync(TOPIC)))
        .singleElement()
        .returns(false, group -> group.lag().exact());
  }

  @SeededTest
  void damagedObjectBecomesALossOnlyOnceThatIsAccepted(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    List<String> keys = cluster.getArchive().listStreamKeys();
    releaseRecord(cluster, 1);
    keys.forEach(key -> cluster.getArchive().getStore().damageObject(key, 30));
    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
        .hasMessageContaining("ARCHIVE_DAMAGED");
    cluster.runForSeconds(30);
    Health.Finding finding = cluster.getHealth().getFindings(0);
    assertThat(finding.getKind()).isEqualTo(Health.Finding.Kind.HISTORY_UNAVAILABLE);

    cluster.await(
        cluster.getAdmin().declareBrokerLostAsync(finding.getWait().getBrokerIds(0), true));

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsExactly(DATA_LOST, "1", DATA_LOST, "0");
  }

  /** Each record fills a row group and an object. */
  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "4, false", "1 2, false", "1 3, false", "1 3, true"})
  void acceptanceGivesUpOnlyTheDamagedObjectsOfAStream(String indexes, boolean isUnreadable) {
    UncheckedCluster cluster = startCluster(1, 3);
    List<Integer> damagedSequences = Stream.of(indexes.split(" ")).map(Integer::valueOf).toList();
    List<Integer> sequences = List.of(0, 1, 2, 3, 4);
    sequences.forEach(sequence -> sendLargeRecord(cluster, sequence));
    BackupSteps.releaseStreams(cluster);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> damagedKeys =
        BackupSteps.listKeys(cluster, ".parquet").stream()
            .filter(
                key ->
                    damagedSequences.stream()
                        .anyMatch(index -> key.endsWith("%05d.parquet".formatted(index))))
            .toList();
    damagedKeys.forEach(isUnreadable ? key -> store.setUnreadable(key, true) : store::deleteObject);
    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
        .hasMessageContaining("ARCHIVE_DAMAGED");

    int brokerId = cluster.getHealth().getFindings(0).getWait().getBrokerIds(0);
    cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true));

    assertThat(sequences)
        .filteredOn(sequence -> sendLargeRecord(cluster, sequence) == SendResult.APPENDED)
        .isEqualTo(damagedSequences);
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .contains(DATA_LOST)
        .filteredOn(value -> !value.equals(DATA_LOST))
        .map(value -> Integer.valueOf(value.substring(0, 1)))
        .endsWith(damagedSequences.toArray(Integer[]::new))
        .containsExactlyInAnyOrderElementsOf(sequences);
    cluster.runForSeconds(30);
    assertThat(cluster.getHealth().getFindingsList()).isEmpty();
    assertThat(cluster.getHealth().getAdvisoriesList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void acceptanceGivesUpNoObjectThatOnlyOneBrokerCannotRead(int brokerId) {
    UncheckedCluster cluster = startClusterWithoutSecondObject();
    SimulatedObjectStore store = cluster.getArchive().getStore();
    cluster
        .getArchive()
        .setView(
            brokerId,
            new RoutedObjectStore(
                (call, key) -> {
                  if (call == RoutedObjectStore.Call.GET && key.equals(lastObjectKey)) {
                    throw new UnreadableObjectException(key, "permission denied");
                  }
                  return store;
                }));

    acceptDamage(cluster);

    assertThat(List.of(0, 1, 2, 3))
        .filteredOn(sequence -> sendLargeRecord(cluster, sequence) == SendResult.APPENDED)
        .containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archiveWithAMissingObjectIsDeletedOnlyIfNoOtherIsUnreadable(boolean isUnreadable) {
    UncheckedCluster cluster = startClusterWithoutSecondObject();
    cluster.getArchive().getStore().setUnreadable(lastObjectKey, isUnreadable);

    acceptDamage(cluster);
    cluster.runForSeconds(90);

    assertThat(BackupSteps.listKeys(cluster, lastObjectKey)).hasSize(isUnreadable ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "changed", "unreadable"})
  void acceptanceOfADamagedManifestGivesUpNoRecord(String fault) {
    UncheckedCluster cluster = startCluster(1, 3);
    List<Integer> sequences = List.of(0, 1, 2);
    sequences.forEach(sequence -> sendLargeRecord(cluster, sequence));
    BackupSteps.releaseStreams(cluster);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    String streamName = BackupSteps.listKeys(cluster, "00002.parquet").getFirst().split("/", -1)[5];
    String key =
        BackupSteps.listKeys(cluster, "/manifests/").stream()
            .filter(each -> each.endsWith(streamName))
            .findFirst()
            .orElseThrow();
    switch (fault) {
      case "missing" -> store.deleteObject(key);
      case "changed" -> store.damageObject(key, 30);
      default -> store.setUnreadable(key, true);
    }
    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
        .hasMessageContaining("ARCHIVE_DAMAGED");

    acceptDamage(cluster);

    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .map(value -> value.substring(0, 1))
        .containsExactly("0", "1", "2");
    assertThat(sequences)
        .allMatch(sequence -> sendLargeRecord(cluster, sequence) == SendResult.DUPLICATE);
  }

  /** Returns a cluster whose health names a released stream of four objects as damaged. */
  private UncheckedCluster startClusterWithoutSecondObject() {
    UncheckedCluster cluster = startCluster(1, 3);
    List.of(0, 1, 2, 3).forEach(sequence -> sendLargeRecord(cluster, sequence));
    BackupSteps.releaseStreams(cluster);
    lastObjectKey = BackupSteps.listKeys(cluster, "00003.parquet").getFirst();
    BackupSteps.listKeys(cluster, "00001.parquet")
        .forEach(cluster.getArchive().getStore()::deleteObject);
    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
        .hasMessageContaining("ARCHIVE_DAMAGED");
    cluster.runForSeconds(5);
    return cluster;
  }

  private static void acceptDamage(UncheckedCluster cluster) {
    int brokerId = cluster.getHealth().getFindings(0).getWait().getBrokerIds(0);
    cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true));
  }

  /** The value starts with the sequence, and exceeds a simulated object also when compressed. */
  private static SendResult sendLargeRecord(UncheckedCluster cluster, int sequence) {
    byte[] value = new byte[300_000];
    new SplittableRandom(sequence).nextBytes(value);
    value[0] = (byte) ('0' + sequence);
    return cluster.await(
        cluster
            .createProducer(cluster.createHost())
            .trySend(sequence, Keys.LOWER.getBytes(StandardCharsets.UTF_8), value));
  }

  @SeededTest
  void acceptanceCoversDamageThatAnEarlierCoordinatorFound(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    // A new coordinator would notice a missing manifest by itself.
    cluster.getArchive().listStreamKeys().stream()
        .filter(key -> key.endsWith(".parquet"))
        .forEach(cluster.getArchive().getStore()::deleteObject);
    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
        .hasMessageContaining("ARCHIVE_DAMAGED");
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    List<Health.Finding> findings = cluster.getHealth().getFindingsList();
    assertThat(findings)
        .map(Health.Finding::getKind)
        .containsExactly(Health.Finding.Kind.HISTORY_UNAVAILABLE);

    int brokerId = findings.getFirst().getWait().getBrokerIds(0);
    cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true));

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.getHealth().getFindingsList()).noneMatch(Findings::isUnavailable);
  }

  @SeededTest
  void restoreReadsStreamsThatWereReleasedBeforeTheBackupAndDeletesNoObject(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    Map<BrokerHost, SimulatedDisk.Snapshot> backup =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    releaseRecord(cluster, 1);
    List<String> originalKeys = cluster.getArchive().listStreamKeys();
    UncheckedCluster.startOnNewMachines(backup);
    cluster.declareRestore();

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    releaseRecord(cluster, 1);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST, "1");

    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(50);
    assertThat(cluster.getArchive().listStreamKeys()).isEqualTo(originalKeys);
  }

  @SeededTest
  void rebuildFindsStreamsThatLostLogEntriesHaveReleased(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    List<Integer> memberIds = cluster.listShardMemberIds();
    List<Integer> otherIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, otherIds);
    cluster.handOff(Keys.UPPER, otherIds);
    releaseRecord(cluster, 0);
    releaseRecord(cluster, 1);
    cluster.getBrokers(memberIds).forEach(BrokerHost::wipeDisk);
    cluster.getBrokers(memberIds).forEach(BrokerHost::configureClusterId);
    cluster.runForSeconds(10);
    for (int brokerId : memberIds) {
      cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true));
    }

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void restoreWaitsWhileTheArchiveIsNotMounted(long seed) throws IOException {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    Map<BrokerHost, SimulatedDisk.Snapshot> backup =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    Runnable mountArchive = unmountArchive(cluster);

    UncheckedCluster.startOnNewMachines(backup);
    assertThatThrownBy(cluster::declareRestore).hasMessageContaining("TIMEOUT");
    assertThat(cluster.getArchive().getStore().listKeys("")).isEmpty();
    mountArchive.run();
    cluster.declareRestore();

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void restoreIgnoresTheArchiveOfATopicThatTookTheNameAfterTheBackup(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(ArchivePlan.FIRST_SEED + seed, 3);
    cluster.sendRecord(0, Keys.LOWER);
    Map<BrokerHost, SimulatedDisk.Snapshot> backup =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.await(
        cluster
            .getAdmin()
            .createTopicAsync(
                TOPIC, 1, TopicSettings.newBuilder().setLocalRetentionMillis(2_000).build()));
    releaseRecord(cluster, 1);
    // A start tells each machine its disk's highest position.
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(5);

    backup.forEach(BrokerHost::restoreDisk);
    backup.keySet().forEach(BrokerHost::start);
    cluster.declareRestore();

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void noStreamIsReleasedIntoAnEmptyMountPoint(long seed) throws IOException {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    Runnable mountArchive = unmountArchive(cluster);

    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(30);
    mountArchive.run();
    cluster.runForSeconds(10);

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1");
  }

  @SeededTest
  void producerStateThatNoBrokerHasIsReadFromTheArchive(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    releaseRecord(cluster, 0);
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(broker -> deleteProducerState(cluster, broker));
    cluster.getBrokers().forEach(BrokerHost::start);

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1");
  }

  /** Empties the store, and returns the action that replaces its objects with the present ones. */
  private static Runnable unmountArchive(UncheckedCluster cluster) throws IOException {
    SimulatedObjectStore store = cluster.getArchive().getStore();
    Map<String, byte[]> contentsByKey = new TreeMap<>();
    for (String key : store.listKeys("")) {
      contentsByKey.put(key, store.getObject(key));
      store.deleteObject(key);
    }
    return () -> {
      store.listKeys("").forEach(store::deleteObject);
      contentsByKey.forEach(store::putObject);
    };
  }

  private static void deleteProducerState(UncheckedCluster cluster, BrokerHost broker) {
    SimulatedProcess process = cluster.createHost().getProcess();
    SimulatedLoop loop = process.createLoop("editor");
    LogStorage storage =
        LogStorage.open(
            StorageConfig.createForSimulation(16), broker.getDisk().mount(loop, _ -> {}), loop);
    List<String> names =
        storage.getRecoveredStateLogNames().stream()
            .filter(name -> name.startsWith("producers-"))
            .toList();
    storage.openStateLog(names.getFirst(), loop).delete();
    CompletableFuture<Boolean> synced = new CompletableFuture<>();
    storage.sync(() -> synced.complete(true));
    cluster.await(synced);
    process.crash();
    broker.crash();
  }

  private static UncheckedCluster startCluster(long seed, int brokerCount) {
    return new UncheckedCluster(
        new RunBuilder(ArchivePlan.FIRST_SEED + seed)
            .setBrokerCount(brokerCount)
            .setRepairDelay(Duration.ofSeconds(5)),
        TopicSettings.newBuilder().setLocalRetentionMillis(2_000).build());
  }

  /** Sends one record, and waits until it exists only in the archive. */
  private static void releaseRecord(UncheckedCluster cluster, int sequence) {
    assertThat(cluster.sendRecord(sequence, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    cluster.runForSeconds(20);
    TopicState topic = cluster.await(cluster.getAdmin().describeTopicAsync(TOPIC, false));
    assertThat(topic.getReleasedSizeBytes()).isEqualTo(topic.getSizeBytes()).isPositive();
  }
}
