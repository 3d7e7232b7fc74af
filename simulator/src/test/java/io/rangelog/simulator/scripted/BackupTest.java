package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.scenario.ArchivePlan;
import io.rangelog.simulator.workload.ClientHost;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores from the archive. The random runs from {@code FIRST_SITE_LOSS_SEED} add load and faults.
 */
class BackupTest {
  @SeededTest
  void retryOfAnExpiredRecordIsADuplicateOnOneRestoredBroker(long seed) {
    UncheckedCluster cluster =
        startCluster(seed, TopicSettings.newBuilder().setRetentionMillis(4_000));
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(30);
    assertThat(cluster.readToEnd(StartPosition.earliest())).isEmpty();

    restoreCluster(cluster, cluster.replaceCluster(1).clearSourceClusterId());

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(
            cluster
                .await(cluster.getAdmin().describeTopicAsync(TOPIC, false))
                .getSettings()
                .getRetentionMillis())
        .isEqualTo(4_000);
  }

  @SeededTest
  void resendsAreStoredOnceAlthoughALaterCutHasReportsOfThem(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(ArchivePlan.FIRST_SEED + seed, 8);
    List<Integer> lateIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, lateIds.reversed());
    cluster.handOff(Keys.UPPER, lateIds);
    List<BrokerHost> members = cluster.getBrokers(cluster.listShardMemberIds());
    String lateHost = cluster.getBrokers(lateIds).getFirst().getHost();
    ClientHost host = cluster.createHost();
    SequencedProducer producer = cluster.createProducer(host);
    // One leader gets the backup's commands up to 310 ms after the other.
    for (int sequence = 0; sequence < 1000; sequence++) {
      if (sequence % 31 == 0) {
        cluster.getNetwork().heal();
      } else if (sequence % 31 == 1) {
        members.forEach(member -> cluster.getNetwork().blockLink(member.getHost(), lateHost));
      }
      var _ = startAlternatingSend(producer, sequence);
      host.getSession().scheduler().runFor(Duration.ofMillis(10).toNanos());
    }
    host.getProcess().crash();
    cluster.getNetwork().heal();

    restoreCluster(cluster, cluster.replaceCluster(3));
    SequencedProducer restarted = cluster.createProducer(cluster.createHost());
    IntStream.range(0, 1000)
        .mapToObj(sequence -> startAlternatingSend(restarted, sequence))
        .toList()
        .forEach(cluster::await);

    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .filteredOn(value -> !value.equals(DATA_LOST))
        .hasSize(1000)
        .doesNotHaveDuplicates();
  }

  @SeededTest
  void earlierPointBringsBackADeletedTopicWhileItIsPinned(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    long beforeDeletionNanos = cluster.getWallClockNanos();
    cluster.runForSeconds(1);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(15);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);

    assertThatThrownBy(
            () ->
                restoreCluster(
                    cluster, request.setMaxTimeNanos(beforeDeletionNanos - 20_000_000_000L)))
        .hasMessageContaining("no usable restore point");
    restoreCluster(cluster, request.setMaxTimeNanos(beforeDeletionNanos));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void drillChangesNothingOfItsSource(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    List<String> sourceKeys = listSourceKeys(cluster, request);

    restoreAndDeleteTopic(cluster, request);

    assertThat(listSourceKeys(cluster, request)).isEqualTo(sourceKeys);
    assertThat(cluster.getArchive().listStreamKeys()).isSubsetOf(sourceKeys);
  }

  @SeededTest
  void unmountedSourceDelaysItsConsumersAndCountsAsNoDamage(long seed) throws IOException {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    restoreCluster(cluster, request);
    cluster.runForSeconds(10);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    Map<String, byte[]> objectsByKey = new TreeMap<>();
    for (String key : listSourceKeys(cluster, request)) {
      objectsByKey.put(key, store.getObject(key));
      store.deleteObject(key);
    }
    Consumer consumer =
        cluster.await(
            cluster
                .createClient()
                .createConsumerAsync(
                    TOPIC, StartPosition.earliest(), ConsumerOptions.createDefault()));

    cluster.runForSeconds(30);

    assertThat(consumer.pollNow()).isEmpty();
    assertThat(cluster.getHealth().getFindingsList())
        .noneMatch(finding -> finding.getWait().getNeedsDataLoss());
    assertThat(cluster.getHealth().getAdvisoriesList())
        .anyMatch(advisory -> advisory.getError().contains("cluster restore --from"));

    objectsByKey.forEach(store::putObject);
    cluster.runForSeconds(10);

    assertThat(consumer.pollNow()).isNotEmpty();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
    cluster.runForSeconds(2);
    assertThat(cluster.getHealth().getAdvisoriesList())
        .noneMatch(advisory -> advisory.getKind() == Health.Finding.Kind.ARCHIVE_FAILING);
  }

  @SeededTest
  void backupStartsAgainInAnEmptiedArchive(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    listKeys(cluster, "").stream()
        .filter(key -> !key.contains("/brokers/"))
        .forEach(cluster.getArchive().getStore()::deleteObject);
    backUpRecord(cluster, 1);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedArchiveGetsTheStreamsWithLocalCopiesAgain(boolean restartsBrokers) {
    UncheckedCluster cluster = startCluster(1, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    cluster.await(cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    cluster.runForSeconds(20);
    assertThat(cluster.getArchive().listStreamKeys()).isNotEmpty();
    listKeys(cluster, "").stream()
        .filter(key -> !key.contains("/brokers/"))
        .forEach(cluster.getArchive().getStore()::deleteObject);
    if (restartsBrokers) {
      cluster.getBrokers().forEach(broker -> broker.crash());
      cluster.getBrokers().forEach(broker -> broker.start());
    }
    backUpRecord(cluster, 1);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void coordinatorWithoutAnArchiveReportsAGrowingAge(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    cluster.getArchive().removeSetting();
    cluster.getBrokers().forEach(broker -> broker.crash());
    cluster.getBrokers().forEach(broker -> broker.start());

    cluster.runForSeconds(30);

    assertThat(cluster.getHealth().getShardsList())
        .anyMatch(shard -> shard.getRestorePointAgeMillis() > 20_000);
  }

  @SeededTest
  void ownerDeletesTheStreamsAndTheBackupOfItsSource(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);

    restoreAndDeleteTopic(cluster, request);

    assertThat(listSourceKeys(cluster, request)).allMatch(key -> key.contains("/brokers/"));
  }

  @SeededTest
  void oldSeriesAreDeletedAndTheLatestPointStaysComplete(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    List<String> oldKeys = listKeys(cluster, "/backup/");
    cluster.runForSeconds(90);

    assertThat(listKeys(cluster, "/backup/")).doesNotContainAnyElementsOf(oldKeys);
    restoreCluster(cluster, cluster.replaceCluster(3));
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @Test
  void indexOfAnOpenStreamDoesNotGrowWithItsAge() throws IOException {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + 1).setBrokerCount(3),
            TopicSettings.getDefaultInstance());
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    int recordCount = 200;
    for (int sequence = 0; sequence < recordCount; sequence++) {
      cluster.await(UncheckedCluster.startSend(producer, sequence, Keys.LOWER));
      cluster.runForSeconds(3);
    }
    cluster.runForSeconds(3);

    restoreCluster(cluster, cluster.replaceCluster(3));

    // The manifest of a restored tail names one object per entry of the index.
    for (String key : listKeys(cluster, "-ffffffff")) {
      String manifest =
          new String(cluster.getArchive().getStore().getObject(key), StandardCharsets.ISO_8859_1);
      assertThat(Pattern.compile("/data/").matcher(manifest).results().count()).isBetween(1L, 70L);
    }
    assertThat(listKeys(cluster, "-ffffffff")).isNotEmpty();
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .hasSize(recordCount + 1)
        .doesNotHaveDuplicates();
  }

  @SeededTest
  void restoredTailsMoveToTheNewClusterAndSurviveAnotherRestore(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder first = cluster.replaceCluster(4);
    restoreCluster(cluster, first);
    backUpRecord(cluster, 1);
    listSourceKeys(cluster, first).stream()
        .filter(key -> key.contains("/backup/"))
        .forEach(cluster.getArchive().getStore()::deleteObject);
    RestoreFromArchive.Builder second = cluster.replaceCluster(3);

    assertThatThrownBy(() -> restoreCluster(cluster, second.clone().clearSourceClusterId()))
        .hasMessageContaining("--source-cluster");
    restoreCluster(cluster, second);

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsExactly("0", DATA_LOST, "1", DATA_LOST);
  }

  @SeededTest
  void rebuildOfARestoredShardFindsTheStreamsOfItsSource(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    restoreCluster(cluster, cluster.replaceCluster(8));
    List<Integer> memberIds = cluster.listShardMemberIds();
    List<Integer> otherIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, otherIds);
    cluster.handOff(Keys.UPPER, otherIds);

    cluster.getBrokers(memberIds).forEach(BrokerHost::wipeDisk);
    cluster.getBrokers(memberIds).forEach(BrokerHost::configureClusterId);
    cluster.runForSeconds(10);
    memberIds.forEach(id -> cluster.await(cluster.getAdmin().declareBrokerLostAsync(id, true)));

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.readToEnd(StartPosition.earliest())).startsWith("0", "1", DATA_LOST);
  }

  @SeededTest
  void drillFromDataDirectoriesIsNotRestoredInPlaceOfItsOriginal(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    Map<BrokerHost, SimulatedDisk.Snapshot> directories =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    backUpRecord(cluster, 1);
    UncheckedCluster.startOnNewMachines(directories);
    cluster.declareRestore();
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);

    String refusal = catchThrowable(() -> restoreCluster(cluster, request)).getMessage();
    restoreCluster(cluster, request.setBranch(0));
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);

    cluster.replaceCluster(3);
    restoreCluster(
        cluster,
        request.setBranch(Long.parseLong(refusal.replaceAll(".*--branch (\\d+).*", "$1"))));
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsExactly("0", DATA_LOST, "2", DATA_LOST);
  }

  @SeededTest
  void pointWhoseNewestBlocksAreLostIsSkipped(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    List<String> newestKeys = backUpRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    newestKeys.forEach(cluster.getArchive().getStore()::deleteObject);

    restoreCluster(cluster, request);

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST, "1");
  }

  @SeededTest
  void lostBlocksInTheMiddleOfAStreamSelectThePointBeforeThem(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    List<String> middleKeys = backUpRecord(cluster, 1);
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    middleKeys.forEach(cluster.getArchive().getStore()::deleteObject);

    assertThat(cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request.build())))
        .returns(false, RestoreProgress::getHasDamagedRecords);

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  @SeededTest
  void lostOlderBlocksGiveAnErrorUntilTheirLossIsAccepted(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    List<String> olderKeys = backUpRecord(cluster, 0);
    cluster.sendRecord(2, Keys.UPPER);
    backUpRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    olderKeys.forEach(cluster.getArchive().getStore()::deleteObject);

    assertThat(cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request.build())))
        .matches(RestoreProgress::getHasDamagedRecords);
    cluster.runForSeconds(5);

    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
        .hasMessageContaining("ARCHIVE_DAMAGED");
    cluster.await(
        cluster
            .getAdmin()
            .declareBrokerLostAsync(
                cluster.getHealth().getFindings(0).getWait().getBrokerIds(0), true));
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  @SeededTest
  void clusterThatHasHadATopicOrAnotherRestoreIsRefused(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    assertThatThrownBy(() -> restoreCluster(cluster, request))
        .hasMessageContaining("has or had a topic");
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);

    cluster.replaceCluster(3);
    restoreCluster(cluster, request);
    cluster.sendRecord(1, Keys.LOWER);
    restoreCluster(cluster, request);

    assertThatThrownBy(() -> restoreCluster(cluster, request.setTakeOwnership(true)))
        .hasMessageContaining("other options");
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST, "1");
  }

  @SeededTest
  void healthShowsTheAgeOfThePointThroughAnOutage(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    cluster.getArchive().getStore().setFailureProbability(1);
    cluster.runForSeconds(30);
    assertThat(getPointAgeMillis(cluster)).isBetween(30_000L, 34_000L);

    cluster.getArchive().endFaults();
    cluster.runForSeconds(6);

    assertThat(getPointAgeMillis(cluster)).isLessThan(4_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "40, 0", "0, -3600"})
  void ageOfAStalledBackupSurvivesNewCoordinators(int downtimeSeconds, long clockStepSeconds) {
    UncheckedCluster cluster = startCluster(1, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    cluster.getArchive().getStore().setFailureProbability(1);
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(30);
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.runForSeconds(downtimeSeconds);
    cluster
        .getBrokers()
        .forEach(broker -> broker.stepClock(Duration.ofSeconds(clockStepSeconds).toNanos()));
    cluster.getBrokers().forEach(BrokerHost::start);

    cluster.runForSeconds(5);

    // With clocks that went back, up to 10 s of the earlier term are not committed.
    long minAgeSeconds = clockStepSeconds < 0 ? 22 : 35 + downtimeSeconds;
    assertThat(getPointAgeMillis(cluster))
        .isBetween(minAgeSeconds * 1000, (45L + downtimeSeconds) * 1000);
  }

  @SeededTest
  void failoverOfAnIdleClusterKeepsTheAgeLow(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    cluster.runForSeconds(70);

    for (BrokerHost broker : cluster.getBrokers()) {
      broker.crash();
      broker.start();
      for (int second = 0; second < 8; second++) {
        cluster.runForSeconds(1);
        assertThat(getPointAgeMillis(cluster)).isLessThan(10_000);
      }
    }
  }

  @SeededTest
  void ageInAnEmptiedArchiveCoversAllRecordsUntilTheNextPoint(long seed) {
    UncheckedCluster cluster = startCluster(seed, TopicSettings.newBuilder());
    backUpRecord(cluster, 0);
    cluster.await(cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    cluster.runForSeconds(20);
    listKeys(cluster, "").stream()
        .filter(key -> !key.contains("/brokers/"))
        .forEach(cluster.getArchive().getStore()::deleteObject);

    long maxAgeMillis = 0;
    for (int second = 0; second < 15; second++) {
      cluster.runForSeconds(1);
      maxAgeMillis = Math.max(maxAgeMillis, getPointAgeMillis(cluster));
    }

    assertThat(maxAgeMillis).isGreaterThan(30_000);
    assertThat(getPointAgeMillis(cluster)).isLessThan(4_000);
  }

  private static CompletableFuture<SendResult> startAlternatingSend(
      SequencedProducer producer, int sequence) {
    return UncheckedCluster.startSend(
        producer, sequence, sequence % 2 == 0 ? Keys.LOWER : Keys.UPPER);
  }

  private static UncheckedCluster startCluster(long seed, TopicSettings.Builder settings) {
    return new UncheckedCluster(
        new RunBuilder(ArchivePlan.FIRST_SEED + seed)
            .setBrokerCount(3)
            .setRepairDelay(Duration.ofSeconds(5)),
        settings.build());
  }

  /** Returns a cluster whose records 0 and 1 exist only in the archive. */
  private static UncheckedCluster startClusterWithHistory(long seed) {
    UncheckedCluster cluster =
        startCluster(seed, TopicSettings.newBuilder().setLocalRetentionMillis(2_000));
    backUpRecord(cluster, 0);
    backUpRecord(cluster, 1);
    // A stream without records does not roll by itself.
    cluster.await(cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    cluster.runForSeconds(20);
    return cluster;
  }

  /** Sends one record, and returns the keys of the data objects that the backup adds for it. */
  private static List<String> backUpRecord(UncheckedCluster cluster, int sequence) {
    List<String> earlierKeys = listKeys(cluster, "/data/");
    assertThat(cluster.sendRecord(sequence, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    cluster.runForSeconds(10);
    return listKeys(cluster, "/data/").stream().filter(key -> !earlierKeys.contains(key)).toList();
  }

  private static void restoreCluster(UncheckedCluster cluster, RestoreFromArchive.Builder request) {
    assertThat(
            cluster
                .await(cluster.getAdmin().restoreFromArchiveAsync(request.build()))
                .getTopicCount())
        .isEqualTo(1);
  }

  private static void restoreAndDeleteTopic(
      UncheckedCluster cluster, RestoreFromArchive.Builder request) {
    restoreCluster(cluster, request);
    cluster.runForSeconds(10);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(60);
  }

  private static List<String> listSourceKeys(
      UncheckedCluster cluster, RestoreFromArchive.Builder request) {
    return listKeys(cluster, ClusterIds.formatId(request.getSourceClusterId()));
  }

  private static List<String> listKeys(UncheckedCluster cluster, String part) {
    return cluster.getArchive().getStore().listKeys("").stream()
        .filter(key -> key.contains(part))
        .toList();
  }

  private static long getPointAgeMillis(UncheckedCluster cluster) {
    return cluster.getHealth().getShardsList().stream()
        .mapToLong(Health.Shard::getRestorePointAgeMillis)
        .max()
        .orElseThrow();
  }
}
