package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.PackedObject;
import io.rangelog.archive.StoreClient;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.client.SendResult;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Steps of the tests in which several clusters use one archive. */
final class BackupSteps {
  private BackupSteps() {}

  /** Returns a cluster whose topic keeps its archived streams for 2 s on the brokers. */
  static UncheckedCluster startCluster(long seed, int brokerCount) {
    return new UncheckedCluster(
        new RunBuilder(ArchivePlan.FIRST_SEED + seed)
            .setBrokerCount(brokerCount)
            .setRepairDelay(Duration.ofSeconds(5)),
        TopicSettings.newBuilder().setLocalRetentionMillis(2_000).build());
  }

  /** Sends one record, and waits until a restore point has it. */
  static void backUpRecord(UncheckedCluster cluster, int sequence) {
    assertThat(cluster.sendRecord(sequence, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    cluster.runForSeconds(8);
  }

  /** Closes the open streams, and waits until they exist only in the archive. */
  static void releaseStreams(UncheckedCluster cluster) {
    cluster.await(cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    cluster.runForSeconds(20);
  }

  static void restoreCluster(UncheckedCluster cluster, RestoreFromArchive.Builder request) {
    cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request.build()));
  }

  /** Returns the values of {@code --branch} that {@code refusal} offers, the latest last. */
  static List<Long> listOfferedBranches(Throwable refusal) {
    return Pattern.compile("--branch (\\d+) \\(until ([^)]+)\\)")
        .matcher(refusal.getMessage())
        .results()
        .sorted(Comparator.comparing(match -> Instant.parse(match.group(2))))
        .map(match -> Long.parseLong(match.group(1)))
        .toList();
  }

  /** Returns the action that replaces all machines with their present images, and starts them. */
  static Runnable takeMachineImages(UncheckedCluster cluster) {
    List<BrokerHost> brokers = List.copyOf(cluster.getBrokers());
    List<Runnable> images =
        brokers.stream().map(broker -> broker.getDisk().takeMachineImage()).toList();
    return () -> {
      brokers.forEach(BrokerHost::losePower);
      images.forEach(Runnable::run);
      brokers.forEach(BrokerHost::start);
    };
  }

  /** Empties the disks of the shard's members, and accepts that loss. */
  static void loseShardMembers(UncheckedCluster cluster) {
    loseDisks(cluster, cluster.listShardMemberIds());
  }

  static void loseDisks(UncheckedCluster cluster, List<Integer> brokerIds) {
    for (BrokerHost broker : cluster.getBrokers(brokerIds)) {
      broker.wipeDisk();
    }
    for (BrokerHost broker : cluster.getBrokers(brokerIds)) {
      broker.start();
      broker.configureClusterId();
    }
    cluster.runForSeconds(10);
    // Only the last command ends the wait, so the others may fail.
    brokerIds.forEach(
        id ->
            cluster.await(
                cluster.getAdmin().declareBrokerLostAsync(id, true).handle((_, _) -> true)));
    cluster.runForSeconds(5);
  }

  static TopicState describeTopic(UncheckedCluster cluster) {
    return cluster.await(cluster.getAdmin().describeTopicAsync(TOPIC, false));
  }

  static List<String> listKeys(UncheckedCluster cluster, String part) {
    return cluster.getArchive().getStore().listKeys("").stream()
        .filter(key -> key.contains(part))
        .toList();
  }

  static RestorePoint readPoint(UncheckedCluster cluster, String key) {
    StoreClient client =
        new StoreClient() {
          @Override
          public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
            try {
              return CompletableFuture.completedFuture(
                  request.run(cluster.getArchive().getStore()));
            } catch (IOException e) {
              return CompletableFuture.failedFuture(e);
            }
          }
        };
    return Messages.parse(RestorePoint.parser(), PackedObject.readSingleFrame(client, key).join());
  }
}
