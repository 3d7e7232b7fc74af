package io.rangelog.client.consume;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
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
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Resolves one {@link StartPosition} to a cursor and, if requested, an end line. */
public final class StartResolver {
  private final ControlClient control;
  private final BarrierRequester barriers;
  private final String topicName;
  private final StartPosition start;
  private final ConsumerOptions options;
  private final HashInterval keyInterval;
  private final Consumer<ResolvedStart> onResolved;
  private final Consumer<RangelogException> onFailure;

  public StartResolver(
      ControlClient control,
      BarrierRequester barriers,
      String topicName,
      StartPosition start,
      ConsumerOptions options,
      Consumer<ResolvedStart> onResolved,
      Consumer<RangelogException> onFailure) {
    this.control = control;
    this.barriers = barriers;
    this.topicName = topicName;
    this.start = start;
    this.options = options;
    this.keyInterval = getKeyInterval(options.key());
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
      resolveEnd(routes, createCursor(routes, createFlatLine(getPositionBefore(at.time()))));
    } else if (start instanceof StartPosition.Latest) {
      barriers.resolveEndLine(
          routes,
          IntervalSet.of(keyInterval),
          line ->
              onResolved.accept(
                  new ResolvedStart(
                      topicName, createCursor(routes, line), options.hasEnd() ? line : null)),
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
      restrictCursor(routes, cursor);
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

  private void restrictCursor(Routes routes, TopicCursor cursor) {
    IntervalMap<Long> line = new IntervalMap<>();
    cursor
        .positions()
        .getEntries(keyInterval)
        .forEach(entry -> line.put(entry.interval(), entry.value()));
    if (line.isEmpty() && options.key() != null) {
      onFailure.accept(
          new RangelogException(
              ErrorCode.INVALID_ARGUMENT, "the key is outside the cursor's key slice"));
    } else {
      resolveEnd(routes, cursor.withPositions(line));
    }
  }

  private void resolveEnd(Routes routes, TopicCursor cursor) {
    if (!options.hasEnd()) {
      onResolved.accept(new ResolvedStart(topicName, cursor, null));
      return;
    }
    TopicCursor end = options.end() == null ? null : CursorCodec.decode(options.end().toBytes());
    if (end != null && end.topicId() != routes.getTopicId()) {
      onFailure.accept(
          new RangelogException(
              ErrorCode.CURSOR_WRONG_TOPIC,
              "the end cursor belongs to a topic other than '" + topicName + "'"));
      return;
    }
    barriers.resolveEndLine(
        routes,
        cursor.getIntervals(),
        line -> {
          Instant until = options.until();
          long maxPosition = until == null ? Long.MAX_VALUE : getPositionBefore(until);
          IntervalMap<Long> cappedLine = new IntervalMap<>();
          line.getEntries()
              .forEach(
                  entry -> cappedLine.put(entry.interval(), Math.min(entry.value(), maxPosition)));
          if (end != null) {
            capLine(cappedLine, end.positions());
          }
          IntervalMap<Long> endLine = cursor.merge(cursor.withPositions(cappedLine)).positions();
          onResolved.accept(new ResolvedStart(topicName, cursor, endLine));
        },
        onFailure);
  }

  private static void capLine(IntervalMap<Long> line, IntervalMap<Long> maxLine) {
    for (IntervalMap.Entry<Long> max : maxLine.getEntries()) {
      List.copyOf(line.getEntries(max.interval()))
          .forEach(entry -> line.put(entry.interval(), Math.min(entry.value(), max.value())));
    }
  }

  private TopicCursor createCursor(Routes routes, IntervalMap<Long> line) {
    return new TopicCursor(routes.getTopicId(), TopicCursor.hashTopicName(topicName), line);
  }

  private static HashInterval getKeyInterval(@Nullable ByteString key) {
    if (key == null) {
      return HashInterval.ALL;
    }
    long hash = Hashes.hashKey(key.toByteArray());
    return new HashInterval(hash, hash);
  }

  private static long getPositionBefore(Instant time) {
    return Math.max(1, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time))) - 1;
  }

  private IntervalMap<Long> createFlatLine(long position) {
    IntervalMap<Long> line = new IntervalMap<>();
    line.put(keyInterval, position);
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
