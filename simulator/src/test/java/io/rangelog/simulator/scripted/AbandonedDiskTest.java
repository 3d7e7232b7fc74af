package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The founders are restored, and a broker that joined after their backup starts on its old disk.
 */
class AbandonedDiskTest {
  private static final String TOPIC = "topic";
  private static final int FOUNDER_COUNT = 3;

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(FOUNDER_COUNT).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);

  @Test
  void brokerDeliversAbandonedRecordsOnlyUntilItReachesTheRestoredCluster() {
    cluster.disableObservation();
    IntStream.range(0, FOUNDER_COUNT).forEach(_ -> cluster.addBroker());
    List<BrokerHost> founders = List.copyOf(cluster.getBrokers());
    runForSeconds(2);
    RangelogClient client = createClientHost("client").getSession().client();
    Admin admin = client.getAdmin();
    await(admin.createTopicAsync(TOPIC, 1, TopicSettings.newBuilder().setAutoscale(false).build()));
    founders.forEach(BrokerHost::crash);
    List<SimulatedDisk.Snapshot> backups =
        founders.stream().map(broker -> broker.getDisk().takeSnapshot()).toList();
    founders.forEach(BrokerHost::start);
    cluster.addBroker();
    BrokerHost later = cluster.getBrokers().getLast();
    runForSeconds(5);

    // The consumer is cut off while a stream of the later broker stores one record and is closed.
    handOff(admin, List.of(later.getBrokerId(), 1, 2));
    ClientHost reader = createClientHost("reader");
    Consumer consumer =
        await(
            reader
                .getSession()
                .client()
                .createConsumerAsync(
                    TOPIC, StartPosition.latest(), ConsumerOptions.createDefault()));
    runForSeconds(2);
    List<String> hosts = cluster.getBrokers().stream().map(BrokerHost::getHost).toList();
    network.partition(List.of(reader.getHost()), hosts);
    runForSeconds(6);
    await(
        await(client.createProducerAsync(TOPIC, "producer")).trySend(0, new byte[1], new byte[1]));
    handOff(admin, List.of(0, 1, 2));
    runForSeconds(2);

    later.crash();
    founders.forEach(broker -> broker.restoreDisk(backups.get(broker.getBrokerId())));
    founders.forEach(BrokerHost::start);
    runForSeconds(5);
    await(admin.restoreClusterAsync());
    await(admin.describeTopicAsync(TOPIC, false));

    network.heal();
    network.partition(List.of(reader.getHost(), later.getHost()), hosts.subList(0, FOUNDER_COUNT));
    later.start();
    runForSeconds(20);

    assertThat(consumer.pollNow()).as("records that the restore has removed").hasSize(1);
    network.heal();
    assertThatThrownBy(() -> runForSeconds(20)).hasStackTraceContaining("MembershipException");
  }

  private void handOff(Admin admin, List<Integer> brokerIds) {
    ForceOperations.Builder handoff =
        ForceOperations.newBuilder()
            .setKind(ForceOperations.Kind.HANDOFF)
            .setCount(1)
            .setKeyHash(0)
            .addAllTargetBrokerIds(brokerIds);
    await(admin.forceOperationsAsync(TOPIC, handoff.build()));
  }

  private ClientHost createClientHost(String host) {
    return new ClientHost(
        scheduler, network, host, ClientConfig.createBuilder(scenario.getSeedAddresses()));
  }

  private void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds).toNanos());
  }

  private <T> T await(CompletableFuture<T> future) {
    scheduler.runUntil(future::isDone, Duration.ofSeconds(30).toNanos());
    return future.resultNow();
  }
}
