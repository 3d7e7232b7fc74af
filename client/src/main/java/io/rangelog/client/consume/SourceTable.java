package io.rangelog.client.consume;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.RelayLink;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one consumer, and the intervals that each reads. There is no unsubscribe message:
 * an interval leaves an open session only through a redirect or the session's end.
 *
 * <p>A consumer has one session per broker, unless its cursor has more steps than a session allows.
 */
final class SourceTable {
  /**
   * The stream and replica of an interval.
   *
   * @param connection null while the interval is being located; {@code route} is then the last one
   * @param triedAddresses the replicas of {@code route} that were used, the current one included
   */
  record Source(
      @Nullable ReplicaConnection connection, StreamRoute route, List<String> triedAddresses) {
    boolean hasReplica(String address) {
      return route.getReplicasList().stream().anyMatch(each -> each.getAddress().equals(address));
    }

    boolean isReadElsewhere(String address) {
      return connection != null && !connection.getAddress().equals(address);
    }
  }

  /** Unused connections are closed this rarely, so that retries during a seal can reuse them. */
  private static final int IDLE_CHECK_TICK_COUNT = 16;

  /** An interval and the gap after it each take one of a session's steps. */
  private static final int MAX_SINGLE_SESSION_STEP_COUNT = Limits.MAX_SUBSCRIPTION_STEP_COUNT / 2;

  /** The steps that each session of a larger cursor is given. */
  private static final int PORTION_STEP_COUNT = Limits.MAX_SUBSCRIPTION_STEP_COUNT / 4;

  private final LoopContext context;
  private final ConsumerOptions options;
  private final FetchProgress progress;
  private final ReplicaConnection.Listener listener;
  private final List<ReplicaConnection> connections = new ArrayList<>();

  /** The steps of a larger cursor that each session has been given since it was opened. */
  private final Map<ReplicaConnection, Integer> givenStepCounts = new HashMap<>();

  private final IntervalMap<Source> sources = new IntervalMap<>();
  private long tickCount;

  SourceTable(
      LoopContext context,
      ConsumerOptions options,
      FetchProgress progress,
      ReplicaConnection.Listener listener) {
    this.context = context;
    this.options = options;
    this.progress = progress;
    this.listener = listener;
  }

  Collection<ReplicaConnection> getConnections() {
    return connections;
  }

  List<ReplicaConnection> listUsedConnections() {
    return listConnections(progress.getUnfinishedIntervals());
  }

  boolean hasConnection(String address) {
    return findConnection(address, /* addedStepCount= */ 0) != null;
  }

  /** Forgets a closed connection. Its intervals keep it as their source until they get another. */
  void removeConnection(ReplicaConnection connection) {
    connections.remove(connection);
    givenStepCounts.remove(connection);
  }

  void closeConnections() {
    connections.forEach(ReplicaConnection::close);
    connections.clear();
    givenStepCounts.clear();
    setSource(IntervalSet.ALL, null);
  }

  void onTick() {
    for (ReplicaConnection connection : List.copyOf(connections)) {
      connection.onTick();
      if (connection.isOpen() && !connection.tryKeepSocket()) {
        replaceSession(connection, /* relay= */ null);
      }
    }
    if (++tickCount % IDLE_CHECK_TICK_COUNT == 0) {
      closeUnusedConnections();
    }
  }

  /** Sends the subscriptions that have waited for {@code connection} to open. */
  void sendSubscriptions(ReplicaConnection connection) {
    groupSources(connection)
        .forEach((source, intervals) -> sendSubscription(connection, source.route(), intervals));
  }

  void setSource(IntervalSet intervals, @Nullable Source source) {
    sources.put(intervals, source);
  }

  IntervalSet findIntervals(Predicate<Source> filter) {
    return sources.findIntervals(filter);
  }

  Map<Source, IntervalSet> groupSources(ReplicaConnection connection) {
    return groupSources(IntervalSet.ALL, source -> source.connection() == connection);
  }

  Map<Source, IntervalSet> groupSources(IntervalSet intervals, Predicate<Source> filter) {
    Map<Source, List<HashInterval>> lists = new LinkedHashMap<>();
    for (HashInterval interval : intervals) {
      for (IntervalMap.Entry<Source> entry : sources.getEntries(interval)) {
        if (filter.test(entry.value())) {
          lists.computeIfAbsent(entry.value(), source -> new ArrayList<>()).add(entry.interval());
        }
      }
    }
    Map<Source, IntervalSet> groups = new LinkedHashMap<>();
    lists.forEach((source, list) -> groups.put(source, IntervalSet.copyOf(list)));
    return groups;
  }

  void subscribeAt(
      String address, IntervalSet intervals, StreamRoute route, List<String> triedAddresses) {
    if (progress.getStepCount() <= MAX_SINGLE_SESSION_STEP_COUNT) {
      subscribeAt(
          getOrConnect(address, intervals, /* addedStepCount= */ 0),
          intervals,
          route,
          triedAddresses);
      return;
    }
    List<IntervalMap.Entry<Long>> steps = progress.getPositions(intervals).getEntries();
    for (int start = 0; start < steps.size(); start += PORTION_STEP_COUNT) {
      List<IntervalMap.Entry<Long>> portion =
          steps.subList(start, Math.min(steps.size(), start + PORTION_STEP_COUNT));
      IntervalSet keys =
          IntervalSet.copyOf(portion.stream().map(IntervalMap.Entry::interval).toList());
      ReplicaConnection connection = getOrConnect(address, keys, portion.size());
      givenStepCounts.merge(connection, portion.size(), Integer::sum);
      subscribeAt(connection, keys, route, triedAddresses);
    }
  }

  private void subscribeAt(
      ReplicaConnection connection,
      IntervalSet intervals,
      StreamRoute route,
      List<String> triedAddresses) {
    List<String> nowTriedAddresses = new ArrayList<>(triedAddresses);
    nowTriedAddresses.add(connection.getAddress());
    setSource(intervals, new Source(connection, route, nowTriedAddresses));
    if (connection.isOpen()) {
      sendSubscription(connection, route, intervals);
    }
  }

  private void closeUnusedConnections() {
    List<ReplicaConnection> unused = new ArrayList<>(connections);
    unused.removeAll(listUsedConnections());
    for (ReplicaConnection connection : unused) {
      connection.close();
      removeConnection(connection);
      setSource(findIntervals(source -> source.connection() == connection), null);
    }
  }

  /** Returns the unfinished intervals of the sources that pass {@code filter}. */
  Map<Source, IntervalSet> groupUnfinishedSources(Predicate<Source> filter) {
    return groupSources(progress.getUnfinishedIntervals(), filter);
  }

  /** Moves the sources that pass {@code filter} and are read elsewhere to {@code address}. */
  void moveSources(String address, Predicate<Source> filter) {
    Map<Source, IntervalSet> moved =
        groupUnfinishedSources(source -> source.isReadElsewhere(address) && filter.test(source));
    unsubscribeIntervals(moved.values().stream().reduce(IntervalSet.EMPTY, IntervalSet::union));
    moved.forEach(
        (source, intervals) -> subscribeAt(address, intervals, source.route(), List.of()));
  }

  void unsubscribeIntervals(IntervalSet intervals) {
    List<ReplicaConnection> affected = listConnections(intervals);
    setSource(intervals, null);
    affected.stream()
        .filter(ReplicaConnection::isOpen)
        .forEach(connection -> replaceSession(connection, connection.getRelay()));
  }

  /**
   * Ends all subscriptions of a session, and repeats those that are still in the table.
   *
   * @param relay the new session's path, which is direct if this is null or closed
   */
  void replaceSession(ReplicaConnection replaced, @Nullable RelayLink relay) {
    ReplicaConnection successor =
        openSession(
            replaced.getAddress(),
            relay == null || relay.isClosed() ? null : relay,
            replaced.getLagMeter());
    connections.replaceAll(connection -> connection == replaced ? successor : connection);
    Integer givenStepCount = givenStepCounts.remove(replaced);
    if (givenStepCount != null) {
      givenStepCounts.put(successor, givenStepCount);
    }
    groupSources(replaced)
        .forEach(
            (source, intervals) ->
                setSource(
                    intervals, new Source(successor, source.route(), source.triedAddresses())));
    // Closing it last keeps the socket open.
    replaced.close();
  }

  private @Nullable ReplicaConnection findConnection(String address, int addedStepCount) {
    for (ReplicaConnection connection : connections) {
      if (connection.getAddress().equals(address)
          && givenStepCounts.getOrDefault(connection, 0) + addedStepCount <= PORTION_STEP_COUNT) {
        return connection;
      }
    }
    return null;
  }

  private ReplicaConnection getOrConnect(
      String address, IntervalSet intervals, int addedStepCount) {
    ReplicaConnection connection = findConnection(address, addedStepCount);
    if (connection == null) {
      long position = PositionMaps.findMinPosition(progress.getPositions(intervals));
      connection = openSession(address, /* relay= */ null, new LagMeter(context.loop(), position));
      connections.add(connection);
    }
    return connection;
  }

  private ReplicaConnection openSession(
      String address, @Nullable RelayLink relay, LagMeter lagMeter) {
    return new ReplicaConnection(context, address, relay, options, lagMeter, listener);
  }

  private void sendSubscription(
      ReplicaConnection connection, StreamRoute route, IntervalSet intervals) {
    connection.sendSubscription(
        route.getStreamId(),
        progress.getPositions(intervals),
        progress.getStart().positionsOnly(),
        /* requestsConfirmation= */ false);
  }

  private List<ReplicaConnection> listConnections(IntervalSet intervals) {
    return groupSources(intervals, source -> true).keySet().stream()
        .flatMap(source -> Stream.ofNullable(source.connection()))
        .distinct()
        .toList();
  }

  /** Records from a second source would repeat or reorder records. */
  void checkSubscribed(ReplicaConnection connection, HashInterval interval) {
    long hash = interval.first();
    while (true) {
      Source source = sources.get(hash);
      if (source == null || source.connection() != connection) {
        throw new MalformedDataException("delivery for " + interval + ", which is not subscribed");
      }
      HashInterval sourceInterval = sources.getIntervalAt(hash);
      if (sourceInterval.contains(interval.last())) {
        return;
      }
      hash = sourceInterval.last() + 1;
    }
  }
}
