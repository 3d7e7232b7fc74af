package io.rangelog.simulator.fault;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.client.ClientConfig;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.runtime.Disk;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.RunningBroker;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.scenario.TopicPlan;
import io.rangelog.simulator.workload.ClientHost;
import java.util.List;

/**
 * A second cluster, of one broker at the address of a stopped one, with the same topic names. The
 * checkers see its answers as that broker's, so any record that it acknowledges fails the run.
 */
public final class ForeignCluster {
  private static final String OPERATOR_HOST = "foreign-operator";

  private final SimulatedCluster otherCluster;
  private final SimulatedProcess process;
  private final Broker broker;
  private final ClientHost operator;

  public ForeignCluster(
      Scheduler scheduler,
      SimulatedNetwork network,
      SimulatedCluster cluster,
      BrokerHost stopped,
      int brokerId) {
    SimulationScenario scenario = cluster.getScenario();
    List<String> seeds = List.of(Hosts.formatBrokerAddress(stopped.getBrokerId()));
    otherCluster = cluster;
    process = scheduler.createProcess(stopped.getHost());
    Disk disk =
        new SimulatedDisk(scheduler.splitRandom())
            .mount(
                process.createLoop("foreign-disk"),
                failure -> {
                  throw new IllegalStateException("the disk of the foreign broker failed", failure);
                });
    broker =
        Broker.start(
            new BrokerConfig(
                ClusterConfig.createDefault(brokerId, stopped.getRack(), seeds.getFirst(), seeds)
                    .withShardCount(scenario.shardCount()),
                scenario.coordinator(),
                scenario.storage(),
                scenario.dataPlane()),
            new BrokerRuntime(
                process.createLoop("foreign-control"),
                process.createLoop("foreign-data"),
                List.of(process.createLoop("foreign-delivery")),
                network.attach(process),
                disk));
    broker.requestFormation();
    operator = new ClientHost(scheduler, network, OPERATOR_HOST, ClientConfig.createBuilder(seeds));
    for (TopicPlan plan : scenario.topics()) {
      var _ =
          operator
              .getSession()
              .client()
              .getAdmin()
              .createTopicAsync(plan.topic().name(), plan.rangeCount(), plan.createSettings());
    }
  }

  public void stopProcesses() {
    long otherClusterId = otherCluster.findClusterId();
    for (BrokerHost host : otherCluster.getBrokers()) {
      RunningBroker running = host.getRunningBroker();
      long clusterId = running == null ? ClusterIds.NONE : running.broker().getClusterId();
      if (clusterId != ClusterIds.NONE && clusterId != otherClusterId) {
        throw new Violation(
            Property.P5, "%s joined the second cluster at %s", host.getHost(), process.getHost());
      }
    }
    if (broker.getClusterId() == otherClusterId) {
      throw new Violation(
          Property.P5,
          "a broker with itself as its only seed joined the cluster that had used %s",
          process.getHost());
    }
    operator.getProcess().crash();
    process.crash();
  }
}
