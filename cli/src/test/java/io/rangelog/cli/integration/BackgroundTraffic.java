package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Sends {@link NumberedRecords} at a steady rate through the Java client, and tails the topic. */
final class BackgroundTraffic implements AutoCloseable {
  private static final int RECORDS_PER_STEP = 10;
  private static final long STEP_MILLIS = 10;

  /** More than the key count, so that progress involves every range that has a key. */
  private static final int PROGRESS_RECORD_COUNT = 200;

  private final Producer producer;
  private final Consumer consumer;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledFuture<?> steps;
  private final List<CompletableFuture<SendResult>> sends = new ArrayList<>();
  private final StringBuilder receivedLines = new StringBuilder();
  private final BitSet receivedNumbers = new BitSet();

  BackgroundTraffic(RangelogClient client, String topic) {
    producer = client.createProducer(topic);
    consumer = client.createConsumer(topic, StartPosition.earliest());
    steps = executor.scheduleWithFixedDelay(this::runStep, 0, STEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Waits until records that are sent from now on have been received for every key. */
  void waitForProgress() throws Exception {
    waitUntilReceived(getSentCount() + PROGRESS_RECORD_COUNT);
  }

  /**
   * Checks that no send failed and that the consumer got exactly the records; returns their count.
   */
  int stopAndVerify() throws Exception {
    close();
    int sentCount = getSentCount();
    producer.flush();
    assertThat(sends).allMatch(send -> send.join() == SendResult.APPENDED);
    waitUntilReceived(sentCount);
    NumberedRecords.assertExactRecords(receivedLines.toString(), 0, sentCount);
    return sentCount;
  }

  @Override
  public void close() {
    executor.close();
  }

  private void waitUntilReceived(int recordCount) throws Exception {
    waitUntil(
        "the first " + recordCount + " records are received",
        () -> {
          if (steps.state() == Future.State.FAILED) {
            throw new AssertionError("the traffic has failed", steps.exceptionNow());
          }
          return receiveRecords() >= recordCount;
        });
  }

  private synchronized int getSentCount() {
    return sends.size();
  }

  private synchronized void runStep() {
    for (int i = 0; i < RECORDS_PER_STEP; i++) {
      int number = sends.size();
      sends.add(
          producer.send(
              NumberedRecords.getKey(number).getBytes(UTF_8),
              Integer.toString(number).getBytes(UTF_8)));
    }
    receiveRecords();
  }

  /** Returns the lowest number that has not been received. */
  private synchronized int receiveRecords() {
    for (ConsumerRecord record : consumer.poll(Duration.ZERO)) {
      String value = new String(record.getValue(), UTF_8);
      receivedLines
          .append(NumberedRecords.formatLine(new String(record.getKey(), UTF_8), value))
          .append('\n');
      receivedNumbers.set(Integer.parseInt(value));
    }
    return receivedNumbers.nextClearBit(0);
  }
}
