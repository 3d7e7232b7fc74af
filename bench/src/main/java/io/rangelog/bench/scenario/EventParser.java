package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Parses one entry of {@code events}. */
record EventParser(List<TopicSpec> topics, ClusterSpec cluster, Duration runDuration) {
  private static final Duration DEFAULT_TRIGGER_TIMEOUT = Duration.ofSeconds(30);

  private enum Action {
    SPLIT,
    MERGE,
    HANDOFF,
    KILL,
    RESTART,
    GRACEFUL_RESTART,
    WIPE,
    PAUSE,
    FSYNC_DELAY,
    PARTITION,
    DROP_ACKNOWLEDGEMENTS,
    LATE_RESEND,
    EVICT_PAGE_CACHE,
    JOIN
  }

  Event parseEvent(JsonFields fields) {
    Duration time = fields.readDuration("at", null);
    fields.check(time.compareTo(runDuration) <= 0, "at", "must not be after duration");
    return switch (fields.readEnum("action", Action.class, null)) {
      case SPLIT -> parseForce(fields, time, Event.Operation.SPLIT);
      case MERGE -> parseForce(fields, time, Event.Operation.MERGE);
      case HANDOFF -> parseForce(fields, time, Event.Operation.HANDOFF);
      case KILL -> parseFault(fields, time, Effect.Stop.KILL);
      case GRACEFUL_RESTART -> parseFault(fields, time, Effect.Stop.GRACEFUL_RESTART);
      case WIPE -> parseFault(fields, time, Effect.Stop.WIPE);
      case PAUSE -> parseFault(fields, time, Effect.Stop.PAUSE);
      case FSYNC_DELAY ->
          parseFault(fields, time, new Effect.FsyncDelay(fields.readDuration("delay", null)));
      case PARTITION ->
          parseFault(
              fields,
              time,
              new Effect.Cut(
                  fields.readEnum("direction", Effect.Direction.class, Effect.Direction.BOTH),
                  fields.readEnum("peers", Effect.Peers.class, Effect.Peers.ALL)));
      case DROP_ACKNOWLEDGEMENTS -> parseFault(fields, time, Effect.Produce.DROP_ACKNOWLEDGEMENTS);
      case LATE_RESEND -> parseFault(fields, time, Effect.Produce.LATE_RESEND);
      case RESTART -> new Event.Restart(time, parseBrokers(fields));
      case EVICT_PAGE_CACHE -> new Event.EvictPageCache(time);
      case JOIN -> new Event.Join(time, fields.readInt("count", 1, 1, 1000));
    };
  }

  private Event parseForce(JsonFields fields, Duration time, Event.Operation operation) {
    return parseOperation(fields, time, operation, fields.readDuration("every", Duration.ZERO));
  }

  private Event.Force parseOperation(
      JsonFields fields, Duration time, Event.Operation operation, Duration interval) {
    List<String> names = topics.stream().map(TopicSpec::name).toList();
    String name = fields.readString("topic", names.size() == 1 ? names.getFirst() : null);
    fields.check(names.contains(name), "topic", "no topic is named \"" + name + "\"");
    return new Event.Force(
        time, operation, names.indexOf(name), fields.readInt("count", 1, 1, 1_000_000), interval);
  }

  private Event parseFault(JsonFields fields, Duration time, Effect effect) {
    Target target =
        fields.hasField("role")
            ? fields.readEnum("role", Target.Role.class, null)
            : parseBrokers(fields);
    Event.Trigger trigger = null;
    if (target instanceof Target.Role || fields.hasField("on")) {
      trigger =
          new Event.Trigger(
              fields.readEnum("on", SealStep.class, SealStep.RECORD_BLOCK),
              fields.readPositiveDuration("timeout", DEFAULT_TRIGGER_TIMEOUT),
              fields.readEnums("force", Event.Operation.class).stream()
                  .map(operation -> parseOperation(fields, time, operation, Duration.ZERO))
                  .toList());
    }
    Duration duration;
    if (effect == Effect.Stop.GRACEFUL_RESTART || effect == Effect.Stop.WIPE) {
      duration = fields.readDuration("duration", Duration.ZERO);
    } else if (effect == Effect.Stop.KILL) {
      duration = fields.hasField("duration") ? fields.readDuration("duration", null) : null;
    } else {
      duration = fields.readPositiveDuration("duration", null);
    }
    return new Event.Fault(
        time, effect, target, duration, trigger, fields.readBoolean("waitUntilReady", false));
  }

  private Target.Brokers parseBrokers(JsonFields fields) {
    if (fields.hasField("rack")) {
      int rackCount = Math.min(cluster.rackCount(), cluster.brokerCount());
      int rack = fields.readInt("rack", null, 0, rackCount - 1);
      return new Target.Brokers(
          IntStream.iterate(rack, i -> i < cluster.brokerCount(), i -> i + cluster.rackCount())
              .boxed()
              .toList());
    }
    return new Target.Brokers(
        fields.readBoolean("allBrokers", false)
            ? IntStream.range(0, cluster.brokerCount()).boxed().toList()
            : List.of(fields.readInt("broker", null, 0, 10_000)));
  }
}
