package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A consumer of text values that continues after each {@code DATA_LOST}. */
final class ResumingConsumer {
  /** Stands for one such error among the values. */
  static final String DATA_LOST = "DATA_LOST";

  private static final int POLL_COUNT = 50;

  private final ClientSession session;
  private final String topic;
  private final List<DataLostException> lossErrors = new ArrayList<>();
  private final ConsumerOptions options;
  private Consumer consumer;

  ResumingConsumer(ClientHost host, String topic, StartPosition start, ConsumerOptions options) {
    this.session = host.getSession();
    this.topic = topic;
    this.options = options;
    this.consumer = createConsumer(start);
  }

  /** Returns all values and errors from {@code start} to the topic's end. */
  static List<String> readToEnd(ClientHost host, String topic, StartPosition start) {
    ResumingConsumer reader =
        new ResumingConsumer(
            host, topic, start, ConsumerOptions.createDefault().withStopAtEnd(true));
    List<String> values = reader.pollValues();
    assertThat(reader.isAtEnd()).as("the consumer is at its end after %s", values).isTrue();
    reader.consumer.close();
    return values;
  }

  /** Returns the worker's next batch, for a test that checks the group's output instead. */
  static GroupBatch pollPastLosses(GroupConsumer worker) {
    try {
      return worker.pollNow();
    } catch (DataLostException _) {
      return worker.pollNow();
    }
  }

  /** Polls for 5 s, or to the consumer's end. */
  List<String> pollValues() {
    List<String> values = new ArrayList<>();
    for (int count = 0; count < POLL_COUNT && !isAtEnd(); count++) {
      session.scheduler().runFor(Duration.ofMillis(100).toNanos());
      try {
        consumer.pollNow().forEach(record -> values.add(new String(record.getValue(), UTF_8)));
      } catch (DataLostException e) {
        values.add(DATA_LOST);
        lossErrors.add(e);
        consumer.close();
        consumer = createConsumer(StartPosition.after(e.getResumeCursor()));
      }
    }
    return values;
  }

  List<DataLostException> getLossErrors() {
    return lossErrors;
  }

  Cursor getCursor() {
    return Cursor.parse(consumer.getCursor().encode());
  }

  boolean isAtEnd() {
    return consumer.isAtEnd();
  }

  private Consumer createConsumer(StartPosition start) {
    CompletableFuture<Consumer> future =
        session.client().createConsumerAsync(topic, start, options);
    assertThat(session.scheduler().runUntil(future::isDone, Duration.ofSeconds(60).toNanos()))
        .isTrue();
    return future.join();
  }
}
