package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.ClusterStatus;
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
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * The topic's shard has a fork, and forgets it at an accepted loss. The group's shard survives, so
 * it starts no epoch, and a worker without a running consumer keeps the forgotten timeline.
 */
@Execution(ExecutionMode.CONCURRENT)
class ForgottenForkTest {
  private static final String TOPIC = "topic";
  private static final int BROKER_COUNT = 11;
  private static final int SHARD_COUNT = 3;
  private static final GroupOptions LONG_SESSION =
      GroupOptions.createDefault()
          .withSessionTimeout(Duration.ofMinutes(5))
          .withProcessingTimeout(Duration.ofMinutes(5));

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(BROKER_COUNT).setShardCount(SHARD_COUNT).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
  private final MemoryCheckpointStore store = new MemoryCheckpointStore();
  private final List<String> producedValues = new ArrayList<>();
  private final List<String> output = new ArrayList<>();
  private List<Integer> topicShardMemberIds = List.of();
  private String groupName = "";
  private int clientCount;

  @BeforeEach
  void createTopicWithFork() {
    cluster.disableObservation();
    IntStream.range(0, BROKER_COUNT).forEach(_ -> cluster.addBroker());
    runForSeconds(2);
    TopicSettings settings = TopicSettings.newBuilder().setAutoscale(false).build();
    awaitResult(createClient().getAdmin().createTopicAsync(TOPIC, 1, settings));
    runForSeconds(1);
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(broker -> broker.getDisk().moveToNewMachine());
    cluster.getBrokers().forEach(BrokerHost::start);
    awaitResult(createClient().getAdmin().restoreClusterAsync());
    runForSeconds(5);

    ClusterStatus status = awaitResult(createClient().getAdmin().getClusterStatusAsync());
    topicShardMemberIds =
        status.getShards(ShardIds.getShardOfTopic(TOPIC, SHARD_COUNT)).getMemberBrokerIdsList();
    groupName =
        IntStream.range(0, 100)
            .mapToObj(index -> "group" + index)
            .filter(name -> keepsMajority(status, name))
            .findFirst()
            .orElseThrow();
    List<Integer> replicaIds =
        IntStream.range(0, BROKER_COUNT)
            .boxed()
            .filter(brokerId -> !topicShardMemberIds.contains(brokerId))
            .limit(3)
            .toList();
    ForceOperations handoff =
        ForceOperations.newBuilder()
            .setKind(ForceOperations.Kind.HANDOFF)
            .setCount(1)
            .addAllTargetBrokerIds(replicaIds)
            .build();
    awaitResult(createClient().getAdmin().forceOperationsAsync(TOPIC, handoff));
    produceRecords();
  }

  @Test
  void lateCommitDoesNotLowerTheKeysOfAnotherWorker() {
    GroupConsumer stale = joinGroup(createClient(), LONG_SESSION);
    GroupConsumer current = joinGroup(createClient(), LONG_SESSION);
    runForSeconds(3);
    GroupBatch batch = waitForBatch(stale);
    stale.discardPrefetchedRecords();
    rebuildTopicShard();
    processRecords(current);

    writeOutput(batch);
    assertThat(awaitResult(stale.commitAsync(batch))).isTrue();
    awaitResult(current.closeAsync());
    awaitResult(stale.closeAsync());
    processRecords(joinGroup(createClient(), LONG_SESSION));

    assertThat(output).containsExactlyInAnyOrderElementsOf(producedValues);
  }

  @Test
  void staleWorkerTakesOverKeysAtTheirCommittedPositions() {
    GroupConsumer stale = joinGroup(createClient(), LONG_SESSION);
    GroupConsumer current = joinGroup(createClient(), LONG_SESSION);
    processRecords(stale);
    stale.discardPrefetchedRecords();
    rebuildTopicShard();
    processRecords(current);

    awaitResult(current.closeAsync());
    runForSeconds(3);
    processRecords(stale);

    assertThat(output).containsExactlyInAnyOrderElementsOf(producedValues);
  }

  @Test
  void staleWorkerClaimsARowThatTheGroupHasNotSeen() {
    GroupConsumer stale = joinGroup(createClient(), LONG_SESSION.withCheckpointStore(store));
    storeRecords(stale);
    stale.rewind();
    rebuildTopicShard();
    ClientHost host = createHost();
    GroupConsumer current =
        joinGroup(
            host.getSession().client(), GroupOptions.createDefault().withCheckpointStore(store));
    GroupBatch batch = waitForBatch(current);

    storeBatch(current, batch);
    host.getProcess().crash();
    runForSeconds(6);
    storeRecords(stale);

    assertThat(output).containsExactlyInAnyOrderElementsOf(producedValues);
  }

  @Test
  void storeIsRefusedAfterARestoreFromBeforeTheLoss() {
    GroupOptions options = GroupOptions.createDefault().withCheckpointStore(store);
    GroupConsumer worker = joinGroup(createClient(), options);
    storeRecords(worker);
    awaitResult(worker.closeAsync());
    cluster.getBrokers().forEach(BrokerHost::crash);
    List<SimulatedDisk.Snapshot> backups =
        cluster.getBrokers().stream().map(broker -> broker.getDisk().takeSnapshot()).toList();
    cluster.getBrokers().forEach(BrokerHost::start);
    runForSeconds(5);
    rebuildTopicShard();
    worker = joinGroup(createClient(), options);
    storeRecords(worker);
    awaitResult(worker.closeAsync());

    cluster.getBrokers().forEach(broker -> broker.restoreDisk(backups.get(broker.getBrokerId())));
    cluster.getBrokers().forEach(broker -> broker.getDisk().moveToNewMachine());
    cluster.getBrokers().forEach(BrokerHost::start);
    awaitResult(createClient().getAdmin().restoreClusterAsync());
    runForSeconds(5);

    assertThatThrownBy(() -> storeRecords(joinGroup(createClient(), options)))
        .hasMessageContaining("CURSOR_DIVERGED");

    assertThat(output).containsExactlyInAnyOrderElementsOf(producedValues);
  }

  private boolean keepsMajority(ClusterStatus status, String name) {
    List<Integer> memberIds =
        status
            .getShards(ShardIds.getShardOfGroup(TOPIC, name, SHARD_COUNT))
            .getMemberBrokerIdsList();
    return memberIds.stream().filter(topicShardMemberIds::contains).count() * 2 < memberIds.size();
  }

  /** Destroys all members of the topic's shard, accepts the loss, and produces more records. */
  private void rebuildTopicShard() {
    topicShardMemberIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    runForSeconds(5);
    RangelogClient client = createClient();
    topicShardMemberIds.forEach(
        brokerId -> awaitResult(client.getAdmin().declareBrokerLostAsync(brokerId, true)));
    runForSeconds(10);
    produceRecords();
  }

  private void produceRecords() {
    Producer producer = awaitResult(createClient().createProducerAsync(TOPIC));
    for (String key : Keys.ALL) {
      String value = key + "/" + producedValues.size();
      producedValues.add(value);
      awaitResult(producer.trySend(key.getBytes(UTF_8), value.getBytes(UTF_8)));
    }
  }

  private GroupConsumer joinGroup(RangelogClient client, GroupOptions options) {
    return awaitResult(client.joinGroupAsync(TOPIC, groupName, options));
  }

  private GroupBatch waitForBatch(GroupConsumer worker) {
    GroupBatch batch = ResumingConsumer.pollPastLosses(worker);
    for (int pollCount = 0; pollCount < 10 && batch.isEmpty(); pollCount++) {
      runForSeconds(1);
      batch = ResumingConsumer.pollPastLosses(worker);
    }
    assertThat(batch).isNotEmpty();
    return batch;
  }

  private void processRecords(GroupConsumer worker) {
    for (int pollCount = 0; pollCount < 10; pollCount++) {
      GroupBatch batch = ResumingConsumer.pollPastLosses(worker);
      writeOutput(batch);
      assertThat(awaitResult(worker.commitAsync(batch))).isTrue();
      scheduler.runFor(Duration.ofMillis(500).toNanos());
    }
  }

  private void storeRecords(GroupConsumer worker) {
    for (int pollCount = 0; pollCount < 10; pollCount++) {
      storeBatch(worker, ResumingConsumer.pollPastLosses(worker));
      scheduler.runFor(Duration.ofMillis(500).toNanos());
    }
  }

  private void storeBatch(GroupConsumer worker, GroupBatch batch) {
    worker.commit(
        batch,
        (_, _, expected, next) -> store.commitCheckpoint(expected, next, () -> writeOutput(batch)));
  }

  private void writeOutput(GroupBatch batch) {
    batch.forEach(record -> output.add(new String(record.getValue(), UTF_8)));
  }

  private RangelogClient createClient() {
    return createHost().getSession().client();
  }

  private ClientHost createHost() {
    ClientConfig.Builder config = ClientConfig.createBuilder(scenario.getSeedAddresses());
    return new ClientHost(scheduler, network, "client" + clientCount++, config);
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
