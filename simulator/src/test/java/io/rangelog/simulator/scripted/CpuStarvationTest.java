package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.observation.ProtocolStep;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** All brokers repeatedly wait for a core, sometimes for longer than their failure timeouts. */
@Execution(ExecutionMode.CONCURRENT)
class CpuStarvationTest {
  private static final int BROKER_COUNT = 6;
  private static final Duration SHORT_WAIT = Duration.ofMillis(200);
  private static final Duration LONG_WAIT = Duration.ofSeconds(1);

  @SeededTest
  void starvedBrokersKeepTheirCoordinatorAndStreams(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).start();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    starveBrokers(run, Duration.ofSeconds(3), -1);
    int coordinatorId = run.getCoordinatorId();
    int fenceCount = run.getStepCount(ProtocolStep.FENCE_COMMAND);

    Random random = new Random(seed);
    for (int round = 0; round < 12; round++) {
      int brokerId = round % 2 == 0 ? coordinatorId : random.nextInt(BROKER_COUNT);
      starveBrokers(run, LONG_WAIT, brokerId);
      run.getProcess(brokerId).resume();
      starveBrokers(run, LONG_WAIT, -1);
      assertThat(run.getCoordinatorId()).isEqualTo(coordinatorId);
    }

    assertThat(run.getStepCount(ProtocolStep.FENCE_COMMAND)).isEqualTo(fenceCount);
    run.finish();
  }

  @SeededTest
  void starvedBrokersReplaceAStalledLeaderAndCoordinator(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).start();
    run.handOff(Keys.UPPER, run.selectReplicas(0));
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    starveBrokers(run, Duration.ofSeconds(3), -1);

    starveBrokers(run, Duration.ofSeconds(15), run.getCoordinatorId());
    producer.stopTraffic();
    producer.waitForSends();

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofSeconds(10));
  }

  @SeededTest
  void failoverIsFastAgainAfterTheStarvation(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).start();
    starveBrokers(run, Duration.ofSeconds(5), -1);
    run.runFor(Duration.ofSeconds(10));
    run.handOff(Keys.UPPER, run.selectReplicas(0));
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    run.runFor(Duration.ofSeconds(1));

    run.getProcess(run.getCoordinatorId()).pause();
    run.runFor(Duration.ofSeconds(5));
    producer.stopTraffic();
    producer.waitForSends();

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofMillis(1500));
  }

  /**
   * Pauses each broker for {@link #SHORT_WAIT} in every period of twice that length, at staggered
   * times. The broker {@code stalledId}, or none for -1, is paused throughout and stays paused.
   */
  private static void starveBrokers(ScriptedRun run, Duration duration, int stalledId) {
    Duration step = SHORT_WAIT.multipliedBy(2).dividedBy(BROKER_COUNT);
    for (int stepIndex = 0; stepIndex < duration.dividedBy(step); stepIndex++) {
      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        SimulatedProcess process = run.getProcess(brokerId);
        if (brokerId == stalledId || (stepIndex + brokerId) % BROKER_COUNT < BROKER_COUNT / 2) {
          process.pause();
        } else {
          process.resume();
        }
      }
      run.runFor(step);
    }
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      if (brokerId != stalledId) {
        run.getProcess(brokerId).resume();
      }
    }
  }
}
