package io.rangelog.client.consume;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.HashKeySet;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.protocol.proto.Routes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Resolves one {@link StartPosition} to a cursor and, if requested, an end position map. */
public final class StartResolver {
  /** A time that is at most this far ahead of the brokers' clocks is simply waited for. */
  private static final long MAX_SKEW_NANOS = 500_000_000;

  /** Exceeds the time of a failover, so only keys without a quorum reach it. */
  private static final long START_BARRIER_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long MIN_RETRY_DELAY_NANOS = 1_000_000;

  private final LoopContext context;
  private final ControlClient control;
  private final BarrierRequester barriers;
  private final String topicName;
  private final StartPosition start;
  private final ConsumerOptions options;
  private final IntervalSet keys;
  private final Consumer<ResolvedStart> onResolved;
  private final Consumer<RangelogException> onFailure;
  private final long startNanos;
  private boolean isFutureStartRefused;

  public StartResolver(
      ControlClient control,
      BarrierRequester barriers,
      String topicName,
      StartPosition start,
      ConsumerOptions options,
      Consumer<ResolvedStart> onResolved,
      Consumer<RangelogException> onFailure) {
    this.context = barriers.getContext();
    this.startNanos = context.loop().getMonotonicNanos();
    this.control = control;
    this.barriers = barriers;
    this.topicName = topicName;
    this.start = start;
    this.options = options;
    this.keys = selectKeys(options);
    this.onResolved = onResolved;
    this.onFailure = onFailure;
  }

  public void resolveStart() {
    control.sendRequest(
        NameResolver.createRequest(topicName),
        response -> resolveCursor(response.getRoutes()),
        onFailure);
  }

  /** As {@link #resolveStart()}, with the name resolved by {@code names}. */
  public void resolveStart(NameResolver names) {
    names.resolveName(topicName, this::resolveCursor, onFailure);
  }

  /**
   * Checks only the topic of the start, which must be a cursor, and returns that unchanged. A
   * cursor of the topic that {@code names} has last found needs no coordinator.
   */
  public void confirmTopic(NameResolver names) {
    TopicCursor cursor = decodeCursor(((StartPosition.AfterCursor) start).cursor());
    names.confirmName(
        topicName,
        cursor.topicId(),
        routes -> {
          if (checkTopic(routes, "cursor", cursor)) {
            onResolved.accept(new ResolvedStart(topicName, cursor, null));
          }
        },
        onFailure);
  }

  /** Also refuses a start in the future, with which a group would skip records unnoticed. */
  public void resolvePastStart() {
    isFutureStartRefused = true;
    resolveStart();
  }

  public static RangelogException createDivergedError(String topicName) {
    return new RangelogException(
        ErrorCode.CURSOR_DIVERGED,
        "the cursor belongs to a history of topic '"
            + topicName
            + "' that a later restore or data loss has erased, so it is unknown which records it has passed; start from a time or from earliest, or reset the group");
  }

  private void resolveCursor(Routes routes) {
    if (options.end() != null && !checkCursor(routes, "end cursor", decodeCursor(options.end()))) {
      return;
    }
    if (start instanceof StartPosition.AfterCursor after) {
      TopicCursor cursor = decodeCursor(after.cursor());
      if (checkCursor(routes, "cursor", cursor)) {
        restrictCursor(routes, cursor.rebaseOnto(Timeline.fromBytes(routes.getTimeline())));
      }
    } else if (start instanceof StartPosition.AtTime at) {
      long position = getPositionBefore(at.time());
      TopicCursor cursor = createCursor(routes, createFlatPositions(position));
      resolveEnd(routes, position > routes.getClockNanos() ? cursor.markAsTime() : cursor);
    } else if (start instanceof StartPosition.Latest) {
      barriers.resolveEndPositions(
          routes,
          keys,
          positionMap ->
              onResolved.accept(
                  new ResolvedStart(
                      topicName,
                      createCursor(routes, positionMap),
                      options.hasEnd() ? positionMap : null)),
          onFailure);
    } else {
      control.sendRequest(
          Locator.createRequest(
              routes.getTopicId(), createFlatPositions(Locator.EARLIEST_POSITION)),
          response ->
              resolveEnd(routes, createCursor(routes, toPositions(response.getLocations()))),
          onFailure);
    }
  }

  /** As {@link #checkTopic}, and also checks the history ID of {@code cursor}. */
  private boolean checkCursor(Routes routes, String role, TopicCursor cursor) {
    if (!checkTopic(routes, role, cursor)) {
      return false;
    }
    boolean diverges = cursor.timeline().divergesFrom(Timeline.fromBytes(routes.getTimeline()));
    if (diverges) {
      onFailure.accept(createDivergedError(topicName));
    }
    return !diverges;
  }

  /** Returns whether {@code cursor} belongs to the topic, and otherwise fails the resolution. */
  private boolean checkTopic(Routes routes, String role, TopicCursor cursor) {
    if (cursor.topicId() == routes.getTopicId()) {
      return true;
    }
    TopicOrigins origins = TopicOrigins.fromRoutes(routes);
    onFailure.accept(
        new RangelogException(
            origins.selectErrorCode(cursor, topicName),
            "the %s belongs to %s".formatted(role, origins.describeTopic(cursor, topicName))));
    return false;
  }

  private void restrictCursor(Routes routes, TopicCursor cursor) {
    IntervalMap<Long> positionMap = PositionMaps.restrictPositions(cursor.positions(), keys);
    if (positionMap.isEmpty() && options.key() != null) {
      onFailure.accept(
          new RangelogException(
              ErrorCode.INVALID_ARGUMENT, "the key is outside the cursor's key slice"));
    } else if (options.keys() != null && !cursor.getIntervals().containsAll(keys)) {
      onFailure.accept(
          new RangelogException(
              ErrorCode.INVALID_ARGUMENT, "some of the keys are outside the cursor's key slice"));
    } else {
      resolveEnd(routes, cursor.withPositions(positionMap));
    }
  }

  private void resolveEnd(Routes routes, TopicCursor cursor) {
    IntervalMap<Long> pastPositions = computePastPositions(routes, cursor);
    boolean startsAtTime = start instanceof StartPosition.AtTime;
    // A group's cursor cannot mark keys as unchecked.
    if (!options.hasEnd() && startsAtTime && !isFutureStartRefused) {
      resolveAvailableKeys(routes, cursor, pastPositions);
      return;
    }
    if (!options.hasEnd() && !startsAtTime) {
      long maxPosition = findMaxPosition(pastPositions);
      long gapNanos = maxPosition - routes.getClockNanos();
      if (gapNanos <= 0) {
        onResolved.accept(new ResolvedStart(topicName, cursor, null));
        return;
      }
      // A barrier needs a quorum for every key, so it is left for gaps that skew does not explain.
      if (gapNanos <= MAX_SKEW_NANOS && retryResolution(gapNanos)) {
        return;
      }
    }
    barriers.resolveEndPositions(
        routes,
        cursor.getIntervals(),
        positionMap -> checkEndPositions(routes, cursor, pastPositions, positionMap),
        onFailure);
  }

  /**
   * Only a leader knows its positions. Keys without a quorum must not stop the other keys, so the
   * coordinator's clock stands in for theirs until {@link StartTimeCheck} gets their answer.
   */
  private void resolveAvailableKeys(
      Routes routes, TopicCursor cursor, IntervalMap<Long> pastPositions) {
    IntervalMap<Long> clockPositions = createFlatPositions(routes.getClockNanos());
    barriers.resolvePartialPositions(
        routes,
        cursor.getIntervals(),
        Math.min(START_BARRIER_TIMEOUT_NANOS, context.config().requestTimeout().toNanos()),
        positionMap ->
            checkEndPositions(
                routes,
                PositionMaps.getKeys(positionMap).equals(cursor.getIntervals())
                    ? cursor
                    : cursor.markAsTime(),
                pastPositions,
                PositionMaps.overlayPositions(clockPositions, positionMap)),
        onFailure);
  }

  /**
   * Returns the positions that the caller takes for past. A record that a leader appends at or
   * below them after this resolution would be skipped, by this consumer or between two windows.
   */
  private IntervalMap<Long> computePastPositions(Routes routes, TopicCursor cursor) {
    boolean isChosenByCaller =
        start instanceof StartPosition.AtTime || start instanceof StartPosition.AfterCursor;
    if (isFutureStartRefused && isChosenByCaller) {
      return cursor.positions();
    }
    long localNanos =
        Math.min(context.loop().getWallClockNanos(), context.config().maxTimeNanos().getAsLong());
    long nowNanos = Math.max(localNanos, routes.getClockNanos());
    return createFlatPositions(findLatestTimePosition(nowNanos).orElse(0));
  }

  /** Returns the latest position of the start time and {@code until} that is at most the given. */
  private OptionalLong findLatestTimePosition(long maxPosition) {
    return Stream.of(start instanceof StartPosition.AtTime at ? at.time() : null, options.until())
        .filter(Objects::nonNull)
        .mapToLong(StartResolver::getPositionBefore)
        .filter(position -> position <= maxPosition)
        .max();
  }

  /**
   * Each later record lies above {@code positionMap}, so that has to reach {@code pastPositions}.
   */
  private void checkEndPositions(
      Routes routes,
      TopicCursor cursor,
      IntervalMap<Long> pastPositions,
      IntervalMap<Long> positionMap) {
    long gapNanos = 0;
    for (IntervalMap.Entry<Long> past : pastPositions.getEntries()) {
      for (IntervalMap.Entry<Long> end : positionMap.getEntries(past.interval())) {
        gapNanos = Math.max(gapNanos, past.value() - end.value());
      }
    }
    if (gapNanos == 0) {
      checkAppendTimes(routes, cursor, positionMap);
    } else if ((isFutureStartRefused && gapNanos > MAX_SKEW_NANOS) || !retryResolution(gapNanos)) {
      onFailure.accept(createFutureError(findMaxPosition(pastPositions), gapNanos));
    }
  }

  private void checkAppendTimes(Routes routes, TopicCursor cursor, IntervalMap<Long> positionMap) {
    ResolvedStart resolved =
        new ResolvedStart(
            topicName, cursor, options.hasEnd() ? computeEndPositions(cursor, positionMap) : null);
    OptionalLong position = findLatestTimePosition(findMaxPosition(positionMap) - 1);
    if (position.isEmpty()) {
      onResolved.accept(resolved);
      return;
    }
    long nowNanos = routes.getClockNanos() + context.loop().getMonotonicNanos() - startNanos;
    new AppendTimeCheck(
            control, routes.getTopicId(), topicName, () -> onResolved.accept(resolved), onFailure)
        .checkPosition(position.getAsLong(), positionMap, nowNanos);
  }

  /** Returns false if the request timeout has passed. A wrong clock may be corrected any time. */
  private boolean retryResolution(long gapNanos) {
    long elapsedNanos = context.loop().getMonotonicNanos() - startNanos;
    if (elapsedNanos >= context.config().requestTimeout().toNanos()) {
      return false;
    }
    context
        .loop()
        .schedule(
            Math.min(Math.max(gapNanos, MIN_RETRY_DELAY_NANOS), MAX_SKEW_NANOS),
            this::resolveStart);
    return true;
  }

  private RangelogException createFutureError(long position, long gapNanos) {
    Instant time = Instant.ofEpochSecond(0, position).plusNanos(1);
    return isFutureStartRefused
        ? new RangelogException(
            ErrorCode.INVALID_ARGUMENT,
            String.format(
                "a group of topic '%s' cannot start at %s, which is in the future: it would skip"
                    + " every record until then",
                topicName, time))
        : new RangelogException(
            ErrorCode.TIMEOUT,
            String.format(
                "%s has passed on this machine's clock, but the append times of topic '%s' are"
                    + " still %d ms before it: the clock of this machine or of the brokers is wrong",
                time, topicName, TimeUnit.NANOSECONDS.toMillis(gapNanos)));
  }

  private IntervalMap<Long> computeEndPositions(
      TopicCursor cursor, IntervalMap<Long> barrierPositions) {
    IntervalMap<Long> positionMap = new IntervalMap<>(barrierPositions);
    if (options.until() != null) {
      capPositions(positionMap, createFlatPositions(getPositionBefore(options.until())));
    }
    if (options.end() != null) {
      capPositions(positionMap, decodeCursor(options.end()).rebaseEndOnto(cursor.timeline()));
    }
    return cursor.merge(cursor.withPositions(positionMap)).positions();
  }

  static long findMaxPosition(IntervalMap<Long> positionMap) {
    return positionMap.getEntries().stream().mapToLong(IntervalMap.Entry::value).max().orElse(0);
  }

  private static TopicCursor decodeCursor(Cursor cursor) {
    return CursorCodec.decode(cursor.toBytes());
  }

  private static void capPositions(IntervalMap<Long> positionMap, IntervalMap<Long> maxPositions) {
    for (IntervalMap.Entry<Long> max : maxPositions.getEntries()) {
      List.copyOf(positionMap.getEntries(max.interval()))
          .forEach(
              entry -> positionMap.put(entry.interval(), Math.min(entry.value(), max.value())));
    }
  }

  private TopicCursor createCursor(Routes routes, IntervalMap<Long> positionMap) {
    return new TopicCursor(
        routes.getTopicId(),
        TopicCursor.hashTopicName(topicName),
        positionMap,
        Timeline.fromBytes(routes.getTimeline()));
  }

  private static IntervalSet selectKeys(ConsumerOptions options) {
    ByteString key = options.key();
    if (key == null) {
      return options.keys() == null ? IntervalSet.ALL : HashKeySet.getIntervals(options.keys());
    }
    long hash = Hashes.hashKey(key.toByteArray());
    return IntervalSet.of(new HashInterval(hash, hash));
  }

  private static long getPositionBefore(Instant time) {
    return Math.max(1, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time))) - 1;
  }

  private IntervalMap<Long> createFlatPositions(long position) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(keys, position);
    return positionMap;
  }

  private static IntervalMap<Long> toPositions(Locations locations) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    for (Locations.Location location : locations.getLocationsList()) {
      positionMap.put(
          HashInterval.fromProto(location.getInterval()), Math.max(0, location.getPosition()));
    }
    return positionMap;
  }
}
