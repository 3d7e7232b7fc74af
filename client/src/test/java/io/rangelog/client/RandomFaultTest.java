package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.toBytes;
import static io.rangelog.client.ClientSimulation.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.SendException.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Runs producers and a restarting consumer through random faults, and checks them against the log.
 */
class RandomFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("rangelog.client.seedCount", 60);
  private static final int RECORD_COUNT = 1500;
  private static final int KEY_COUNT = 23;

  @Test
  void storesAndDeliversEveryRecordOnceInSendOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runScenario(seed, Duration.ofSeconds(60));
    }
  }

  @Test
  void reportsTruthfulOutcomesWhenRecordsTimeOut() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runScenario(seed, Duration.ofMillis(300));
    }
  }

  private static void runScenario(int seed, Duration sendTimeout) {
    try {
      new Scenario(seed, sendTimeout).run();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + " failed", e);
    }
  }

  private static final class Scenario {
    private final ClientSimulation simulation;
    private final boolean allowsTimeouts;
    private final List<CompletableFuture<SendResult>> results = new ArrayList<>();
    private final List<String> consumedValues = new ArrayList<>();
    private CompletableFuture<Consumer> consumer;

    Scenario(int seed, Duration sendTimeout) {
      long windowBytes = seed % 2 == 0 ? 300 : 4 << 20;
      simulation =
          new ClientSimulation(
              seed,
              builder -> builder.setSendTimeout(sendTimeout).setConnectionWindowBytes(windowBytes));
      simulation.clientProcess.setMaxPassDelayNanos(200_000);
      allowsTimeouts = sendTimeout.toSeconds() == 0;
    }

    void run() {
      Producer automatic = simulation.createProducer();
      SequencedProducer sequenced =
          simulation.awaitResult(simulation.client.createProducerAsync(TOPIC, "outbox"));
      startConsumer(StartPosition.earliest());
      for (int number = 0; number < RECORD_COUNT; number++) {
        byte[] key = toBytes(getKey(number));
        byte[] value = toBytes(Integer.toString(number));
        results.add(
            number % KEY_COUNT % 2 == 0
                ? automatic.trySend(key, value)
                : sequenced.trySend(number ^ 5, key, value));
        simulation.scheduler.runFor(
            simulation.random.nextInt(number % 200 < 100 ? 200_000 : 8_000_000));
        if (simulation.random.nextInt(50) == 0) {
          simulation.injectFault();
        }
        if (simulation.random.nextInt(10) == 0) {
          pollOrRestartConsumer();
        }
      }
      simulation.runUntil(automatic.flushAsync()::isDone);
      simulation.runUntil(sequenced.flushAsync()::isDone);
      simulation.runForMillis(3000);
      checkLog();
      Cursor cursor = simulation.awaitResult(consumer).getCursor();
      consumedValues.addAll(simulation.readToEnd(StartPosition.after(cursor)));
      assertThat(groupByKey(consumedValues)).isEqualTo(groupByKey(simulation.topic.listValues()));
    }

    private void startConsumer(StartPosition start) {
      long prefetchBytes = 1L << simulation.random.nextInt(20);
      consumer =
          simulation.client.createConsumerAsync(
              TOPIC, start, ConsumerOptions.createDefault().withPrefetchBytes(prefetchBytes));
    }

    private void pollOrRestartConsumer() {
      if (!consumer.isDone()) {
        return;
      }
      RecordBatch batch = consumer.join().pollNow(1 + simulation.random.nextInt(60));
      for (ConsumerRecord record : batch) {
        consumedValues.add(toText(record.getValue()));
        if (simulation.random.nextInt(150) == 0) {
          consumer.join().close();
          startConsumer(StartPosition.after(batch.getCursorAfter(record)));
          return;
        }
      }
    }

    private void checkLog() {
      List<String> storedValues = simulation.topic.listValues();
      assertThat(storedValues).doesNotHaveDuplicates();
      List<String> acknowledgedValues = new ArrayList<>();
      for (int number = 0; number < RECORD_COUNT; number++) {
        if (!results.get(number).isCompletedExceptionally()) {
          acknowledgedValues.add(Integer.toString(number));
          continue;
        }
        SendException failure = (SendException) simulation.awaitFailure(results.get(number));
        assertThat(allowsTimeouts).as("%s", failure).isTrue();
        if (failure.getOutcome() == Outcome.NOT_STORED) {
          assertThat(storedValues.contains(Integer.toString(number)))
              .as("record %d is stored", number)
              .isFalse();
        }
      }
      List<String> storedAcknowledgedValues =
          storedValues.stream()
              .filter(value -> !results.get(Integer.parseInt(value)).isCompletedExceptionally())
              .toList();
      assertThat(groupByKey(storedAcknowledgedValues)).isEqualTo(groupByKey(acknowledgedValues));
    }

    private static String getKey(int number) {
      return "key-" + number % KEY_COUNT;
    }

    private static Map<String, List<String>> groupByKey(List<String> values) {
      return values.stream()
          .collect(Collectors.groupingBy(value -> getKey(Integer.parseInt(value))));
    }
  }
}
