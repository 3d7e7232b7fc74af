package io.rangelog.bench.run;

import static io.rangelog.bench.scenario.ScenarioMapper.formatEnum;

import io.rangelog.bench.scenario.Effect;
import io.rangelog.bench.scenario.Event;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.Target;
import io.rangelog.runtime.Durations;
import java.time.Duration;
import java.util.List;

/** The text of an event in the progress output and the report. */
final class EventDescriptions {
  private EventDescriptions() {}

  static String describeEvent(Event event, Scenario scenario) {
    return switch (event) {
      case Event.Force force ->
          String.format(
              "force %d %s operations on %s%s",
              force.count(),
              formatEnum(force.operation()),
              scenario.topics().get(force.topicIndex()).name(),
              force.interval().isZero()
                  ? ""
                  : " every " + Durations.formatDuration(force.interval()));
      case Event.Fault fault ->
          describeEffect(fault.effect())
              + " "
              + describeTarget(fault.target())
              + (fault.trigger() == null ? "" : " on " + formatEnum(fault.trigger().step()))
              + (fault.duration() == null || fault.duration().isZero()
                  ? ""
                  : " for " + Durations.formatDuration(fault.duration()));
      case Event.Restart restart -> "restart " + describeTarget(restart.target());
      case Event.EvictPageCache _ -> "evict the brokers' files from the page cache";
      case Event.Join join -> "add " + join.count() + " brokers";
    };
  }

  static String describeTarget(Target target) {
    return switch (target) {
      case Target.Role role -> formatEnum(role);
      case Target.Brokers(List<Integer> indexes) ->
          indexes.size() == 1 ? "broker " + indexes.getFirst() : "brokers " + indexes;
    };
  }

  private static String describeEffect(Effect effect) {
    return switch (effect) {
      case Effect.Stop.KILL -> "kill -9";
      case Effect.Stop.GRACEFUL_RESTART -> "gracefully restart";
      case Effect.Stop.WIPE -> "wipe";
      case Effect.Stop.PAUSE -> "pause";
      case Effect.FsyncDelay(Duration delay) ->
          "set an fsync delay of " + Durations.formatDuration(delay) + " on";
      case Effect.CpuLimit(double share) ->
          "leave " + Math.round(share * 100) + "% of the CPU time to";
      case Effect.Cut cut ->
          "partition (" + formatEnum(cut.direction()) + ", " + formatEnum(cut.peers()) + ")";
      case Effect.Produce.DROP_ACKNOWLEDGEMENTS -> "drop the acknowledgements of";
      case Effect.Produce.LATE_RESEND -> "delay copies of the requests to";
    };
  }
}
