package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The events of a run in time order, each valid in the state that the earlier ones leave.
 *
 * @param injectsQuorumLoss whether the faults can take a majority of some replica set down
 * @param maxBrokerCount the broker count after all joins
 */
public record EventSchedule(List<Event> events, boolean injectsQuorumLoss, int maxBrokerCount) {
  private static final int REPLICA_COUNT = 3;

  private enum Action {
    SPLIT,
    MERGE,
    HANDOFF,
    KILL,
    RESTART,
    PAUSE,
    EVICT_PAGE_CACHE,
    JOIN
  }

  private enum BrokerState {
    RUNNING,
    KILLED,
    PAUSED
  }

  static EventSchedule parse(
      JsonFields fields, List<TopicSpec> topics, int brokerCount, Duration runDuration) {
    List<Event> events =
        fields
            .readObjects("events", List.of(), entry -> parseEntry(entry, topics, runDuration))
            .stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparing(Event::time))
            .toList();
    List<BrokerState> states =
        new ArrayList<>(Collections.nCopies(brokerCount, BrokerState.RUNNING));
    boolean injectsQuorumLoss = false;
    for (Event event : events) {
      boolean isValid =
          switch (event) {
            case Event.Force _, Event.EvictPageCache _ -> true;
            case Event.Join join ->
                states.addAll(Collections.nCopies(join.count(), BrokerState.RUNNING));
            case Event.Kill kill ->
                changeState(states, kill.brokerIndex(), BrokerState.RUNNING, BrokerState.KILLED);
            case Event.Restart restart ->
                changeState(states, restart.brokerIndex(), BrokerState.KILLED, BrokerState.RUNNING);
            case Event.Pause pause ->
                changeState(states, pause.brokerIndex(), BrokerState.RUNNING, BrokerState.PAUSED);
            case Event.Resume resume ->
                changeState(states, resume.brokerIndex(), BrokerState.PAUSED, BrokerState.RUNNING);
          };
      fields.check(isValid, "events", event + " is impossible while the brokers are " + states);
      int downCount = states.size() - Collections.frequency(states, BrokerState.RUNNING);
      injectsQuorumLoss |= downCount >= (brokerCount < REPLICA_COUNT ? 1 : 2);
    }
    return new EventSchedule(events, injectsQuorumLoss, states.size());
  }

  /** Returns whether any event needs control of the broker processes. */
  public boolean needsLocalCluster() {
    return events.stream().anyMatch(event -> !(event instanceof Event.Force));
  }

  private static boolean changeState(
      List<BrokerState> states, int brokerIndex, BrokerState expected, BrokerState next) {
    if (brokerIndex >= states.size() || states.get(brokerIndex) != expected) {
      return false;
    }
    states.set(brokerIndex, next);
    return true;
  }

  private static List<Event> parseEntry(
      JsonFields fields, List<TopicSpec> topics, Duration runDuration) {
    Duration time = fields.readDuration("at", null);
    fields.check(time.compareTo(runDuration) <= 0, "at", "must not be after duration");
    return switch (fields.readEnum("action", Action.class, null)) {
      case SPLIT -> List.of(parseForce(fields, time, Event.Operation.SPLIT, topics));
      case MERGE -> List.of(parseForce(fields, time, Event.Operation.MERGE, topics));
      case HANDOFF -> List.of(parseForce(fields, time, Event.Operation.HANDOFF, topics));
      case KILL -> List.of(new Event.Kill(time, readBrokerIndex(fields)));
      case RESTART -> List.of(new Event.Restart(time, readBrokerIndex(fields)));
      case PAUSE ->
          List.of(
              new Event.Pause(time, readBrokerIndex(fields)),
              new Event.Resume(
                  time.plus(fields.readPositiveDuration("duration", null)),
                  readBrokerIndex(fields)));
      case EVICT_PAGE_CACHE -> List.of(new Event.EvictPageCache(time));
      case JOIN -> List.of(new Event.Join(time, fields.readInt("count", 1, 1, 1000)));
    };
  }

  private static Event parseForce(
      JsonFields fields, Duration time, Event.Operation operation, List<TopicSpec> topics) {
    List<String> names = topics.stream().map(TopicSpec::name).toList();
    String name = fields.readString("topic", names.size() == 1 ? names.getFirst() : null);
    fields.check(names.contains(name), "topic", "no topic is named \"" + name + "\"");
    return new Event.Force(
        time, operation, names.indexOf(name), fields.readInt("count", 1, 1, 1_000_000));
  }

  private static int readBrokerIndex(JsonFields fields) {
    return fields.readInt("broker", null, 0, 10_000);
  }
}
