package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.ReleasePolicy;
import io.rangelog.simulator.cluster.SimulatedArchive;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A cluster with one topic of two ranges, for tests that lose acknowledged records. It has none of
 * the checkers of {@link ScriptedRun}. The value of each record is its sequence.
 */
final class UncheckedCluster {
  static final String TOPIC = "topic";

  private final SimulationScenario scenario;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final boolean usesTokens;
  private int clientCount;

  UncheckedCluster(RunBuilder builder, TopicSettings settings) {
    this(builder, settings, FeatureVersion.NEWEST);
  }

  /** The brokers support no later feature version than {@code version}. */
  UncheckedCluster(RunBuilder builder, TopicSettings settings, FeatureVersion version) {
    this(builder, settings, version, /* tokens= */ null);
  }

  /** With {@code tokens}, clients use the token "admin" unless they name another. */
  UncheckedCluster(
      RunBuilder builder, TopicSettings settings, FeatureVersion version, TokenTable tokens) {
    usesTokens = tokens != null;
    scenario = builder.createScenario();
    scheduler = new Scheduler(scenario.seed());
    network = new SimulatedNetwork(scheduler, scenario.network());
    cluster =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
    cluster.disableObservation();
    if (usesTokens) {
      cluster.requireTokens(tokens);
    }
    cluster.setReleasePolicy(
        new ReleasePolicy() {
          @Override
          public int selectWireVersion(int brokerId) {
            return version.getWireVersion();
          }
        });
    IntStream.range(0, scenario.founderCount()).forEach(_ -> cluster.addBroker());
    runForSeconds(2);
    await(getAdmin().createTopicAsync(TOPIC, 2, settings.toBuilder().setAutoscale(false).build()));
  }

  UncheckedCluster(long seed, int brokerCount) {
    this(new RunBuilder(seed).setBrokerCount(brokerCount), TopicSettings.getDefaultInstance());
  }

  void addBroker() {
    cluster.addBroker();
  }

  List<BrokerHost> getBrokers() {
    return cluster.getBrokers();
  }

  List<BrokerHost> getBrokers(List<Integer> brokerIds) {
    return brokerIds.stream().map(cluster::getBroker).toList();
  }

  SimulatedArchive getArchive() {
    return cluster.findArchive().orElseThrow();
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  List<Integer> listShardMemberIds() {
    ClusterStatus status = await(getAdmin().getClusterStatusAsync());
    return status
        .getShards(ShardIds.getShardOfTopic(TOPIC, status.getShardsCount()))
        .getMemberBrokerIdsList();
  }

  /** Returns three brokers that are no members of the topic's shard. */
  List<Integer> selectNonMemberIds() {
    List<Integer> memberIds = listShardMemberIds();
    return IntStream.range(0, getBrokers().size())
        .boxed()
        .filter(id -> !memberIds.contains(id))
        .limit(3)
        .toList();
  }

  static Map<BrokerHost, SimulatedDisk.Snapshot> takeSnapshots(List<BrokerHost> brokers) {
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
    brokers.forEach(broker -> snapshots.put(broker, broker.getDisk().takeSnapshot()));
    return snapshots;
  }

  /** Kills the brokers, and starts their snapshots on new machines. */
  static void startOnNewMachines(Map<BrokerHost, SimulatedDisk.Snapshot> snapshots) {
    snapshots.forEach(BrokerHost::restoreDisk);
    snapshots.keySet().forEach(broker -> broker.getDisk().moveToNewMachine());
    snapshots.keySet().forEach(BrokerHost::start);
  }

  /** Destroys all brokers, and starts an empty cluster. Returns the request that restores it. */
  RestoreFromArchive.Builder replaceCluster(int brokerCount) {
    long sourceId = cluster.findClusterId();
    cluster.replaceCluster(brokerCount);
    runForSeconds(2);
    return RestoreFromArchive.newBuilder().setUri("simulated").setSourceClusterId(sourceId);
  }

  long getWallClockNanos() {
    return SimulatedProcess.EPOCH_NANOS + scheduler.getNowNanos();
  }

  void declareRestore() {
    await(getAdmin().restoreClusterAsync());
  }

  void destroyAndAccept(List<Integer> brokerIds) {
    getBrokers(brokerIds).forEach(BrokerHost::destroy);
    runForSeconds(5);
    brokerIds.forEach(id -> await(getAdmin().declareBrokerLostAsync(id, true)));
  }

  void handOff(String key, List<Integer> brokerIds) {
    startHandoff(key, brokerIds);
    runForSeconds(2);
  }

  void startHandoff(String key, List<Integer> brokerIds) {
    ForceOperations handoff =
        ForceOperations.newBuilder()
            .setKind(ForceOperations.Kind.HANDOFF)
            .setCount(1)
            .setKeyHash(Keys.hashKey(key))
            .addAllTargetBrokerIds(brokerIds)
            .build();
    await(getAdmin().forceOperationsAsync(TOPIC, handoff));
  }

  /** Sends from a new client, which reports no earlier sequence as acknowledged. */
  SendResult sendRecord(int sequence, String key) {
    ClientHost host = createHost();
    try {
      return await(startSend(createProducer(host), sequence, key));
    } finally {
      host.getProcess().crash();
    }
  }

  SequencedProducer createProducer(ClientHost host) {
    return await(host.getSession().client().createProducerAsync(TOPIC, "producer"));
  }

  static CompletableFuture<SendResult> startSend(
      SequencedProducer producer, int sequence, String key) {
    return producer.trySend(
        sequence, key.getBytes(UTF_8), Integer.toString(sequence).getBytes(UTF_8));
  }

  List<String> readToEnd(StartPosition start) {
    return ResumingConsumer.readToEnd(createHost(), TOPIC, start);
  }

  Cursor resolveEndCursor() {
    return Cursor.parse(
        await(createClient().resolveCursorAsync(TOPIC, StartPosition.latest())).encode());
  }

  Health getHealth() {
    return await(getAdmin().getHealthWithoutAsync(List.of()));
  }

  Admin getAdmin() {
    return createClient().getAdmin();
  }

  Admin getAdmin(int brokerId) {
    return createHost(List.of(Hosts.formatBrokerAddress(brokerId)))
        .getSession()
        .client()
        .getAdmin();
  }

  RangelogClient createClient() {
    return createHost().getSession().client();
  }

  ClientHost createHost() {
    return createHost(cluster.getScenario().getSeedAddresses());
  }

  ClientHost createHost(List<String> seedAddresses) {
    return createHost(seedAddresses, "admin");
  }

  ClientHost createHostWithToken(String token) {
    return createHost(scenario.getSeedAddresses(), token);
  }

  private ClientHost createHost(List<String> seedAddresses, String token) {
    ClientConfig.Builder config = ClientConfig.createBuilder(seedAddresses);
    if (usesTokens) {
      config.setSecurity(ClientSecurity.createTls(null).withToken(token));
    }
    return new ClientHost(scheduler, network, "client" + clientCount++, config);
  }

  void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds).toNanos());
  }

  <T> T await(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofSeconds(90).toNanos())).isTrue();
    return future.join();
  }
}
