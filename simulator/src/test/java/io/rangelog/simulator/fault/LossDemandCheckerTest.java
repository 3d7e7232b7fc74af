package io.rangelog.simulator.fault;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.Redundancy;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.trace.LogCapture;
import io.rangelog.simulator.workload.Workload;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LossDemandCheckerTest {
  private static final String TOPIC_REFUSAL =
      "may lose acknowledged records of topic 'topic0', since";
  private static final String SHARD_REFUSAL = "may lose committed metadata of shard 0, since";

  @Test
  void demandIsJustifiedOnlyByTheSecondLostDiskOfThree() {
    LogCapture.setSink(null);
    SimulationScenario scenario =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(SimulationScenario::draw)
            .filter(each -> each.brokerCount() == 3)
            .findFirst()
            .orElseThrow();
    Scheduler scheduler = new Scheduler(scenario.seed());
    SimulatedNetwork network = new SimulatedNetwork(scheduler);
    ClusterModel model = new ClusterModel(new History(), scheduler::getNowNanos);
    SimulatedCluster cluster = new SimulatedCluster(scheduler, network, model, scenario);
    Redundancy redundancy = new Redundancy(cluster, model, scenario.shardCount());
    LossBudget budget = new LossBudget(scheduler, cluster, model, redundancy, 3);
    LossDemandChecker checker = new LossDemandChecker(cluster, model, budget);
    Workload _ = new Workload(scheduler, network, model.getHistory(), scenario);
    IntStream.range(0, 3).forEach(_ -> cluster.addBroker());
    scheduler.runFor(TimeUnit.SECONDS.toNanos(5));

    cluster.getBroker(0).destroy();
    cluster.getBroker(1).losePower();
    cluster.getBroker(1).start();
    for (String refusal : List.of(TOPIC_REFUSAL, SHARD_REFUSAL)) {
      assertThatThrownBy(() -> checker.checkRefusal(refusal, List.of()))
          .isInstanceOf(Violation.class);
    }

    cluster.getBroker(1).destroy();
    checker.checkRefusal(TOPIC_REFUSAL, List.of());
    checker.checkRefusal(SHARD_REFUSAL, List.of());
  }
}
