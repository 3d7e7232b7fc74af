package io.rangelog.client.group;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.ResolvedStart;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Passes the records between two cursors to a visitor, for an admin call. Used on the loop. */
final class RecordScan {
  private final EventLoop loop;
  private final Function<TopicCursor, Consumer> consumerFactory;
  private final long timeoutNanos;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private Consumer consumer;
  private EventLoop.Timer timer = () -> {};
  private boolean countsAdvancesAsProgress;

  /** The scan fails if nothing is delivered for {@code timeoutNanos}. */
  RecordScan(
      GroupContext context,
      String topic,
      TopicCursor start,
      IntervalMap<Long> endPositions,
      ConsumerOptions options,
      long timeoutNanos) {
    this.loop = context.getLoop();
    this.timeoutNanos = timeoutNanos;
    this.consumerFactory =
        cursor ->
            context
                .consumerFactory()
                .apply(
                    new ResolvedStart(
                        topic,
                        cursor,
                        PositionMaps.raisePositions(cursor.positions(), endPositions)),
                    options);
    this.consumer = consumerFactory.apply(start);
  }

  /** Restarts the timeout also if the cursor has advanced over records that do not match. */
  RecordScan countAdvancesAsProgress() {
    countsAdvancesAsProgress = true;
    return this;
  }

  /** Completes at the end, or when {@code visitor} returns false. */
  CompletableFuture<Void> visitRecords(Predicate<ConsumerRecord> visitor) {
    readRecords(visitor, /* hasTimedOut= */ false);
    return result.whenComplete(
        (unused, error) -> {
          timer.cancel();
          consumer.close();
        });
  }

  private void readRecords(Predicate<ConsumerRecord> visitor, boolean hasTimedOut) {
    timer.cancel();
    Cursor previousCursor = consumer.getCursor();
    try {
      for (ConsumerRecord record : consumer.pollNow()) {
        if (!visitor.test(record)) {
          result.complete(null);
          return;
        }
      }
    } catch (DataLostException e) {
      // The group's workers report the loss themselves.
      consumer.close();
      consumer = consumerFactory.apply(GroupId.decodeCursor(e.getResumeCursor()));
      loop.execute(() -> readRecords(visitor, /* hasTimedOut= */ false));
      return;
    } catch (RangelogException e) {
      result.completeExceptionally(e);
      return;
    }
    if (consumer.isAtEnd()) {
      result.complete(null);
    } else if (hasTimedOut
        && (!countsAdvancesAsProgress || consumer.getCursor().equals(previousCursor))) {
      failWithTimeout();
    } else {
      timer = loop.schedule(timeoutNanos, () -> readRecords(visitor, /* hasTimedOut= */ true));
      consumer.notifyWhenReady(
          () -> loop.execute(() -> readRecords(visitor, /* hasTimedOut= */ false)));
    }
  }

  private void failWithTimeout() {
    result.completeExceptionally(
        new RangelogException(
            ErrorCode.TIMEOUT,
            "the group's records were unavailable for %d ms".formatted(timeoutNanos / 1_000_000)));
  }
}
