package io.rangelog.simulator.workload;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.scenario.Draws;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Polls one consumer, which reads one slice of a {@link Reader}'s cursor. */
final class SliceWorker {
  /** What the workers of one reader share. */
  record Context(
      ClientSession session,
      RandomGenerator random,
      History history,
      Read read,
      SavedState savedState,
      Reader reader) {}

  private final Context context;
  private final int sliceIndex;
  private final Cursor startCursor;
  private final Map<String, SentRecord> unsavedByKey = new HashMap<>();
  private @Nullable Consumer consumer;
  private boolean atEnd;
  private boolean closed;

  SliceWorker(Context context, int sliceIndex) {
    this.context = context;
    this.sliceIndex = sliceIndex;
    this.startCursor = context.savedState().getCursors().get(sliceIndex);
  }

  void start(ConsumerOptions options) {
    String topicName = context.read().getTopic().name();
    ClientSession session = context.session();
    session.callUntilSuccess(
        () ->
            session
                .client()
                .createConsumerAsync(topicName, StartPosition.after(startCursor), options),
        created -> {
          consumer = created;
          if (closed) {
            created.close();
          } else {
            awaitRecords(created);
          }
        });
  }

  boolean isAtEnd() {
    return atEnd;
  }

  @Nullable SentRecord findLastRecord(String key) {
    return unsavedByKey.getOrDefault(key, context.savedState().getLastByKey().get(key));
  }

  /** Discards the unsaved progress, as a crash of the application would. */
  void close() {
    closed = true;
    if (consumer != null) {
      consumer.close();
    }
  }

  private void awaitRecords(Consumer source) {
    if (!closed) {
      source.notifyWhenReady(() -> context.session().loop().execute(() -> pollRecords(source)));
    }
  }

  private void pollRecords(Consumer source) {
    if (closed) {
      return;
    }
    RecordBatch batch;
    try {
      batch = source.pollNow(context.reader().drawPollRecordCount());
    } catch (DataLostException e) {
      context.history().requireAcceptedLoss(e);
      saveProgress(e.getResumeCursor());
      context.reader().startGeneration(context);
      return;
    } catch (RangelogException e) {
      context.reader().handleFailure(context, e);
      return;
    }
    processBatch(batch);
    if (source.isAtEnd()) {
      saveProgress(source.getCursor());
      atEnd = true;
      context.reader().handleWorkerEnd(context);
    } else {
      context
          .session()
          .loop()
          .schedule(context.reader().drawLagNanos(), () -> awaitRecords(source));
    }
  }

  private void processBatch(RecordBatch batch) {
    RandomGenerator random = context.random();
    int saveIndex = random.nextInt(4 * batch.getRecordCount() + 1);
    int index = 0;
    for (ConsumerRecord received : batch) {
      processRecord(received);
      if (index++ == saveIndex) {
        saveProgress(batch.getCursorAfter(received));
      }
    }
    if (Draws.drawChance(random, 0.15)) {
      saveProgress(batch.getCursor());
    }
  }

  private void processRecord(ConsumerRecord received) {
    byte[] value = received.getValue();
    SentRecord record = context.history().getRecordByValue(value, 0, value.length);
    if (!record.getTopic().equals(context.read().getTopic())
        || !Arrays.equals(received.getKey(), record.encodeKey())
        || !Arrays.equals(value, record.encodeValue())) {
      throw new Violation(Property.P5, "%s received a damaged %s", context.read(), record);
    }
    if (!startCursor.containsKey(received.getKey())) {
      throw new Violation(Property.P3, "%s received %s outside its slice", context.read(), record);
    }
    context
        .read()
        .addStep(
            new Read.Step(
                record,
                received.getAppendTimeNanos(),
                findLastRecord(record.getKey()),
                context.session().getNowNanos()));
    unsavedByKey.put(record.getKey(), record);
  }

  private void saveProgress(Cursor cursor) {
    context.savedState().saveSlice(sliceIndex, cursor, unsavedByKey);
    unsavedByKey.clear();
  }
}
