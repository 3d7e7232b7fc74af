package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.Locate;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds streams for the intervals of one consumer that have no source, one request at a time. */
final class Locator {
  static final long EARLIEST_POSITION = -1;
  private static final long FALLBACK_NANOS = 1_000_000_000;

  /** After this time without a request, the next one belongs to another outage. */
  private static final long MAX_OUTAGE_GAP_NANOS = 3_000_000_000L;

  /** An outage this short is a failover, which no backoff may lengthen. */
  private static final long MAX_FAILOVER_NANOS = 5_000_000_000L;

  private static final long MAX_OUTAGE_DELAY_NANOS = 1_500_000_000;
  private static final int OUTAGE_DELAY_DIVISOR = 10;

  /** The limit of a coordinator. */
  private static final int MAX_POSITION_COUNT = 1 << 16;

  /** The consumer's subscriptions. */
  interface Listener {
    IntervalSet findUnassignedIntervals();

    void onLocated(IntervalSet intervals, StreamRoute route);

    /** The positions of {@code intervals} are in some of the topic's {@code lostRuns}. */
    void onLost(IntervalSet intervals, List<TopicState.Run> lostRuns);

    /** The topic has left the timeline of the positions. */
    void onTimelineForked(Timeline timeline);

    /** Metadata has not answered for a while; called repeatedly while that lasts. */
    void onLocateStalled();

    void onFailure(RangelogException error);
  }

  private final EventLoop loop;
  private final ControlClient control;
  private final ResolvedStart start;
  private final FetchProgress progress;
  private final Listener listener;
  private final Backoff backoff;

  /** The position for which each interval was last located. */
  private final IntervalMap<Long> locatedPositions = new IntervalMap<>();

  private boolean locating;
  private long locateStartNanos;
  private long outageStartNanos;
  private long lastActiveNanos;
  private int portionIndex;
  private boolean stopped;

  Locator(
      EventLoop loop,
      ControlClient control,
      ResolvedStart start,
      FetchProgress progress,
      Listener listener) {
    this.loop = loop;
    this.control = control;
    this.start = start;
    this.progress = progress;
    this.listener = listener;
    this.backoff = Backoff.createForRequests(loop);
  }

  static ControlRequest.Builder createRequest(long topicId, IntervalMap<Long> positions) {
    return ControlRequest.newBuilder()
        .setTopicId(topicId)
        .setLocate(
            Locate.newBuilder().setHistoryId(0).addAllPositions(FetchProgress.toProto(positions)));
  }

  /** Starts a request unless one is pending. Only a repeat without progress backs off. */
  void scheduleLocate() {
    if (locating || stopped) {
      return;
    }
    IntervalSet intervals = listener.findUnassignedIntervals();
    if (!intervals.isEmpty()) {
      locating = true;
      locateStartNanos = loop.getMonotonicNanos();
      boolean hasAdvanced = hasAdvanced(intervals);
      if (hasAdvanced || locateStartNanos - lastActiveNanos > MAX_OUTAGE_GAP_NANOS) {
        outageStartNanos = locateStartNanos;
      }
      lastActiveNanos = locateStartNanos;
      long delayNanos =
          hasAdvanced ? 0 : backoff.computeNextDelayNanos() + computeOutageDelayNanos();
      loop.schedule(delayNanos, this::sendRequest);
    }
  }

  /**
   * A fallback subscription voids the response, so it waits a further {@code networkDelayNanos}.
   */
  void onTick(long networkDelayNanos) {
    if (!locating) {
      return;
    }
    lastActiveNanos = loop.getMonotonicNanos();
    if (lastActiveNanos - locateStartNanos
        > FALLBACK_NANOS + networkDelayNanos + computeOutageDelayNanos()) {
      locateStartNanos = loop.getMonotonicNanos();
      listener.onLocateStalled();
    }
  }

  /** Makes the next request for {@code intervals} a first one, which does not back off. */
  void forgetIntervals(IntervalSet intervals) {
    locatedPositions.put(intervals, null);
  }

  void stop() {
    stopped = true;
  }

  /** Returns what a long outage adds between two attempts, each of which tries every replica. */
  private long computeOutageDelayNanos() {
    long excessNanos = loop.getMonotonicNanos() - outageStartNanos - MAX_FAILOVER_NANOS;
    return Math.max(0, Math.min(excessNanos / OUTAGE_DELAY_DIVISOR, MAX_OUTAGE_DELAY_NANOS));
  }

  private boolean hasAdvanced(IntervalSet intervals) {
    for (IntervalMap.Entry<Long> entry : progress.getPositions(intervals).getEntries()) {
      for (IntervalMap.Entry<Long> located : locatedPositions.getEntries(entry.interval())) {
        if (located.value() >= entry.value()) {
          return false;
        }
      }
    }
    return true;
  }

  private void sendRequest() {
    IntervalSet intervals = listener.findUnassignedIntervals();
    if (stopped || intervals.isEmpty()) {
      locating = false;
      return;
    }
    IntervalMap<Long> requested = selectPortion(progress.getPositions(intervals));
    requested.getEntries().forEach(entry -> locatedPositions.put(entry.interval(), entry.value()));
    ControlRequest.Builder request = createRequest(start.cursor().topicId(), requested);
    request
        .getLocateBuilder()
        .setPositionsOnly(start.positionsOnly())
        .setHistoryId(progress.getStart().cursor().timeline().history().id());
    control.sendRequest(
        request,
        response -> {
          if (!stopped) {
            applyLocations(requested, response.getLocations());
          }
          locating = false;
          scheduleLocate();
        },
        this::handleFailure);
  }

  /** The portions take turns, so that unavailable keys do not keep the others from a source. */
  private IntervalMap<Long> selectPortion(IntervalMap<Long> positions) {
    List<IntervalMap.Entry<Long>> steps = positions.getEntries();
    if (steps.size() <= MAX_POSITION_COUNT) {
      return positions;
    }
    portionIndex = (portionIndex + 1) % ((steps.size() - 1) / MAX_POSITION_COUNT + 1);
    IntervalMap<Long> portion = new IntervalMap<>();
    steps.stream()
        .skip((long) portionIndex * MAX_POSITION_COUNT)
        .limit(MAX_POSITION_COUNT)
        .forEach(step -> portion.put(step.interval(), step.value()));
    return portion;
  }

  private void applyLocations(IntervalMap<Long> requested, Locations locations) {
    Timeline timeline = Timeline.fromBytes(locations.getTimeline());
    if (progress.getStart().cursor().timeline().divergesFrom(timeline)) {
      listener.onFailure(StartResolver.createDivergedError(start.topicName()));
      return;
    }
    if (!timeline.isPrefixOf(progress.getStart().cursor().timeline())) {
      locatedPositions.put(HashInterval.ALL, null);
      listener.onTimelineForked(timeline);
      return;
    }
    IntervalSet unassigned = listener.findUnassignedIntervals();
    Map<Integer, List<HashInterval>> intervalsByStreamIndex = new TreeMap<>();
    IntervalSet lostIntervals = IntervalSet.EMPTY;
    for (Locations.Location location : locations.getLocationsList()) {
      IntervalSet intervals =
          unassigned.intersect(IntervalSet.of(HashInterval.fromProto(location.getInterval())));
      if (intervals.isEmpty() || !isCurrent(requested, intervals)) {
        continue;
      }
      if (!location.getExpired()) {
        progress.advanceIntervals(intervals, Math.max(0, location.getPosition()));
        if (location.getLost()) {
          lostIntervals = lostIntervals.union(intervals);
        } else {
          intervalsByStreamIndex
              .computeIfAbsent(location.getStreamIndex(), index -> new ArrayList<>())
              .addAll(intervals.getIntervals());
        }
      } else {
        listener.onFailure(
            new RangelogException(
                ErrorCode.CURSOR_EXPIRED,
                "retention may have deleted records of topic '"
                    + start.topicName()
                    + "' after the cursor"));
        return;
      }
    }
    intervalsByStreamIndex.forEach(
        (index, intervals) ->
            listener.onLocated(IntervalSet.copyOf(intervals), locations.getStreams(index)));
    if (!lostIntervals.isEmpty()) {
      listener.onLost(lostIntervals, locations.getLostRunsList());
    }
  }

  /** A fallback subscription may have advanced the intervals since the request was sent. */
  private boolean isCurrent(IntervalMap<Long> requested, IntervalSet intervals) {
    for (IntervalMap.Entry<Long> current : progress.getPositions(intervals).getEntries()) {
      for (IntervalMap.Entry<Long> entry : requested.getEntries(current.interval())) {
        if (!entry.value().equals(current.value())) {
          return false;
        }
      }
    }
    return true;
  }

  private void handleFailure(RangelogException error) {
    locating = false;
    if (stopped) {
      return;
    }
    if (error.getCode() == ErrorCode.TIMEOUT) {
      listener.onLocateStalled();
      scheduleLocate();
    } else if (error.getCode() == ErrorCode.TOPIC_NOT_FOUND) {
      listener.onFailure(
          new RangelogException(
              error.getCode(), "topic '" + start.topicName() + "' was deleted", error));
    } else {
      listener.onFailure(error);
    }
  }
}
