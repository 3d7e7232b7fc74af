package io.rangelog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One entry of {@code events}. Its action selects the subclass, and so the allowed fields. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action", visible = true)
@JsonSubTypes({
  @JsonSubTypes.Type(
      value = EventJson.Force.class,
      names = {"split", "merge", "handoff"}),
  @JsonSubTypes.Type(
      value = EventJson.Fault.class,
      names = {
        "kill",
        "graceful-restart",
        "wipe",
        "pause",
        "drop-acknowledgements",
        "late-resend"
      }),
  @JsonSubTypes.Type(value = EventJson.Restart.class, names = "restart"),
  @JsonSubTypes.Type(value = EventJson.FsyncDelay.class, names = "fsync-delay"),
  @JsonSubTypes.Type(value = EventJson.CpuLimit.class, names = "limit-cpu"),
  @JsonSubTypes.Type(value = EventJson.Partition.class, names = "partition"),
  @JsonSubTypes.Type(value = EventJson.EvictPageCache.class, names = "evict-page-cache"),
  @JsonSubTypes.Type(value = EventJson.Join.class, names = "join")
})
abstract class EventJson {
  @Nullable Duration at;
  String action = "";

  /** What an entry refers to, and its checked time. */
  record Context(FieldChecker fields, Duration time, List<TopicSpec> topics, ClusterSpec cluster) {
    Event.Force createForce(
        Event.Operation operation, @Nullable String topic, int count, Duration interval) {
      List<String> names = topics.stream().map(TopicSpec::name).toList();
      String name =
          topic == null && names.size() == 1
              ? names.getFirst()
              : fields.requireValue("topic", topic);
      fields.check(names.contains(name), "topic", "no topic is named \"" + name + "\"");
      return new Event.Force(
          time,
          operation,
          names.indexOf(name),
          fields.requireInteger("count", count, 1, 1_000_000),
          interval);
    }
  }

  abstract Event createEvent(Context context);

  static final class Force extends EventJson {
    @Nullable String topic;
    int count = 1;
    Duration every = Duration.ZERO;

    @Override
    Event createEvent(Context context) {
      return context.createForce(
          Event.Operation.valueOf(action.toUpperCase(Locale.ROOT)), topic, count, every);
    }
  }

  static final class EvictPageCache extends EventJson {
    @Override
    Event createEvent(Context context) {
      return new Event.EvictPageCache(context.time());
    }
  }

  static final class Join extends EventJson {
    int count = 1;

    @Override
    Event createEvent(Context context) {
      return new Event.Join(
          context.time(), context.fields().requireInteger("count", count, 1, 1000));
    }
  }

  abstract static class BrokerEvent extends EventJson {
    @Nullable Integer broker;
    @Nullable Integer rack;
    boolean allBrokers;

    Target.Brokers selectBrokers(Context context) {
      FieldChecker fields = context.fields();
      ClusterSpec cluster = context.cluster();
      if (rack == null && !allBrokers) {
        return new Target.Brokers(List.of(fields.requireInteger("broker", broker, 0, 10_000)));
      }
      fields.check(broker == null, "broker", "excludes rack and allBrokers");
      IntStream indexes = IntStream.range(0, cluster.brokerCount());
      if (rack != null) {
        fields.check(!allBrokers, "rack", "excludes allBrokers");
        int rackCount = Math.min(cluster.rackCount(), cluster.brokerCount());
        int rackIndex = fields.requireInteger("rack", rack, 0, rackCount - 1);
        indexes = indexes.filter(index -> index % cluster.rackCount() == rackIndex);
      }
      return new Target.Brokers(indexes.boxed().toList());
    }
  }

  static final class Restart extends BrokerEvent {
    @Override
    Event createEvent(Context context) {
      return new Event.Restart(context.time(), selectBrokers(context));
    }
  }

  static class Fault extends BrokerEvent {
    private static final Duration DEFAULT_TRIGGER_TIMEOUT = Duration.ofSeconds(30);

    Target.@Nullable Role role;
    @Nullable Duration duration;
    boolean waitUntilReady;
    @Nullable SealStep on;
    @Nullable Duration timeout;
    List<Event.Operation> force = List.of();
    @Nullable String topic;
    int count = 1;

    Effect createEffect(FieldChecker fields) {
      return switch (action) {
        case "kill" -> Effect.Stop.KILL;
        case "graceful-restart" -> Effect.Stop.GRACEFUL_RESTART;
        case "wipe" -> Effect.Stop.WIPE;
        case "pause" -> Effect.Stop.PAUSE;
        case "drop-acknowledgements" -> Effect.Produce.DROP_ACKNOWLEDGEMENTS;
        case "late-resend" -> Effect.Produce.LATE_RESEND;
        default -> throw new IllegalStateException("action " + action + " has no effect");
      };
    }

    @Override
    final Event createEvent(Context context) {
      FieldChecker fields = context.fields();
      fields.check(
          role == null || (broker == null && rack == null && !allBrokers),
          "role",
          "excludes broker, rack and allBrokers");
      Effect effect = createEffect(fields);
      return new Event.Fault(
          context.time(),
          effect,
          role != null ? role : selectBrokers(context),
          selectDuration(effect, fields),
          createTrigger(context),
          waitUntilReady);
    }

    private @Nullable Duration selectDuration(Effect effect, FieldChecker fields) {
      if (effect == Effect.Stop.GRACEFUL_RESTART || effect == Effect.Stop.WIPE) {
        return Objects.requireNonNullElse(duration, Duration.ZERO);
      }
      return effect == Effect.Stop.KILL ? duration : fields.requirePositive("duration", duration);
    }

    private Event.@Nullable Trigger createTrigger(Context context) {
      FieldChecker fields = context.fields();
      fields.check(
          !force.isEmpty() || (topic == null && count == 1),
          "force",
          "is required by topic and count");
      if (role == null && on == null) {
        fields.check(timeout == null && force.isEmpty(), "on", "is required by timeout and force");
        return null;
      }
      return new Event.Trigger(
          Objects.requireNonNullElse(on, SealStep.RECORD_BLOCK),
          fields.requirePositive(
              "timeout", Objects.requireNonNullElse(timeout, DEFAULT_TRIGGER_TIMEOUT)),
          force.stream()
              .map(operation -> context.createForce(operation, topic, count, Duration.ZERO))
              .toList());
    }
  }

  static final class FsyncDelay extends Fault {
    @Nullable Duration delay;

    @Override
    Effect createEffect(FieldChecker fields) {
      return new Effect.FsyncDelay(fields.requireValue("delay", delay));
    }
  }

  static final class CpuLimit extends Fault {
    @Nullable Double share;

    @Override
    Effect createEffect(FieldChecker fields) {
      return new Effect.CpuLimit(fields.requireNumber("share", share, 0.01, 0.99));
    }
  }

  static final class Partition extends Fault {
    Effect.Direction direction = Effect.Direction.BOTH;
    Effect.Peers peers = Effect.Peers.ALL;

    @Override
    Effect createEffect(FieldChecker fields) {
      return new Effect.Cut(direction, peers);
    }
  }
}
