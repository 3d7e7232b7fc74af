package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.fault.ForeignCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Other clusters with the same topic name run at the addresses of stopped brokers. */
@Execution(ExecutionMode.CONCURRENT)
class AddressReuseTest {
  @SeededTest
  void reuseOfEachAddressInTurnStopsNoBrokerOrClient(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));

    for (int brokerId : run.selectReplicas(0)) {
      BrokerHost broker = run.getBroker(brokerId);
      broker.crash();
      runForeignCluster(run, broker);
      broker.start();
      run.runFor(Duration.ofSeconds(3));
    }

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void restartedBrokerSurvivesADifferentClusterAtEachOfItsSeeds(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(1);
    List<BrokerHost> peers = List.of(run.getBroker(1), run.getBroker(2));
    peers.forEach(BrokerHost::crash);
    run.getBroker(0).crash();
    run.getBroker(0).start();

    peers.forEach(peer -> runForeignCluster(run, peer));

    peers.forEach(BrokerHost::start);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void wipedBrokerIgnoresAnotherClusterAtItsOnlyReachableSeed(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(1);
    run.runFor(Duration.ofSeconds(1));

    run.getBroker(0).crash();
    run.getProcess(1).pause();
    run.getBroker(2).wipeDisk();
    run.getBroker(2).start();
    runForeignCluster(run, run.getBroker(0));
    run.getProcess(1).resume();
    run.getBroker(0).start();

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  private static void runForeignCluster(ScriptedRun run, BrokerHost stopped) {
    ForeignCluster foreignCluster = run.startForeignCluster(stopped);
    run.runFor(Duration.ofSeconds(3));
    foreignCluster.stopProcesses();
  }
}
