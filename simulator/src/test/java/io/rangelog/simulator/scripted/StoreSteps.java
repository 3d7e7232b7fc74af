package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The steps of the tests that inject faults of the object store into an unchecked cluster. */
final class StoreSteps {
  private StoreSteps() {}

  static UncheckedCluster startCluster(long seed, int brokerCount) {
    return new UncheckedCluster(
        new RunBuilder(ArchivePlan.FIRST_SEED + seed)
            .setBrokerCount(brokerCount)
            .setRepairDelay(Duration.ofSeconds(5)),
        TopicSettings.getDefaultInstance());
  }

  /** Sends one record, and closes its stream. */
  static void closeRecord(UncheckedCluster cluster, int sequence) {
    assertThat(cluster.sendRecord(sequence, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    for (List<Integer> brokerIds : List.of(List.of(0, 1, 2), List.of(1, 2, 0))) {
      cluster.handOff(Keys.LOWER, brokerIds);
      cluster.handOff(Keys.UPPER, brokerIds);
    }
  }

  /** Returns the keys of the new Parquet objects. The local copies stay. */
  static List<String> archiveRecord(UncheckedCluster cluster, int sequence) {
    List<String> earlierKeys = listKeys(cluster, ".parquet");
    closeRecord(cluster, sequence);
    cluster.runForSeconds(15);
    TopicState topic = describeTopic(cluster);
    assertThat(topic.getArchivedSizeBytes()).isEqualTo(topic.getSizeBytes()).isPositive();
    return listKeys(cluster, ".parquet").stream()
        .filter(key -> !earlierKeys.contains(key))
        .toList();
  }

  static void shortenLocalRetention(UncheckedCluster cluster) {
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                TOPIC, TopicSettings.newBuilder().setLocalRetentionMillis(2_000).build()));
  }

  static void releaseAllStreams(UncheckedCluster cluster) {
    shortenLocalRetention(cluster);
    cluster.runForSeconds(30);
    TopicState topic = describeTopic(cluster);
    assertThat(topic.getReleasedSizeBytes()).isEqualTo(topic.getSizeBytes()).isPositive();
  }

  static void restartBroker(BrokerHost broker) {
    broker.crash();
    broker.start();
  }

  /** Destroys the cluster, restores it from the archive, and returns its records. */
  static List<String> restoreAndRead(UncheckedCluster cluster) {
    return restoreAndRead(cluster, cluster.replaceCluster(3));
  }

  static List<String> restoreAndRead(UncheckedCluster cluster, RestoreFromArchive.Builder request) {
    cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request.build()));
    return readRecords(cluster).stream()
        .filter(value -> !value.equals(ResumingConsumer.DATA_LOST))
        .toList();
  }

  static List<String> readRecords(UncheckedCluster cluster) {
    return cluster.readToEnd(StartPosition.earliest());
  }

  static TopicState describeTopic(UncheckedCluster cluster) {
    return cluster.await(cluster.getAdmin().describeTopicAsync(TOPIC, false));
  }

  static List<String> listKeys(UncheckedCluster cluster, String part) {
    return cluster.getArchive().getStore().listKeys("").stream()
        .filter(key -> key.contains(part))
        .toList();
  }

  static List<Health.Finding> listProblems(UncheckedCluster cluster) {
    Health health = cluster.getHealth();
    return Stream.concat(health.getFindingsList().stream(), health.getAdvisoriesList().stream())
        .toList();
  }

  static long getPointAgeMillis(UncheckedCluster cluster) {
    return cluster.getHealth().getShardsList().stream()
        .mapToLong(Health.Shard::getRestorePointAgeMillis)
        .max()
        .orElseThrow();
  }
}
