package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.protocol.proto.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Resolves one {@link StartPosition} to a cursor and, if requested, an end line. */
public final class StartResolver {
  private final ControlClient control;
  private final BarrierRequester barriers;
  private final String topicName;
  private final StartPosition start;
  private final boolean stopAtEnd;
  private final Consumer<ResolvedStart> onResolved;
  private final Consumer<RangelogException> onFailure;

  public StartResolver(
      ControlClient control,
      BarrierRequester barriers,
      String topicName,
      StartPosition start,
      boolean stopAtEnd,
      Consumer<ResolvedStart> onResolved,
      Consumer<RangelogException> onFailure) {
    this.control = control;
    this.barriers = barriers;
    this.topicName = topicName;
    this.start = start;
    this.stopAtEnd = stopAtEnd;
    this.onResolved = onResolved;
    this.onFailure = onFailure;
  }

  public void resolveStart() {
    control.sendRequest(
        ControlRequest.newBuilder()
            .setTopicName(topicName)
            .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.CONSUME)),
        response -> resolveCursor(response.getRoutes()),
        onFailure);
  }

  private void resolveCursor(Routes routes) {
    if (start instanceof StartPosition.AfterCursor after) {
      checkCursor(routes, CursorCodec.decode(after.cursor().toBytes()));
    } else if (start instanceof StartPosition.AtTime at) {
      long timeNanos = TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, at.time()));
      resolveEnd(routes, createCursor(routes, createFlatLine(Math.max(1, timeNanos) - 1)));
    } else if (start instanceof StartPosition.Latest) {
      barriers.resolveEndLine(
          routes,
          IntervalSet.ALL,
          line ->
              onResolved.accept(
                  new ResolvedStart(
                      topicName, createCursor(routes, line), stopAtEnd ? line : null, false)),
          onFailure);
    } else {
      control.sendRequest(
          Locator.createRequest(routes.getTopicId(), createFlatLine(Locator.EARLIEST_POSITION)),
          response -> resolveEnd(routes, createCursor(routes, toLine(response.getLocations()))),
          onFailure);
    }
  }

  private void checkCursor(Routes routes, TopicCursor cursor) {
    if (cursor.topicId() == routes.getTopicId()) {
      resolveEnd(routes, cursor);
    } else if (cursor.topicNameHash() == TopicCursor.hashTopicName(topicName)) {
      String detail =
          String.format(
              "the cursor belongs to an earlier topic named '%s': its topic ID is %016x, expected %016x",
              topicName, cursor.topicId(), routes.getTopicId());
      onFailure.accept(new RangelogException(ErrorCode.CURSOR_TOPIC_DELETED, detail));
    } else {
      onFailure.accept(
          new RangelogException(
              ErrorCode.CURSOR_WRONG_TOPIC,
              "the cursor belongs to a topic other than '" + topicName + "'"));
    }
  }

  private void resolveEnd(Routes routes, TopicCursor cursor) {
    boolean earliest = start instanceof StartPosition.Earliest;
    if (!stopAtEnd) {
      onResolved.accept(new ResolvedStart(topicName, cursor, null, earliest));
      return;
    }
    barriers.resolveEndLine(
        routes,
        cursor.getIntervals(),
        line -> {
          IntervalMap<Long> endLine = cursor.merge(cursor.withPositions(line)).positions();
          onResolved.accept(new ResolvedStart(topicName, cursor, endLine, earliest));
        },
        onFailure);
  }

  private TopicCursor createCursor(Routes routes, IntervalMap<Long> line) {
    return new TopicCursor(routes.getTopicId(), TopicCursor.hashTopicName(topicName), line);
  }

  private static IntervalMap<Long> createFlatLine(long position) {
    IntervalMap<Long> line = new IntervalMap<>();
    line.put(HashInterval.ALL, position);
    return line;
  }

  private static IntervalMap<Long> toLine(Locations locations) {
    IntervalMap<Long> line = new IntervalMap<>();
    for (Locations.Location location : locations.getLocationsList()) {
      line.put(HashInterval.fromProto(location.getInterval()), Math.max(0, location.getPosition()));
    }
    return line;
  }
}
