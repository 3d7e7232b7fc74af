package io.rangelog.simulator.workload;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.scenario.Draws;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a topic, writes to it, reads it back, deletes it amid sends and seals, and starts again
 * under the same name. No record or cursor may pass from one generation to the next.
 */
final class TopicRecreator implements Application {
  private final RandomGenerator random;
  private final History history;
  private final long maxGapNanos;
  private final List<Consumer> orphanedConsumers = new ArrayList<>();
  private int nameIndex;
  private int generation;
  private @Nullable Cursor previousCursor;
  private boolean busy;
  private boolean stopped;

  TopicRecreator(RandomGenerator random, History history) {
    this.random = random;
    this.history = history;
    this.maxGapNanos = Draws.drawNanos(random, 1_000, 10_000);
  }

  @Override
  public void start(ClientSession session) {
    busy = !stopped;
    if (stopped) {
      return;
    }
    session.handleResult(
        session
            .client()
            .getAdmin()
            .createTopicAsync(
                getName(), Draws.drawCount(random, 1, 6), TopicSettings.getDefaultInstance()),
        _ -> checkPreviousCursor(session),
        failure -> {
          ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
          changeName();
          start(session);
        });
  }

  void stop() {
    stopped = true;
  }

  /** Returns whether a call, or a consumer of a deleted topic, has yet to end. */
  boolean isBusy() {
    return busy || !orphanedConsumers.isEmpty();
  }

  @Override
  public String toString() {
    return "recreator of %s with %d consumers of deleted topics"
        .formatted(getName(), orphanedConsumers.size());
  }

  private String getName() {
    return "recreated" + nameIndex;
  }

  /** A call that timed out may still be applied, to any later topic of that name. */
  private void changeName() {
    nameIndex++;
    previousCursor = null;
  }

  private void checkPreviousCursor(ClientSession session) {
    if (previousCursor == null) {
      writeRecords(session);
      return;
    }
    session.handleResult(
        session
            .client()
            .createConsumerAsync(
                getName(), StartPosition.after(previousCursor), ConsumerOptions.createDefault()),
        _ -> {
          throw new Violation(Property.P3, "%s accepted a cursor of a deleted topic", getName());
        },
        failure -> {
          // An accepted loss may erase the deletion from the shard's log.
          if (!history.isLossAccepted()
              || !ClientSession.hasCode(failure, ErrorCode.CURSOR_WRONG_TOPIC)) {
            ClientSession.requireCode(failure, ErrorCode.CURSOR_TOPIC_DELETED, ErrorCode.TIMEOUT);
          }
          writeRecords(session);
        });
  }

  private void writeRecords(ClientSession session) {
    // Without retention, the checkers of the final read leave these records to this class.
    HistoryTopic topic = new HistoryTopic(getName() + "#" + generation++, 0);
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(getName()),
        producer -> {
          List<SentRecord> records = createRecords(topic);
          records.forEach(WorkloadSender.createAutomatic(session, producer)::sendRecord);
          session
              .loop()
              .schedule(
                  random.nextLong(maxGapNanos),
                  () -> readRecords(session, topic, producer, records));
        });
  }

  private List<SentRecord> createRecords(HistoryTopic topic) {
    return IntStream.range(0, Draws.drawCount(random, 1, 30))
        .mapToObj(
            index ->
                history.createRecord(topic, "recreator", Traffic.formatKey(index), Integer.BYTES))
        .toList();
  }

  private void readRecords(
      ClientSession session, HistoryTopic topic, Producer producer, List<SentRecord> records) {
    List<SentRecord> expected = records.stream().filter(SentRecord::isAcknowledged).toList();
    List<SentRecord> unread = new ArrayList<>(records);
    Runnable onEnd =
        () -> {
          if (!Collections.disjoint(unread, expected)) {
            throw new Violation(Property.P1, "the read of %s lacks %s", topic.name(), unread);
          }
          // These sends may not fail with TOPIC_NOT_FOUND, so the deletion waits for them.
          session.handleResult(
              producer.flushAsync(),
              _ -> startDeletion(session, topic, producer),
              _ -> startDeletion(session, topic, producer));
        };
    readToEnd(session, StartPosition.earliest(), unread, onEnd);
  }

  private void readToEnd(
      ClientSession session, StartPosition start, List<SentRecord> unread, Runnable onEnd) {
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    session.callUntilSuccess(
        () -> session.client().createConsumerAsync(getName(), start, options),
        consumer -> pollToEnd(session, consumer, unread, onEnd));
  }

  private void pollToEnd(
      ClientSession session, Consumer consumer, List<SentRecord> unread, Runnable onEnd) {
    RecordBatch batch;
    try {
      batch = consumer.pollNow();
    } catch (DataLostException e) {
      history.requireAcceptedLoss(e);
      consumer.close();
      readToEnd(session, StartPosition.after(e.getResumeCursor()), unread, onEnd);
      return;
    }
    for (ConsumerRecord received : batch) {
      SentRecord record =
          history.getRecordByValue(received.getValue(), 0, received.getValue().length);
      if (!unread.remove(record)) {
        throw new Violation(
            Property.P5, "%s returned the foreign or repeated %s", getName(), record);
      }
    }
    if (consumer.isAtEnd()) {
      previousCursor = consumer.getCursor();
      consumer.close();
      onEnd.run();
    } else {
      consumer.notifyWhenReady(
          () -> session.loop().execute(() -> pollToEnd(session, consumer, unread, onEnd)));
    }
  }

  /** Starts a consumer, a seal and sends, for the deletion to race with. */
  private void startDeletion(ClientSession session, HistoryTopic topic, Producer producer) {
    session.callUntilSuccess(
        () ->
            session
                .client()
                .createConsumerAsync(
                    getName(), StartPosition.earliest(), ConsumerOptions.createDefault()),
        consumer -> {
          orphanedConsumers.add(consumer);
          pollUntilFailure(session, consumer, topic);
          ForceOperations.Kind kind =
              random.nextBoolean() ? ForceOperations.Kind.SPLIT : ForceOperations.Kind.HANDOFF;
          session.handleResult(
              session.client().getAdmin().forceOperationsAsync(getName(), kind, 1),
              _ -> {},
              failure ->
                  ClientSession.requireCode(
                      failure,
                      ErrorCode.TIMEOUT,
                      ErrorCode.INVALID_ARGUMENT,
                      ErrorCode.TOPIC_NOT_FOUND));
          for (SentRecord record : createRecords(topic)) {
            session.handleResult(
                producer.trySend(record.encodeKey(), record.encodeValue()),
                _ -> {},
                failure ->
                    WorkloadSender.requireSendFailure(
                        record, failure, ErrorCode.TIMEOUT, ErrorCode.TOPIC_NOT_FOUND));
            record.startSend(session.getNowNanos());
          }
          session
              .loop()
              .schedule(
                  Draws.drawLogUniform(random, 1_000, 50_000_000),
                  () ->
                      deleteTopic(
                          session, getName(), () -> sendAfterDeletion(session, topic, producer)));
        });
  }

  private void pollUntilFailure(ClientSession session, Consumer consumer, HistoryTopic topic) {
    try {
      for (ConsumerRecord received : consumer.pollNow()) {
        SentRecord record =
            history.getRecordByValue(received.getValue(), 0, received.getValue().length);
        if (!record.getTopic().equals(topic)) {
          throw new Violation(Property.P5, "a consumer of %s received %s", topic.name(), record);
        }
      }
    } catch (RangelogException e) {
      if (e instanceof DataLostException loss) {
        history.requireAcceptedLoss(loss);
      } else {
        ClientSession.requireCode(e, ErrorCode.TOPIC_NOT_FOUND);
      }
      consumer.close();
      orphanedConsumers.remove(consumer);
      return;
    }
    consumer.notifyWhenReady(
        () -> session.loop().execute(() -> pollUntilFailure(session, consumer, topic)));
  }

  /** No consumer can read these records, so an acknowledgement of one is a loss. */
  private void sendAfterDeletion(ClientSession session, HistoryTopic topic, Producer producer) {
    for (SentRecord record : createRecords(topic)) {
      session
          .loop()
          .schedule(
              Draws.drawLogUniform(random, 1_000, maxGapNanos),
              () -> {
                record.startSend(session.getNowNanos());
                session.handleResult(
                    producer.trySend(record.encodeKey(), record.encodeValue()),
                    _ -> {
                      throw new Violation(
                          Property.P1,
                          "%s was acknowledged after the deletion of its topic",
                          record);
                    },
                    failure ->
                        WorkloadSender.requireSendFailure(
                            record, failure, ErrorCode.TIMEOUT, ErrorCode.TOPIC_NOT_FOUND));
              });
    }
  }

  private void deleteTopic(ClientSession session, String name, Runnable onDeleted) {
    history.addDeletionRequest(name);
    Runnable restart =
        () -> {
          onDeleted.run();
          session
              .loop()
              .schedule(Draws.drawLogUniform(random, 1_000, maxGapNanos), () -> start(session));
        };
    session.handleResult(
        session.client().getAdmin().deleteTopicAsync(name),
        _ -> restart.run(),
        failure -> {
          if (!name.equals(getName())
              && ClientSession.hasCode(failure, ErrorCode.TOPIC_NOT_FOUND)) {
            restart.run();
          } else {
            ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
            changeName();
            deleteTopic(session, name, onDeleted);
          }
        });
  }
}
