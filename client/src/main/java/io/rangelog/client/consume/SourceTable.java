package io.rangelog.client.consume;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where each interval of one consumer is read. */
final class SourceTable {
  /**
   * The stream and replica of an interval.
   *
   * @param connection null while the interval is being located; {@code route} is then the last one
   * @param triedAddresses the replicas of {@code route} that were used, the current one included
   */
  record Source(
      @Nullable ReplicaConnection connection, StreamRoute route, List<String> triedAddresses) {
    boolean isReadElsewhere(String address) {
      return connection != null && !connection.getAddress().equals(address);
    }
  }

  private final IntervalMap<Source> sources = new IntervalMap<>();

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

  List<ReplicaConnection> listConnections(IntervalSet intervals) {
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
