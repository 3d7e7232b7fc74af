package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.produce.BatchProducer;
import io.rangelog.client.produce.SendBatch;
import io.rangelog.client.produce.SendTimeoutControl;
import io.rangelog.protocol.HashInterval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Counts the field reads of a kind of event, beside a backlog that a small window holds back. */
public final class EventCostScenario implements ToLongFunction<String> {
  private static final int TIMEOUT_MILLIS = 20_000;
  private static final int EVENT_COUNT = 8;
  private static final int VALUE_BYTES = 100;

  private final ClientSimulation simulation =
      new ClientSimulation(
          1,
          builder ->
              builder
                  .setConnectionWindowBytes(8 * VALUE_BYTES)
                  .setSendTimeout(Duration.ofMillis(TIMEOUT_MILLIS)));
  private final SequencedProducer producer =
      simulation.awaitResult(simulation.client.createProducerAsync(TOPIC, "outbox"));
  private final int recordCount;
  private CompletableFuture<SendResult> lastSend;
  private long nextSequence;

  /** The idle topics have no record. */
  public EventCostScenario(int recordCount, int idleTopicCount) {
    this.recordCount = recordCount;
    simulation.cluster.commitDelayNanos = Duration.ofMillis(200).toNanos();
    for (int index = 0; index < idleTopicCount; index++) {
      simulation.cluster.createTopic("idle-" + index);
      simulation.awaitResult(simulation.client.createProducerAsync("idle-" + index));
    }
    simulation.runForMillis(4000);
  }

  @Override
  public long applyAsLong(String event) {
    return switch (event) {
      case "acknowledgement" -> countRepeatedEvents(() -> {});
      case "rejection" -> countRepeatedEvents(this::stallLowerHalf);
      case "handoff" -> countRepeatedEvents(this::moveKeysAndReturnThem);
      case "reconnect" ->
          countRepeatedEvents(
              () -> simulation.network.resetConnections(link -> link.involvesHost("b0")));
      case "restart" -> countRepeatedEvents(this::restartBroker);
      case "timeout" -> countTimeouts();
      case "restarted timeout" -> countRestartedTimeouts();
      case "16 handoffs" -> countAdjacentHandoffs(4);
      case "256 handoffs" -> countAdjacentHandoffs(8);
      default -> throw new IllegalArgumentException("unknown event " + event);
    };
  }

  /** The first event may split a queue, which {@link #countAdjacentHandoffs} measures. */
  private long countRepeatedEvents(Runnable event) {
    sendBacklog();
    event.run();
    simulation.runForMillis(4000);
    return countReads(
        () -> {
          for (int count = 0; count < EVENT_COUNT; count++) {
            event.run();
            simulation.runForMillis(500);
          }
        });
  }

  /** Batches of one record expire in separate ticks, and the backlog behind them does not. */
  private long countTimeouts() {
    simulation.topic.stalledIntervals.put(HashInterval.ALL, true);
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int count = 0; count < EVENT_COUNT; count++) {
      sends.add(
          ((BatchProducer) producer)
              .sendInBatch(
                  new SendBatch(), nextSequence++, toBytes("key"), new byte[1], List.of()));
      simulation.runForMillis(250);
    }
    simulation.runForMillis(2000);
    sendBacklog();
    simulation.runForMillis(TIMEOUT_MILLIS - 5000);
    assertThat(sends).noneMatch(CompletableFuture::isDone);
    long readCount = countReads(() -> simulation.runForMillis(3000));
    assertThat(sends).allMatch(CompletableFuture::isCompletedExceptionally);
    return readCount;
  }

  private long countRestartedTimeouts() {
    ((SendTimeoutControl) producer).excludeQueueTime();
    sendBacklog();
    simulation.runForMillis(TIMEOUT_MILLIS + 1000);
    return countReads(() -> simulation.runForMillis(4000));
  }

  /** Hands off the lower half from one end, so that each handoff moves the same boundary. */
  private long countAdjacentHandoffs(int depth) {
    sendBacklog();
    simulation.cluster.commitDelayNanos = 0;
    long width = 1L << (Long.SIZE - 1 - depth);
    return countReads(
        () -> {
          for (long index = 0; index < 1 << depth; index++) {
            HashInterval interval = new HashInterval(index * width, (index + 1) * width - 1);
            simulation.topic.moveInterval(interval, 1);
            simulation.cluster.produceConnections.stream()
                .filter(connection -> connection.brokerIndex == 0)
                .forEach(connection -> connection.announceHandoff(simulation.topic, interval));
          }
          simulation.runForMillis(5);
        });
  }

  private void sendBacklog() {
    for (int index = 0; index < recordCount; index++) {
      lastSend = producer.trySend(nextSequence++, toBytes("key-" + index), new byte[VALUE_BYTES]);
    }
    simulation.runForMillis(500);
  }

  private long countReads(Runnable events) {
    long initialCount = FieldReadCounter.getReadCount();
    events.run();
    assertThat(lastSend).as("the last record of the backlog").isNotDone();
    return FieldReadCounter.getReadCount() - initialCount;
  }

  private void stallLowerHalf() {
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    simulation.runForMillis(250);
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);
  }

  private void moveKeysAndReturnThem() {
    simulation.topic.moveInterval(LOWER_HALF.getLowerHalf(), 1);
    simulation.runForMillis(500);
    simulation.topic.moveInterval(LOWER_HALF.getLowerHalf(), 0);
  }

  private void restartBroker() {
    simulation.brokers[0].crash();
    simulation.startBroker(0);
  }
}
