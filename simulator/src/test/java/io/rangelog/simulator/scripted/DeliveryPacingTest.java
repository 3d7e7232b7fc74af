package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.ReadFilter;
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

  @SeededTest
  void consumerWithoutAFilterDoesNotWaitForThePauseOfManyWithOne(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    ConsumerOptions options =
        ConsumerOptions.createDefault().withFilter(ReadFilter.VALUES_AND_PREFIX.toHeaderFilter());
    List<TestConsumer> filtered = new ArrayList<>();
    for (int index = 0; index < 2 * CONSUMER_COUNT; index++) {
      filtered.add(run.startConsumer(0, StartPosition.earliest(), options));
    }
    TestConsumer unfiltered = run.startConsumer(0);
    TestProducer producer = run.startProducer("producer");
    producer.enableHeaders();
    run.runFor(Duration.ofSeconds(1));
    FrameRules.Rule deliveries = run.getFrameRules().record(Frames.isDelivery());

    producer.startTraffic(Keys.ALL, Duration.ofMillis(1));
    run.runFor(Duration.ofMillis(300));

    assertThat(countFrames(deliveries, unfiltered))
        .isGreaterThan(3 * countFrames(deliveries, filtered.getFirst()));
    assertThat(countFrames(deliveries, filtered.getFirst())).isGreaterThan(5);
  }

  private static long countFrames(FrameRules.Rule rule, TestConsumer consumer) {
    return rule.getMatches().stream()
        .filter(frame -> frame.getDestinationHost().equals(consumer.getHostName()))
        .count();
  }
}
