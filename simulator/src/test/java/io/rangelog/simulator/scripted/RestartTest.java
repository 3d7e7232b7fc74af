package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.simulator.cluster.BrokerHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A broker whose machine has not rebooted needs no peer to confirm its disk. */
@Execution(ExecutionMode.CONCURRENT)
class RestartTest {
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(3);

  @SeededTest
  void twoOfThreeKilledBrokersServeAtOnce(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));
    run.runFor(Duration.ofSeconds(1));
    List<BrokerHost> brokers =
        new ArrayList<>(run.getReplicaIds(Keys.UPPER).stream().map(run::getBroker).toList());
    BrokerHost absent = brokers.remove((int) (seed % 3));
    absent.crash();

    for (int round = 0; round < 3; round++) {
      brokers.forEach(BrokerHost::crash);
      brokers.forEach(BrokerHost::start);
      run.runFor(MAX_RESTART_DELAY.multipliedBy(2));
    }

    absent.start();
    run.finish();
    TestConsumer.assertMaxDelay(consumers, producer, MAX_RESTART_DELAY);
  }

  @SeededTest
  void deadBrokerBlocksNoKillOrRebootOfAnother(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    int deadId = run.getReplicaIds(Keys.UPPER).get((int) (seed % 3));
    run.getBroker(deadId).losePower();

    for (boolean reboots : List.of(false, true)) {
      for (int offset = 1; offset < 6; offset++) {
        BrokerHost broker = run.getBroker((deadId + offset) % 6);
        if (reboots) {
          broker.losePower();
        } else {
          broker.crash();
        }
        broker.start();
        run.runFor(Duration.ofSeconds(1));
        assertThat(broker.getMemberStatus()).isNotNull().returns(true, MemberStatus::serving);
        run.runFor(MAX_RESTART_DELAY);
      }
    }

    run.finish();
    TestConsumer.assertMaxDelay(consumers, producer, MAX_RESTART_DELAY);
  }

  @SeededTest
  void clusterServesOnceTheLastRebootedBrokerReturns(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(3);
    run.runFor(Duration.ofSeconds(1));
    List<BrokerHost> brokers =
        run.selectReplicas((int) (seed % 3)).stream().map(run::getBroker).toList();
    brokers.forEach(BrokerHost::losePower);

    for (BrokerHost broker : brokers) {
      run.runFor(Duration.ofSeconds(10));
      broker.start();
    }
    producer.sendBacklog(1);

    run.finish();
    TestConsumer.assertMaxDelay(consumers, producer, MAX_RESTART_DELAY);
  }
}
