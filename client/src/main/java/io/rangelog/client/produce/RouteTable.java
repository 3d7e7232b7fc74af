package io.rangelog.client.produce;

import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Routes;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Where each key of one topic is sent. The address of an interval changes only in the phases in
 * which none of its records is in flight.
 *
 * <pre>
 * SUSPENDED -- fresh routes, or none for a second --> READY
 * SUSPENDED, READY -- a leader answers a search -----> READY
 * READY     -- connection is open -------------------> BOUND, or PROBING after repeated failures
 * PROBING   -- the probe is resolved or taken back --> BOUND
 * BOUND, PROBING -- first rejection, with a hint ----> READY
 * BOUND, PROBING -- a hint that returns no record ---> BOUND if its connection is open, or READY
 * BOUND, PROBING -- the connection changes its path -> READY
 * any       -- other rejection, connection closed ---> SUSPENDED
 * </pre>
 */
final class RouteTable {
  /** From this many consecutive failures, one record probes the route before the rest follow. */
  private static final int PROBE_FAILURE_COUNT = 3;

  private static final long FAILURE_MEMORY_NANOS = 2_000_000_000L;

  /** Longer than a failover, which the application must see only as backpressure. */
  private static final long UNAVAILABLE_AFTER_NANOS = 3_000_000_000L;

  enum Phase {
    SUSPENDED,
    READY,
    PROBING,
    BOUND
  }

  /**
   * Rejections and closed connections in short succession.
   *
   * @param firstNanos the time of the first one since a record was last answered
   * @param answered whether a record was answered after the last one
   */
  record Failures(int count, long firstNanos, long lastNanos, boolean answered) {
    static final Failures NONE = new Failures(0, 0, 0, /* answered= */ true);

    Failures addFailure(long nowNanos) {
      return new Failures(
          count + 1, answered ? nowNanos : firstNanos, nowNanos, /* answered= */ false);
    }

    Failures excludePause(long pauseNanos, long nowNanos) {
      return new Failures(
          count,
          firstNanos + Math.min(pauseNanos, nowNanos - firstNanos),
          lastNanos + Math.min(pauseNanos, nowNanos - lastNanos),
          answered);
    }

    Failures markAnswered() {
      return new Failures(count, firstNanos, lastNanos, /* answered= */ true);
    }
  }

  /** {@code address} is empty while no leader was ever known. */
  record Route(String address, Phase phase, Failures failures) {
    Route withPhase(Phase newPhase) {
      return new Route(address, newPhase, failures);
    }

    boolean usesConnection() {
      return phase == Phase.BOUND || phase == Phase.PROBING;
    }

    boolean needsProbe() {
      return failures.count() >= PROBE_FAILURE_COUNT;
    }

    boolean isUnavailable(long nowNanos) {
      return phase != Phase.BOUND
          && !failures.answered()
          && nowNanos - failures.firstNanos() > UNAVAILABLE_AFTER_NANOS;
    }

    /** Returns whether the failures show an outage even if each attempt waits for a quota. */
    boolean keepsFailing(long nowNanos) {
      return needsProbe()
          && failures.lastNanos() - failures.firstNanos() > UNAVAILABLE_AFTER_NANOS
          && nowNanos - failures.lastNanos() <= FAILURE_MEMORY_NANOS;
    }
  }

  private static final Route UNKNOWN = new Route("", Phase.SUSPENDED, Failures.NONE);

  private final IntervalMap<Route> routes = new IntervalMap<>();
  private final BiConsumer<HashInterval, Route> onChange;
  private boolean hasFailures;
  private long lastTickNanos;

  /** {@code onChange} receives each interval whose route has changed. */
  RouteTable(BiConsumer<HashInterval, Route> onChange) {
    this.onChange = onChange;
    routes.put(HashInterval.ALL, UNKNOWN);
  }

  /** Returns whether {@link #expireFailures} may have work. */
  boolean hasFailures() {
    return hasFailures;
  }

  Route getRoute(long keyHash) {
    return Objects.requireNonNull(routes.get(keyHash));
  }

  /** Returns the routes of {@code interval}, clipped to it. */
  List<IntervalMap.Entry<Route>> listEntries(HashInterval interval) {
    return routes.getEntries(interval);
  }

  IntervalSet findUnavailableIntervals(long nowNanos) {
    return routes.findIntervals(route -> route.isUnavailable(nowNanos));
  }

  void applyRoutes(Routes freshRoutes, long nowNanos) {
    for (Routes.Run run : freshRoutes.getRunsList()) {
      String address = run.getLeaderAddress();
      hasFailures |= address.isEmpty();
      updateRoutes(
          HashInterval.fromProto(run.getInterval()),
          route -> !route.usesConnection(),
          route -> address.isEmpty() ? suspendRoute(route, nowNanos) : moveRoute(route, address));
    }
  }

  /** Routes {@code intervals} to a broker that has just committed a barrier for them. */
  void applyLeader(IntervalSet intervals, String address) {
    for (HashInterval interval : intervals) {
      updateRoutes(interval, route -> !route.usesConnection(), route -> moveRoute(route, address));
    }
  }

  /** The leader has answered a record with {@code keyHash}, so its route is not unavailable. */
  void applyAnswer(long keyHash) {
    if (hasFailures) {
      Route route = getRoute(keyHash);
      if (!route.failures().answered()) {
        setRoute(
            routes.getIntervalAt(keyHash),
            new Route(route.address(), route.phase(), route.failures().markAnswered()));
      }
    }
  }

  /** Lets suspended intervals try their last leader, so that sends continue without metadata. */
  void retryLastLeaders() {
    updateRoutes(
        HashInterval.ALL,
        route -> route.phase() == Phase.SUSPENDED && !route.address().isEmpty(),
        route -> route.withPhase(Phase.READY));
  }

  void applyRejection(String address, IntervalSet intervals, String leaderHint, long nowNanos) {
    hasFailures = true;
    for (HashInterval interval : intervals) {
      updateRoutes(
          interval,
          route -> route.usesConnection() && route.address().equals(address),
          route ->
              route.failures().count() == 0 && !leaderHint.isEmpty()
                  ? new Route(leaderHint, Phase.READY, route.failures().addFailure(nowNanos))
                  : suspendRoute(route, nowNanos));
    }
  }

  /** Follows a hint for {@code intervals} that have no record in flight. It is no failure. */
  void applyHandoff(String address, IntervalSet intervals, String newAddress, boolean isOpen) {
    for (HashInterval interval : intervals) {
      updateRoutes(
          interval,
          route -> route.phase() != Phase.SUSPENDED && route.address().equals(address),
          route ->
              new Route(
                  newAddress,
                  isOpen && route.phase() == Phase.BOUND ? Phase.BOUND : Phase.READY,
                  route.failures()));
    }
  }

  void applyClose(String address, long nowNanos) {
    hasFailures = true;
    updateRoutes(
        HashInterval.ALL,
        route -> route.address().equals(address),
        route -> suspendRoute(route, nowNanos));
  }

  /** The leader has not failed, so its intervals need a new connection but no fresh routes. */
  void applyPathChange(String address) {
    updateRoutes(
        HashInterval.ALL,
        route -> route.usesConnection() && route.address().equals(address),
        route -> route.withPhase(Phase.READY));
  }

  void bindReadyRoutes(Predicate<String> isOpen) {
    updateRoutes(
        HashInterval.ALL,
        route ->
            route.phase() == Phase.READY && !route.needsProbe() && isOpen.test(route.address()),
        route -> route.withPhase(Phase.BOUND));
  }

  void startProbe(HashInterval interval) {
    updateRoutes(interval, route -> true, route -> route.withPhase(Phase.PROBING));
  }

  /** Binds the parts of {@code interval} that were not rejected during the probe. */
  void endProbe(HashInterval interval, boolean acknowledged) {
    updateRoutes(
        interval,
        route -> route.phase() == Phase.PROBING,
        route ->
            new Route(
                route.address(), Phase.BOUND, acknowledged ? Failures.NONE : route.failures()));
  }

  /** Runs at each tick. A paused client could not retry, so that time is no sign of an outage. */
  void excludePause(long nowNanos) {
    long pauseNanos = nowNanos - lastTickNanos - 2 * Ticker.INTERVAL_NANOS;
    lastTickNanos = nowNanos;
    if (hasFailures && pauseNanos > 0) {
      updateRoutes(
          HashInterval.ALL,
          route -> route.failures().count() > 0,
          route ->
              new Route(
                  route.address(),
                  route.phase(),
                  route.failures().excludePause(pauseNanos, nowNanos)));
    }
  }

  /**
   * Forgets old failures of the routes that work, and of those for which no record waits. Only a
   * record can show that a route works again, and the new records of an unavailable one are shed.
   */
  void expireFailures(long nowNanos, List<HashInterval> waitingIntervals) {
    if (hasFailures) {
      Predicate<Route> hasOldFailures =
          route -> nowNanos - route.failures().lastNanos() > FAILURE_MEMORY_NANOS;
      UnaryOperator<Route> clearFailures =
          route -> new Route(route.address(), route.phase(), Failures.NONE);
      updateRoutes(
          HashInterval.ALL,
          hasOldFailures.and(route -> route.phase() == Phase.BOUND),
          clearFailures);
      // A probe that has no answer is not among the waiting records.
      Predicate<Route> isIdle =
          route -> route.phase() != Phase.PROBING || waitingIntervals.isEmpty();
      for (HashInterval interval : IntervalSet.copyOf(waitingIntervals).getComplement()) {
        updateRoutes(interval, hasOldFailures.and(isIdle), clearFailures);
      }
      hasFailures = !routes.findIntervals(route -> route.failures().count() > 0).isEmpty();
    }
  }

  private static Route suspendRoute(Route route, long nowNanos) {
    return new Route(route.address(), Phase.SUSPENDED, route.failures().addFailure(nowNanos));
  }

  /** A new leader needs no probe, but the interval stays unavailable until it has answered. */
  private static Route moveRoute(Route route, String address) {
    Failures failures = route.failures();
    if (!address.equals(route.address()) && failures.count() > 1) {
      failures = new Failures(1, failures.firstNanos(), failures.lastNanos(), failures.answered());
    }
    return new Route(address, Phase.READY, failures);
  }

  private void updateRoutes(
      HashInterval interval, Predicate<Route> filter, UnaryOperator<Route> function) {
    for (IntervalMap.Entry<Route> entry : routes.getEntries(interval)) {
      if (filter.test(entry.value())) {
        Route route = function.apply(entry.value());
        if (!route.equals(entry.value())) {
          setRoute(entry.interval(), route);
        }
      }
    }
  }

  private void setRoute(HashInterval interval, Route route) {
    routes.put(interval, route);
    onChange.accept(interval, route);
  }
}
