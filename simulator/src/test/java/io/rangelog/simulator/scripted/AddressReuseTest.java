package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.fault.ForeignCluster;
import java.time.Duration;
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
      ForeignCluster foreignCluster = run.startForeignCluster(broker);
      run.runFor(Duration.ofSeconds(3));
      foreignCluster.stopProcesses();
      broker.start();
      run.runFor(Duration.ofSeconds(3));
    }

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }
}
