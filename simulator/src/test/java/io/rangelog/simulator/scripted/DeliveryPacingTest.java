package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

class DeliveryPacingTest {
  private static final int CONSUMER_COUNT = 100;

  @SeededTest
  void manyConsumersOnOneSocketGetAtMost200FramesPerSecondEach(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    ClientHost host = run.createClient(config -> config.setRack("rack0"));
    List<TestConsumer> consumers = new ArrayList<>();
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      consumers.add(
          new TestConsumer(run, host, StartPosition.earliest(), ConsumerOptions.createDefault()));
    }
    TestProducer producer = run.startProducer("producer");
    run.runFor(Duration.ofSeconds(1));
    FrameRules.Rule deliveries = run.getFrameRules().record(Frames.isDelivery());

    producer.startTraffic(Keys.ALL, Duration.ofMillis(1));
    run.runFor(Duration.ofMillis(500));

    assertThat(deliveries.getMatches().size() / CONSUMER_COUNT).isBetween(50, 100);
    producer.stopTraffic();
    run.runFor(Duration.ofMillis(100));
    TestConsumer.assertMaxDelay(consumers, producer, Duration.ofMillis(50));
  }
}
