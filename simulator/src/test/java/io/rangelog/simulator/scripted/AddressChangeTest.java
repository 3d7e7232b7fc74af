package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerHost;
import java.time.Duration;
import java.util.List;

/** Brokers restart at other addresses than the stored descriptors of their streams have. */
class AddressChangeTest {
  @SeededTest
  void recoveryCopiesTheLongestLogFromItsBrokersNewAddress(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(2);
    List<BrokerHost> replicas = run.getReplicaIds(Keys.UPPER).stream().map(run::getBroker).toList();

    replicas.subList(1, 3).forEach(BrokerHost::losePower);
    producer.send(Keys.UPPER);
    run.runFor(Duration.ofMillis(100));
    replicas.getFirst().losePower();
    replicas.getFirst().assignNewAddress();
    replicas.forEach(BrokerHost::start);

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void clientsFollowBrokersThatMoveInTurn(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    run.handOff(Keys.UPPER, List.of(3, 4, 5));
    run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));

    for (int brokerId = 1; brokerId < 6; brokerId++) {
      BrokerHost broker = run.getBroker(brokerId);
      broker.losePower();
      broker.assignNewAddress();
      broker.start();
      run.runFor(Duration.ofSeconds(3));
    }

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }
}
