package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Routes;
import java.time.Instant;

/**
 * Compares a consumer's start time with the append times of the keys that did not answer when it
 * was resolved. A leader that returns with a slow clock appends below that time, so the consumer
 * fails instead of skipping those records. Used on the loop of the barriers.
 */
public final class StartTimeCheck {
  /** A leader with a right clock has passed a time that is this old on the coordinator's clock. */
  private static final long MIN_AGE_NANOS = 2_000_000_000;

  /** Keys that have answered wait this long for the others. */
  private static final long BARRIER_TIMEOUT_NANOS = 1_000_000_000;

  private final ControlClient control;
  private final BarrierRequester barriers;
  private final ResolvedStart start;
  private final ConsumerHandle consumer;
  private IntervalSet uncheckedKeys;

  /** Stays if the coordinator's clock steps back. */
  private long maxClockNanos;

  public StartTimeCheck(
      ControlClient control,
      BarrierRequester barriers,
      ResolvedStart start,
      ConsumerHandle consumer) {
    this.control = control;
    this.barriers = barriers;
    this.start = start;
    this.consumer = consumer;
    this.uncheckedKeys = start.cursor().getKeysAtTime();
  }

  /** Continues until all keys have answered, or the consumer is closed. */
  public void checkKeys() {
    if (!uncheckedKeys.isEmpty() && !consumer.isClosed()) {
      control.sendRequest(
          ControlRequest.newBuilder()
              .setTopicId(start.cursor().topicId())
              .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.CONSUME)),
          response -> requestBarriers(response.getRoutes()),
          this::retryAfterTimeout);
    }
  }

  private void requestBarriers(Routes routes) {
    maxClockNanos = Math.max(maxClockNanos, routes.getClockNanos());
    IntervalSet keys =
        start
            .cursor()
            .positions()
            .findIntervals(position -> maxClockNanos - position >= MIN_AGE_NANOS)
            .intersect(uncheckedKeys);
    if (!keys.isEmpty()) {
      barriers.resolvePartialPositions(
          routes, keys, BARRIER_TIMEOUT_NANOS, this::checkPositions, this::retryAfterTimeout);
    }
  }

  /** A merged cursor has several start times, so each key is compared with its own. */
  private void checkPositions(IntervalMap<Long> positionMap) {
    for (IntervalMap.Entry<Long> reached : positionMap.getEntries()) {
      for (IntervalMap.Entry<Long> time :
          start.cursor().positions().getEntries(reached.interval())) {
        if (reached.value() < time.value()) {
          failConsumer(time.value(), reached.value());
          return;
        }
      }
    }
    uncheckedKeys = uncheckedKeys.subtract(PositionMaps.getKeys(positionMap));
    checkKeys();
  }

  private void failConsumer(long position, long reachedPosition) {
    consumer.failAfterFetchedRecords(
        new RangelogException(
            ErrorCode.INVALID_ARGUMENT,
            String.format(
                "topic '%s' cannot tell which records were appended after %s: that time has passed,"
                    + " but a leader's clock is behind, and its append times have only reached %s",
                start.topicName(),
                Instant.ofEpochSecond(0, position).plusNanos(1),
                Instant.ofEpochSecond(0, reachedPosition))));
  }

  /** The consumer's own requests get every other error too. */
  private void retryAfterTimeout(RangelogException error) {
    if (error.getCode() == ErrorCode.TIMEOUT) {
      checkKeys();
    }
  }
}
