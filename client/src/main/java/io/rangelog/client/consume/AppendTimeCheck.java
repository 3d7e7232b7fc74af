package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.Locations;
import java.time.Instant;
import java.util.function.Consumer;

/**
 * Refuses a time that a topic's append times cannot answer. After most clocks have been ahead,
 * positions stay ahead, and no longer tell whether a record was appended before or after a time. A
 * time is still answerable if its stream was sealed before the positions jumped.
 */
final class AppendTimeCheck {
  /** Exceeds the lead over the clock that a seal or an accepted loss leaves. */
  private static final long MAX_LEAD_NANOS = 4_000_000_000L;

  // Stand for the stream ID of a location that has none.
  private static final long EXPIRED_ID = -1;
  private static final long LOST_ID = -2;

  private final ControlClient control;
  private final long topicId;
  private final String topicName;
  private final Runnable onPassed;
  private final Consumer<RangelogException> onFailure;

  AppendTimeCheck(
      ControlClient control,
      long topicId,
      String topicName,
      Runnable onPassed,
      Consumer<RangelogException> onFailure) {
    this.control = control;
    this.topicId = topicId;
    this.topicName = topicName;
    this.onPassed = onPassed;
    this.onFailure = onFailure;
  }

  /** {@code nowNanos} is at or after the brokers' time when {@code endPositions} was determined. */
  void checkPosition(long position, IntervalMap<Long> endPositions, long nowNanos) {
    IntervalSet intervals =
        endPositions.findIntervals(end -> end > position && end - nowNanos > MAX_LEAD_NANOS);
    if (intervals.isEmpty()) {
      onPassed.run();
      return;
    }
    locateStreams(
        intervals,
        position,
        earlierIds ->
            locateStreams(
                intervals,
                Math.max(position, nowNanos),
                presentIds -> {
                  if (hasCommonStream(earlierIds, presentIds)) {
                    onFailure.accept(createError(position, endPositions));
                  } else {
                    onPassed.run();
                  }
                }));
  }

  private void locateStreams(
      IntervalSet intervals, long position, Consumer<IntervalMap<Long>> onLocated) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(intervals, position);
    ControlRequest.Builder request = Locator.createRequest(topicId, positionMap);
    // The lookup of a key's records would skip the streams that have none.
    request.getLocateBuilder().setPositionsOnly(true);
    control.sendRequest(
        request, response -> onLocated.accept(toStreamIds(response.getLocations())), onFailure);
  }

  private static IntervalMap<Long> toStreamIds(Locations locations) {
    IntervalMap<Long> streamIds = new IntervalMap<>();
    for (Locations.Location location : locations.getLocationsList()) {
      HashInterval interval = HashInterval.fromProto(location.getInterval());
      if (location.getExpired() || location.getLost()) {
        streamIds.put(interval, location.getExpired() ? EXPIRED_ID : LOST_ID);
      } else {
        streamIds.put(interval, locations.getStreams(location.getStreamIndex()).getStreamId());
      }
    }
    return streamIds;
  }

  private static boolean hasCommonStream(IntervalMap<Long> firstIds, IntervalMap<Long> secondIds) {
    return firstIds.getEntries().stream()
        .anyMatch(
            first ->
                secondIds.getEntries(first.interval()).stream()
                    .anyMatch(second -> second.value().equals(first.value())));
  }

  private RangelogException createError(long position, IntervalMap<Long> endPositions) {
    return new RangelogException(
        ErrorCode.INVALID_ARGUMENT,
        String.format(
            "topic '%s' cannot tell which records were appended before %s: the brokers' clocks have"
                + " been ahead, and its append times have reached %s. Read from a cursor instead",
            topicName,
            Instant.ofEpochSecond(0, position).plusNanos(1),
            Instant.ofEpochSecond(0, StartResolver.findMaxPosition(endPositions))));
  }
}
