package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One outage of a consumer class. Each worker stops within {@code spread} after {@code stopTime},
 * and all resume from their saved cursors at {@code resumeTime}.
 */
public record Downtime(Duration stopTime, Duration spread, Duration resumeTime) {
  static final class Json {
    @Nullable Duration at;
    Duration spread = Duration.ZERO;
    @Nullable Duration duration;

    Downtime createDowntime(FieldChecker fields, Duration joinTime, Duration runDuration) {
      Duration stopTime = fields.requireValue("at", at);
      Duration length = fields.requirePositive("duration", duration);
      Duration resumeTime = stopTime.plus(length);
      fields.check(stopTime.compareTo(joinTime) >= 0, "at", "must not be before joinAt");
      fields.check(spread.compareTo(length) <= 0, "spread", "must not be above duration");
      fields.check(
          resumeTime.compareTo(runDuration) <= 0, "duration", "must end within the run's duration");
      return new Downtime(stopTime, spread, resumeTime);
    }
  }

  public long drawStopNanos(RandomGenerator random) {
    return stopTime.toNanos() + random.nextLong(spread.toNanos() + 1);
  }
}
