package io.rangelog.client.group;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupDescription.Lag;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.consume.ResolvedStart;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the oldest record after a group's cursor by reading from it. The cursor's own age would
 * overstate the lag on a quiet topic, where a cursor does not advance. Used on the loop.
 */
final class LagProbe {
  static final long TIMEOUT_NANOS = 2_000_000_000;

  /**
   * Exceeds the time from reading the clock to the end position map, plus the lead that a seal
   * leaves.
   */
  private static final long MAX_LEAD_NANOS = TIMEOUT_NANOS + 2_000_000_000L;

  static final ConsumerOptions OPTIONS =
      ConsumerOptions.createDefault().withStopAtEnd(true).withPrefetchBytes(64 << 10);

  /**
   * A group's lag.
   *
   * @param unreadPositions no worker's keys have an uncommitted record below their lowest position
   *     in it
   */
  record Measurement(Lag lag, IntervalMap<Long> unreadPositions) {}

  /**
   * Where a probe ends.
   *
   * @param positionsOnly whether the token lacks the consume right, and so gets no record's key
   */
  record TopicEnd(IntervalMap<Long> positionMap, boolean positionsOnly) {}

  private final EventLoop loop;
  private final boolean positionsOnly;
  private final long nowNanos;
  private final TopicSettings settings;

  /** Whether some append times are ahead of the clock, and so tell neither age nor order. */
  private final boolean hasFuturePositions;

  private final Function<IntervalMap<Long>, Consumer> consumerFactory;
  private final CompletableFuture<Lag> result = new CompletableFuture<>();
  private final IntervalMap<Long> positionMap;

  /** The slice of each worker, and the oldest record that was found in it. */
  private final IntervalMap<IntervalSet> slices = new IntervalMap<>();

  private final Map<IntervalSet, Long> oldestNanosBySlice = new LinkedHashMap<>();
  private Consumer consumer;
  private long oldestRecordNanos = Long.MAX_VALUE;

  /** Starts reading between {@code cursor} and {@code topicEnd}; {@code nowNanos} is Unix time. */
  LagProbe(
      GroupContext context,
      GroupId group,
      TopicCursor cursor,
      TopicEnd topicEnd,
      HeaderFilter filter,
      List<IntervalSet> workerSlices,
      long nowNanos,
      TopicSettings settings) {
    IntervalMap<Long> endPositions = topicEnd.positionMap();
    this.loop = context.getLoop();
    this.positionsOnly = topicEnd.positionsOnly();
    this.positionMap = cursor.positions();
    workerSlices.forEach(slice -> slices.put(slice, slice));
    this.nowNanos = nowNanos;
    this.settings = settings;
    this.hasFuturePositions =
        endPositions.getEntries().stream().anyMatch(end -> isFuture(end.value(), nowNanos));
    this.consumerFactory =
        startPositions ->
            context
                .consumerFactory()
                .apply(
                    new ResolvedStart(
                        group.topic(),
                        cursor.withPositions(startPositions),
                        PositionMaps.raisePositions(startPositions, endPositions),
                        positionsOnly,
                        /* stopsAtFork= */ false),
                    OPTIONS.withFilter(filter));
    this.consumer = consumerFactory.apply(positionMap);
  }

  /** Returns the retention for a position that is no time: the topic's start, or a future one. */
  static Duration computeAge(long position, long nowNanos, TopicSettings settings) {
    return position == 0 || isFuture(position, nowNanos)
        ? Duration.ofMillis(settings.getRetentionMillis())
        : Duration.ofNanos(Math.max(0, nowNanos - position));
  }

  /** Positions stay ahead after most of the brokers' clocks have been ahead. */
  private static boolean isFuture(long position, long nowNanos) {
    return position - nowNanos > MAX_LEAD_NANOS;
  }

  /** Returns the lag of a record that was appended at {@code appendNanos}. */
  static Lag createLag(long appendNanos, long nowNanos, TopicSettings settings, boolean exact) {
    Duration age = computeAge(appendNanos, nowNanos, settings);
    Duration remaining = Duration.ofMillis(settings.getRetentionMillis()).minus(age);
    // New records can fill a size limit at any moment.
    if (remaining.isNegative() || settings.getRetentionBytes() > 0) {
      remaining = Duration.ZERO;
    }
    return new Lag(age, exact, Optional.of(remaining), /* expired= */ false);
  }

  CompletableFuture<Measurement> measureLag() {
    EventLoop.Timer timer = loop.schedule(TIMEOUT_NANOS, () -> result.complete(createUpperBound()));
    readRecords();
    return result
        .thenApply(lag -> new Measurement(lag, createUnreadPositions()))
        .whenComplete(
            (measurement, error) -> {
              timer.cancel();
              consumer.close();
            });
  }

  private void readRecords() {
    if (result.isDone()) {
      return;
    }
    RecordBatch batch;
    try {
      batch = consumer.pollNow();
    } catch (DataLostException e) {
      consumer.close();
      consumer = consumerFactory.apply(GroupId.toPositions(e.getResumeCursor()));
      loop.execute(this::readRecords);
      return;
    } catch (RangelogException e) {
      if (e.getCode() == ErrorCode.CURSOR_EXPIRED || e.getCode() == ErrorCode.CURSOR_DIVERGED) {
        Duration age = createUpperBound().duration();
        result.complete(
            new Lag(age, /* exact= */ false, Optional.of(Duration.ZERO), /* expired= */ true));
      } else if (e.getCode() == ErrorCode.ARCHIVE_DAMAGED
          || e.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
        // Records that cannot be read must not fail a list of all groups.
        result.complete(createUpperBound());
      } else {
        result.completeExceptionally(e);
      }
      return;
    }
    for (ConsumerRecord record : batch) {
      oldestRecordNanos = Math.min(oldestRecordNanos, record.getAppendTimeNanos());
      for (IntervalSet slice : findSlices(batch, record)) {
        oldestNanosBySlice.merge(slice, record.getAppendTimeNanos(), Math::min);
      }
    }
    if (hasFuturePositions && oldestRecordNanos != Long.MAX_VALUE) {
      result.complete(createUpperBound());
    } else if (!consumer.isAtEnd() && findReadPosition() < oldestRecordNanos) {
      consumer.notifyWhenReady(() -> loop.execute(this::readRecords));
    } else if (oldestRecordNanos == Long.MAX_VALUE) {
      result.complete(
          new Lag(Duration.ZERO, /* exact= */ true, Optional.empty(), /* expired= */ false));
    } else {
      result.complete(createLag(oldestRecordNanos, nowNanos, settings, matchesKeysExactly()));
    }
  }

  /** Returns the slices that may hold {@code record}: without a key, all of its delivery. */
  private List<IntervalSet> findSlices(RecordBatch batch, ConsumerRecord record) {
    if (!positionsOnly) {
      return Stream.ofNullable(slices.get(Hashes.hashKey(record.getKey()))).toList();
    }
    return GroupId.toPositions(batch.getCursorAfter(record)).getEntries().stream()
        .filter(entry -> entry.value() == record.getAppendTimeNanos())
        .flatMap(entry -> slices.getEntries(entry.interval()).stream())
        .map(IntervalMap.Entry::value)
        .toList();
  }

  /** Returns false if a position may be that of a committed record with the same hash prefix. */
  private boolean matchesKeysExactly() {
    return !positionsOnly
        || positionMap.getEntries().stream()
            .allMatch(entry -> Delivery.widenToPrefix(entry.interval()).equals(entry.interval()));
  }

  /** A cursor does not advance on an idle stream, so its age alone would blame an idle worker. */
  private IntervalMap<Long> createUnreadPositions() {
    if (hasFuturePositions) {
      return positionMap;
    }
    IntervalMap<Long> unread =
        PositionMaps.raisePositions(positionMap, GroupId.toPositions(consumer.getCursor()));
    oldestNanosBySlice.forEach(
        (slice, nanos) ->
            slice.forEach(
                interval -> unread.update(interval, nanos, read -> Math.min(read, nanos))));
    return unread;
  }

  private Lag createUpperBound() {
    long position = hasFuturePositions ? 0 : Math.min(oldestRecordNanos, findReadPosition());
    return createLag(position, nowNanos, settings, /* exact= */ false);
  }

  private long findReadPosition() {
    return PositionMaps.findMinPosition(GroupId.toPositions(consumer.getCursor()));
  }
}
