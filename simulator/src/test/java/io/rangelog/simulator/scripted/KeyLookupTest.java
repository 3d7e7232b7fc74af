package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** {@code getLatest} answers with a key's latest record, or fails. */
class KeyLookupTest {
  @Test
  void findsTheLatestRecordAcrossMoreRunsThanOnePageLists() {
    UncheckedCluster cluster = new UncheckedCluster(1, 3);
    RangelogClient client = cluster.createClient();
    String sibling = Keys.ALL.get(1);
    assertThat(getValue(cluster, client, Keys.LOWER)).isEmpty();
    cluster.sendRecord(0, Keys.LOWER);
    cluster.sendRecord(1, Keys.LOWER);
    assertThat(getValue(cluster, client, Keys.LOWER)).contains("1");

    for (int index = 0; index < 40; index++) {
      cluster.handOff(Keys.LOWER, List.of(index % 3, (index + 1) % 3, (index + 2) % 3));
      cluster.sendRecord(2 + index, sibling);
    }

    assertThat(getValue(cluster, client, Keys.LOWER)).contains("1");
    assertThat(getValue(cluster, client, sibling)).contains("41");
    assertThat(getValue(cluster, client, "absent")).isEmpty();
  }

  @SeededTest
  void leaderThatIsCutOffFromItsFollowersDoesNotAnswer(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 9);
    List<Integer> replicaIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, replicaIds);
    cluster.sendRecord(0, Keys.LOWER);
    RangelogClient client = cluster.createClient();
    assertThat(getValue(cluster, client, Keys.LOWER)).contains("0");
    List<String> otherHosts =
        new ArrayList<>(cluster.getBrokers().stream().map(BrokerHost::getHost).toList());
    String leaderHost = otherHosts.remove((int) replicaIds.getFirst());

    cluster.getNetwork().partition(List.of(leaderHost), otherHosts);
    cluster.sendRecord(1, Keys.LOWER);

    assertThat(getValue(cluster, client, Keys.LOWER)).contains("1");
  }

  @SeededTest
  void clientThatCannotReachTheLeaderAsksOtherBrokers(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 3);
    cluster.handOff(Keys.LOWER, List.of(1, 2, 0));
    ClientHost host = cluster.createHost();
    cluster
        .getNetwork()
        .partition(List.of(host.getHost()), List.of(cluster.getBrokers().get(1).getHost()));

    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.sendRecord(sequence, Keys.LOWER);
      assertThat(getValue(cluster, host.getSession().client(), Keys.LOWER)).contains("" + sequence);
    }
  }

  @SeededTest
  void unavailableNewerRunIsNotSkipped(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 9);
    List<Integer> replicaIds = sendToTwoStreams(cluster);

    cluster.getBrokers(replicaIds).forEach(BrokerHost::crash);
    assertThatThrownBy(() -> getValue(cluster, cluster.createClient(), Keys.LOWER))
        .hasMessageContaining("TIMEOUT");

    cluster.getBrokers(replicaIds).getLast().start();
    assertThat(getValue(cluster, cluster.createClient(), Keys.LOWER)).contains("1");
  }

  @SeededTest
  void lostRunFailsOnlyTheKeysWithoutANewerRecord(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 9);
    List<Integer> replicaIds = sendToTwoStreams(cluster);
    RangelogClient client = cluster.createClient();
    assertThat(getValue(cluster, client, Keys.LOWER)).contains("1");
    String newerKey = Keys.ALL.get(1);
    cluster.sendRecord(10, newerKey);

    cluster.destroyAndAccept(replicaIds);
    cluster.runForSeconds(10);

    assertThat(getValue(cluster, client, newerKey)).contains("10");
    assertThatThrownBy(() -> getValue(cluster, client, Keys.LOWER))
        .hasMessageContaining("DATA_LOST");
    cluster.sendRecord(2, Keys.LOWER);
    cluster.handOff(Keys.LOWER, cluster.listShardMemberIds().subList(1, 4));
    assertThat(getValue(cluster, client, Keys.LOWER)).contains("2");
  }

  @SeededTest
  void findsARecordThatExistsOnlyInTheArchive(long seed) {
    UncheckedCluster cluster = StoreSteps.startCluster(seed, 3);
    cluster.sendRecord(0, Keys.LOWER);
    StoreSteps.archiveRecord(cluster, 1);
    StoreSteps.releaseAllStreams(cluster);

    assertThat(getValue(cluster, cluster.createClient(), Keys.LOWER)).contains("1");
    assertThat(getValue(cluster, cluster.createClient(), Keys.ALL.get(1))).isEmpty();
  }

  @Test
  void hungStoreDelaysNoLookupOfALocalRecord() {
    UncheckedCluster cluster = StoreSteps.startCluster(1, 3);
    StoreSteps.archiveRecord(cluster, 0);
    StoreSteps.releaseAllStreams(cluster);
    long hangNanos = Duration.ofMinutes(10).toNanos();
    cluster.getArchive().getStore().setDelayNanos(hangNanos, hangNanos);
    RangelogClient client = cluster.createClient();
    for (int count = 0; count < 2_000; count++) {
      var _ = client.getLatestAsync(TOPIC, Keys.LOWER.getBytes(UTF_8));
    }
    cluster.runForSeconds(5);
    cluster.sendRecord(1, Keys.UPPER);
    long startNanos = cluster.getWallClockNanos();

    assertThat(getValue(cluster, client, Keys.UPPER)).contains("1");
    assertThat(Duration.ofNanos(cluster.getWallClockNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void expiredRecordIsAbsent() {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(3),
            TopicSettings.newBuilder().setRetentionMillis(10_000).build());
    RangelogClient client = cluster.createClient();
    cluster.sendRecord(0, Keys.LOWER);
    assertThat(getValue(cluster, client, Keys.LOWER)).contains("0");

    cluster.runForSeconds(30);

    assertThat(getValue(cluster, client, Keys.LOWER)).isEmpty();
  }

  @Test
  void cachedRoutesDoNotAnswerForADeletedTopic() {
    UncheckedCluster cluster = new UncheckedCluster(1, 3);
    RangelogClient client = cluster.createClient();
    cluster.sendRecord(0, Keys.LOWER);
    assertThat(getValue(cluster, client, Keys.LOWER)).contains("0");

    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    assertThatThrownBy(() -> getValue(cluster, client, Keys.LOWER))
        .hasMessageContaining("TOPIC_NOT_FOUND");

    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    assertThat(getValue(cluster, client, Keys.LOWER)).isEmpty();
  }

  /** Leaves record 1 in a closed stream whose only copies are on the returned brokers. */
  private static List<Integer> sendToTwoStreams(UncheckedCluster cluster) {
    List<Integer> memberIds = cluster.listShardMemberIds().subList(0, 3);
    List<Integer> otherIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, memberIds);
    cluster.handOff(Keys.UPPER, memberIds);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.handOff(Keys.LOWER, otherIds);
    cluster.sendRecord(1, Keys.LOWER);
    cluster.handOff(Keys.LOWER, memberIds);
    return otherIds;
  }

  private static Optional<String> getValue(
      UncheckedCluster cluster, RangelogClient client, String key) {
    return cluster
        .await(client.getLatestAsync(TOPIC, key.getBytes(UTF_8)))
        .map(record -> new String(record.getValue(), UTF_8));
  }
}
