package io.rangelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.ClusterTimeouts;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.NetworkConfig;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.checker.Checkers;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.scenario.FaultPlan;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.scenario.TopicPlan;
import io.rangelog.simulator.trace.LogCapture;
import io.rangelog.simulator.workload.Workload;
import io.rangelog.storage.StorageConfig;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scripted form of the regression seeds for repair, which no change of the schedule affects. */
class RepairRegressionTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private static final int BROKER_COUNT = 5;

  private final SimulationScenario scenario = createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final ClusterModel model = new ClusterModel(new History(), scheduler::getNowNanos);
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, network, model, scenario);

  private static SimulationScenario createScenario() {
    HistoryTopic topic = new HistoryTopic("topic", TimeUnit.DAYS.toNanos(7));
    return new SimulationScenario(
        /* seed= */ 1,
        BROKER_COUNT,
        BROKER_COUNT,
        /* rackCount= */ 3,
        /* shardCount= */ 1,
        /* ioLoopCount= */ 0,
        /* deliveryLoopCount= */ 1,
        /* clientCount= */ 1,
        /* maxPassDelayNanos= */ 1_000,
        /* syncDelayNanos= */ 1_000,
        /* maxClockSkewNanos= */ 1_000,
        /* durationNanos= */ 0,
        NetworkConfig.createDefault(),
        ClusterTimeouts.createDefault(),
        RaftConfig.createDefault(),
        CoordinatorConfig.createDefault(),
        StorageConfig.createForSimulation(16),
        DataPlaneConfig.createDefault(),
        List.of(new TopicPlan(topic, 1, false, 100, 1)),
        FaultPlan.NONE);
  }

  @Test
  void aLostHolderStaysListedUntilAMajorityIsComplete() {
    LogCapture.setSink(null);
    // DiskChecker fails the run if fewer than a majority of the listed replicas hold the end.
    Checkers _ = new Checkers(model);
    Workload workload = new Workload(scheduler, network, model.getHistory(), scenario);
    IntStream.range(0, BROKER_COUNT).forEach(_ -> cluster.addBroker());
    scheduler.runFor(5 * SECOND);
    StreamModel stream =
        model.getStreams().stream()
            .filter(each -> !each.isClosed() && !each.getBlocksAfter(0).isEmpty())
            .findFirst()
            .orElseThrow();
    List<Integer> brokerIds = stream.getInitialBrokerIds();

    // The third replica stays alive, but receives no more blocks.
    String laggingHost = Hosts.formatBrokerHost(brokerIds.get(2));
    Set<FrameType> blockTypes = Set.of(FrameType.STREAM_APPEND, FrameType.TRANSFER_RESPONSE);
    network.setInterceptor(
        frame ->
            frame.getDestinationHost().equals(laggingHost) && blockTypes.contains(frame.type())
                ? FrameInterceptor.Action.HOLD
                : FrameInterceptor.Action.DELIVER);
    assertThat(scheduler.runUntil(stream::isClosed, 30 * SECOND)).isTrue();
    assertThat(stream.countCompleteReplicas()).isEqualTo(2);
    // This holder is lost before it can report that its copy is complete.
    cluster.getBroker(brokerIds.get(1)).crash();
    workload.stop();

    scheduler.runFor(scenario.coordinator().maintenance().repairDelayNanos() + 10 * SECOND);
    network.setInterceptor(null);
    scheduler.runFor(20 * SECOND);
    assertThat(stream.getMetadata().brokerIds()).hasSize(3).doesNotContain(brokerIds.get(1));
    assertThat(stream.countCompleteReplicas()).isEqualTo(3);
  }
}
