package io.rangelog.bench.scenario;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The records scheduled from {@code start} until {@code end}, which the report summarizes. */
public record NamedPeriod(String name, Duration start, Duration end) {
  static final class Json {
    @Nullable String name;
    @Nullable Duration at;
    @Nullable Duration duration;

    NamedPeriod createPeriod(FieldChecker fields, Duration warmUp, Duration runDuration) {
      Duration start = fields.requireValue("at", at);
      Duration end = start.plus(fields.requirePositive("duration", duration));
      fields.check(start.compareTo(warmUp) >= 0, "at", "must not precede the end of warmUp");
      fields.check(
          end.compareTo(runDuration) <= 0, "duration", "must end within the run's duration");
      return new NamedPeriod(fields.requireValue("name", name), start, end);
    }
  }
}
