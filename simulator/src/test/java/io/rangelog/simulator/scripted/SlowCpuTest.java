package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LoopUsage;
import io.rangelog.simulated.SimulatedCpu;
import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.observation.ProtocolStep;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A broker whose CPU is saturated is slow, and not dead. */
@Execution(ExecutionMode.CONCURRENT)
class SlowCpuTest {
  @SeededTest
  void saturatedLeaderAndCoordinatorIsNotRecovered(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    int slowId = run.getCoordinatorId();
    run.handOff(Keys.UPPER, run.selectReplicas(0));
    run.startConsumers();
    run.startProducer("producer").startTraffic(Keys.ALL, Duration.ofMillis(2));
    int fenceCount = run.getStepCount(ProtocolStep.FENCE_COMMAND);
    EventLoop dataLoop = run.getBroker(slowId).getRunningBroker().dataLoop();
    LoopUsage before = dataLoop.getUsage();

    setCpuSpeed(run, slowId, 0.02);
    run.runFor(Duration.ofSeconds(1));
    LoopUsage usage = dataLoop.getUsage().subtract(before);
    run.runFor(Duration.ofSeconds(9));

    assertThat(usage.getBusyFraction()).isGreaterThan(0.9);
    assertThat(usage.getQueueingDelayNanos()).isGreaterThan(Duration.ofMillis(5).toNanos());
    assertThat(run.getStepCount(ProtocolStep.FENCE_COMMAND)).isEqualTo(fenceCount);
    run.finish();
  }

  @Test
  void topicWithoutAutoscalingLeavesTheLeaderThatItSaturates() {
    ScriptedRun run = new RunBuilder(1).start();
    int slowId = run.handOff(Keys.UPPER, run.selectReplicas(1)).getInitialBrokerIds().getFirst();
    run.startProducer("producer").startTraffic(Keys.ALL, Duration.ofMillis(2));

    setCpuSpeed(run, slowId, 0.03);
    run.runFor(Duration.ofSeconds(30));

    int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();
    assertThat(
            run.await(run.getAdmin().getClusterStatusAsync())
                .getBrokers(leaderId)
                .getUtilizationPercent())
        .as("the leader's utilization")
        .isLessThan(BrokerUtilization.SATURATED_PERCENT);
  }

  private static void setCpuSpeed(ScriptedRun run, int brokerId, double speed) {
    SimulatedCpu cpu = run.getProcess(brokerId).getCpu();
    cpu.setModel(BrokerCosts.createModel(1, BrokerCosts.TUNNEL_WRITE_NANOS, 1));
    cpu.setSpeed(speed);
  }
}
