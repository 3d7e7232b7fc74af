package io.rangelog.bench.scenario;

import io.rangelog.runtime.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The events of a run in time order.
 *
 * @param injectsQuorumLoss whether timed faults take a majority of some replica set down during the
 *     load. A fault that waits for a step or for readiness never excuses a failed send.
 * @param maxBrokerCount the broker count after all joins
 */
public record EventSchedule(List<Event> events, boolean injectsQuorumLoss, int maxBrokerCount) {
  private static final int REPLICA_COUNT = 3;
  private static final Duration NEVER = Duration.ofNanos(Long.MAX_VALUE);

  static EventSchedule create(
      FieldChecker fields,
      List<EventJson> entries,
      List<TopicSpec> topics,
      ClusterSpec cluster,
      Duration runDuration) {
    List<Event> events =
        fields
            .convertElements(
                "events",
                entries,
                (json, entry) -> {
                  Duration time = entry.requireValue("at", json.at);
                  entry.check(time.compareTo(runDuration) <= 0, "at", "must not be after duration");
                  return json.createEvent(new EventJson.Context(entry, time, topics, cluster));
                })
            .stream()
            .sorted(Comparator.comparing(Event::time))
            .toList();
    // Per broker, the time until which it is down.
    List<Duration> downUntil =
        new ArrayList<>(Collections.nCopies(cluster.brokerCount(), Duration.ZERO));
    boolean injectsQuorumLoss = false;
    for (Event event : events) {
      switch (event) {
        case Event.Join join -> downUntil.addAll(Collections.nCopies(join.count(), Duration.ZERO));
        case Event.Restart restart -> {
          requireBrokerState(fields, restart, restart.target(), downUntil, true);
          restart.target().indexes().forEach(index -> downUntil.set(index, Duration.ZERO));
        }
        case Event.Fault fault when fault.target() instanceof Target.Brokers target -> {
          requireBrokerState(fields, fault, target, downUntil, false);
          if (fault.effect() instanceof Effect.Stop || fault.effect() instanceof Effect.Cut) {
            Duration end = fault.duration() == null ? NEVER : fault.time().plus(fault.duration());
            target.indexes().forEach(index -> downUntil.set(index, end));
            injectsQuorumLoss |=
                fault.trigger() == null
                    && !fault.waitsUntilReady()
                    && fault.time().compareTo(runDuration) < 0
                    && lacksQuorum(cluster, downUntil, fault.time());
          }
        }
        case Event.Fault _, Event.Force _, Event.EvictPageCache _ -> {}
      }
    }
    return new EventSchedule(events, injectsQuorumLoss, downUntil.size());
  }

  /** Returns whether any event needs control of the broker processes. */
  public boolean needsLocalCluster() {
    return events.stream().anyMatch(event -> !(event instanceof Event.Force));
  }

  /** Returns whether all connections must pass through the fault proxy. */
  public boolean needsProxy() {
    return hasFault(fault -> fault.trigger() != null || fault.effect() instanceof Effect.Network);
  }

  public boolean changesFsyncDelay() {
    return hasFault(fault -> fault.effect() instanceof Effect.FsyncDelay);
  }

  private boolean hasFault(Predicate<Event.Fault> filter) {
    return events.stream().anyMatch(event -> event instanceof Event.Fault f && filter.test(f));
  }

  private static void requireBrokerState(
      FieldChecker fields,
      Event event,
      Target.Brokers target,
      List<Duration> downUntil,
      boolean expectsKilled) {
    for (int index : target.indexes()) {
      String prefix =
          "the event at " + Durations.formatDuration(event.time()) + " names broker " + index;
      fields.check(index < downUntil.size(), "events", prefix + ", which does not exist");
      fields.check(
          downUntil.get(index).equals(NEVER) == expectsKilled,
          "events",
          prefix + (expectsKilled ? ", which is not killed" : ", which is killed"));
    }
  }

  /** With enough racks, no replica set has two members in one rack. */
  private static boolean lacksQuorum(ClusterSpec cluster, List<Duration> downUntil, Duration time) {
    long downDomainCount =
        IntStream.range(0, downUntil.size())
            .filter(index -> downUntil.get(index).compareTo(time) > 0)
            .map(index -> cluster.rackCount() < REPLICA_COUNT ? index : index % cluster.rackCount())
            .distinct()
            .count();
    return downDomainCount >= (cluster.brokerCount() < REPLICA_COUNT ? 1 : 2);
  }
}
