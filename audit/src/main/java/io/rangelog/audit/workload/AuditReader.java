package io.rangelog.audit.workload;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryEvent.Start;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads with one consumer after another. Every way of reading ends with a read to the end. With an
 * {@link HttpApi}, most consumers are long polls or event streams, and the others use their cursors
 * natively.
 */
final class AuditReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration LONG_POLL_SERIES_TIMEOUT = Duration.ofSeconds(5);
  static final Duration READ_TO_END_TIMEOUT = Duration.ofMinutes(3);

  /** A start position, and its description in the history. */
  private record Position(Start start, long argument, StartPosition value) {
    static final Position EARLIEST = new Position(Start.EARLIEST, 0, StartPosition.earliest());
    static final Position LATEST = new Position(Start.LATEST, 0, StartPosition.latest());
  }

  private final HistoryFile history;
  private final RangelogClient client;
  private final @Nullable HttpApi http;
  private final String topic;
  private final SplittableRandom random = new SplittableRandom();
  private int nextCursorId;
  private long lastAppendTimeNanos;
  private boolean endReached;

  /** Set after the senders have stopped, when long polls alone must reach the end. */
  private boolean usesOnlyLongPolls;

  AuditReader(HistoryFile history, RangelogClient client, @Nullable HttpApi http, String topic) {
    this.http = http;
    this.history = history;
    this.client = client;
    this.topic = topic;
  }

  void readAll() {
    readToEnd(Position.EARLIEST);
  }

  /** Keeps one consumer through all faults. */
  void followTail(BooleanSupplier stopped) {
    readToEnd(readUntil(Position.EARLIEST, false, stopped));
  }

  /** Keeps each consumer for up to 20 s or until it fails, and then resumes at once. */
  void followWithReconnects(BooleanSupplier stopped) {
    Position position = Position.EARLIEST;
    while (!stopped.getAsBoolean()) {
      BooleanSupplier timedOut = createDeadline(Duration.ofMillis(random.nextInt(20_000)));
      position =
          readUntil(position, false, () -> timedOut.getAsBoolean() || stopped.getAsBoolean());
    }
    usesOnlyLongPolls = true;
    readToEnd(position);
  }

  /** Resumes again and again, with lag, from batch, mid-batch, split and merged cursors. */
  void resumeRepeatedly(BooleanSupplier stopped) {
    Position position = Position.EARLIEST;
    while (!stopped.getAsBoolean()) {
      position = readBriefly(position);
      if (position.value() instanceof StartPosition.AfterCursor after && random.nextBoolean()) {
        position = readSlices((int) position.argument(), after.cursor());
      }
      LockSupport.parkNanos(random.nextLong(1_000_000_000));
    }
    readToEnd(position);
  }

  /** Starts at the latest position or at a recent time, then resumes and reads to the end. */
  void probeBounds(BooleanSupplier stopped) {
    do {
      Position position = Position.LATEST;
      if (lastAppendTimeNanos > 0 && random.nextInt(4) == 0) {
        Instant time = Instant.ofEpochSecond(0, lastAppendTimeNanos);
        position = new Position(Start.AT_TIME, lastAppendTimeNanos, StartPosition.at(time));
      }
      readToEnd(readUntil(position, false, createDeadline(Duration.ofMillis(random.nextInt(200)))));
      LockSupport.parkNanos(random.nextLong(300_000_000));
    } while (!stopped.getAsBoolean());
  }

  private Position readSlices(int parentId, Cursor parent) {
    List<Cursor> slices = parent.split(random.nextInt(2, 4));
    StringBuilder sliceMasks = new StringBuilder();
    for (int key = 0; key < HistoryEvent.KEY_COUNT; key++) {
      int mask = 0;
      for (int i = 0; i < slices.size(); i++) {
        mask |= slices.get(i).containsKey(Payload.encodeKey(key)) ? 1 << i : 0;
      }
      sliceMasks.append(mask);
    }
    history.append(
        new HistoryEvent.CursorSplit(parentId, nextCursorId, slices.size(), sliceMasks.toString()));
    List<Position> positions = new ArrayList<>();
    slices.forEach(slice -> positions.add(createPosition(slice)));
    Position merged = readBriefly(positions.getFirst());
    for (Position position : positions.subList(1, positions.size())) {
      Position left = merged;
      Position right = readBriefly(position);
      merged = createPosition(getCursor(left).merge(getCursor(right)));
      history.append(
          new HistoryEvent.CursorsMerged(
              (int) merged.argument(), (int) left.argument(), (int) right.argument()));
    }
    return merged;
  }

  private Position readBriefly(Position position) {
    Duration duration = Duration.ofMillis(random.nextInt(50, 1000));
    return readUntil(position, random.nextInt(4) == 0, createDeadline(duration));
  }

  private void readToEnd(Position position) {
    long invokedNanos = System.nanoTime();
    BooleanSupplier timedOut = createDeadline(READ_TO_END_TIMEOUT);
    endReached = false;
    do {
      position = readUntil(position, true, timedOut);
    } while (http != null && !endReached && !timedOut.getAsBoolean());
    if (timedOut.getAsBoolean()) {
      history.appendFailure(invokedNanos, "STALLED: no end within " + READ_TO_END_TIMEOUT);
    }
  }

  /** Returns the position to resume from, which may be inside the last batch. */
  private Position readUntil(Position position, boolean stopAtEnd, BooleanSupplier stopped) {
    return http != null && (usesOnlyLongPolls || random.nextInt(8) > 0)
        ? readOverHttp(http, position, stopAtEnd, stopped)
        : readNatively(position, stopAtEnd, stopped);
  }

  private Position readOverHttp(
      HttpApi api, Position position, boolean stopAtEnd, BooleanSupplier stopped) {
    boolean streaming = !usesOnlyLongPolls && random.nextBoolean();
    long invokedNanos = System.nanoTime();
    // The end moves with each long poll, so a series that is slower than the load would never end.
    BooleanSupplier abandoned =
        stopAtEnd && !streaming && !usesOnlyLongPolls
            ? createDeadline(LONG_POLL_SERIES_TIMEOUT)
            : () -> false;
    HttpConsumer.Batch batch = null;
    try (HttpConsumer consumer = new HttpConsumer(api, position.value(), stopAtEnd, streaming)) {
      do {
        boolean firstBatch = batch == null;
        batch = consumer.poll();
        long nowNanos = System.nanoTime();
        if (firstBatch) {
          // Each long poll has an end of its own, so only a stream must stop at the first one.
          history.append(
              new HistoryEvent.ConsumerOpened(
                  nowNanos,
                  invokedNanos,
                  position.start(),
                  position.argument(),
                  stopAtEnd && streaming));
        }
        for (JsonNode record : batch.records()) {
          recordPoll(Payload.describeRecord(nowNanos, record));
        }
        if (batch.atEnd()) {
          recordEnd();
        }
      } while (!batch.atEnd() && !stopped.getAsBoolean() && !abandoned.getAsBoolean());
    } catch (HttpFailure e) {
      history.appendFailure(invokedNanos, e.getMessage());
      LockSupport.parkNanos(HttpApi.RETRY_DELAY_NANOS);
    }
    return batch == null ? position : saveCursor(Cursor.parse(batch.cursor()));
  }

  private Position readNatively(Position position, boolean stopAtEnd, BooleanSupplier stopped) {
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(stopAtEnd);
    long invokedNanos = System.nanoTime();
    try (Consumer consumer = client.createConsumer(topic, position.value(), options)) {
      history.append(
          new HistoryEvent.ConsumerOpened(
              System.nanoTime(), invokedNanos, position.start(), position.argument(), stopAtEnd));
      while (!consumer.isAtEnd()) {
        boolean lastBatch = stopped.getAsBoolean();
        invokedNanos = System.nanoTime();
        RecordBatch batch = consumer.poll(POLL_TIMEOUT, random.nextInt(1, 20_000));
        long nowNanos = System.nanoTime();
        boolean midBatch = lastBatch && !batch.isEmpty() && random.nextBoolean();
        int cursorIndex = midBatch ? random.nextInt(batch.getRecordCount()) : -1;
        int index = 0;
        for (ConsumerRecord record : batch) {
          recordPoll(Payload.describeRecord(nowNanos, record));
          if (index++ == cursorIndex) {
            position = saveCursor(batch.getCursorAfter(record));
          }
        }
        if (lastBatch) {
          return midBatch ? position : saveCursor(batch.getCursor());
        }
      }
      recordEnd();
      return saveCursor(consumer.getCursor());
    } catch (RangelogException e) {
      history.appendFailure(invokedNanos, e.getMessage());
      return position;
    }
  }

  private Position saveCursor(Cursor cursor) {
    String text = cursor.encode();
    history.append(new HistoryEvent.CursorSaved(nextCursorId, text));
    return createPosition(Cursor.parse(text));
  }

  private Position createPosition(Cursor cursor) {
    return new Position(Start.AFTER_CURSOR, nextCursorId++, StartPosition.after(cursor));
  }

  private void recordPoll(HistoryEvent.RecordPolled polled) {
    history.append(polled);
    lastAppendTimeNanos = polled.appendTimeNanos();
  }

  private void recordEnd() {
    history.append(new HistoryEvent.EndReached(System.nanoTime()));
    endReached = true;
  }

  private static Cursor getCursor(Position position) {
    return ((StartPosition.AfterCursor) position.value()).cursor();
  }

  static BooleanSupplier createDeadline(Duration duration) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    return () -> System.nanoTime() >= deadlineNanos;
  }
}
