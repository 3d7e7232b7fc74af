package io.rangelog.bench.scenario;

import java.time.Duration;

/** The records scheduled from {@code start} until {@code end}, which the report summarizes. */
public record NamedPeriod(String name, Duration start, Duration end) {
  static NamedPeriod parse(JsonFields fields, Duration warmUp, Duration duration) {
    Duration start = fields.readDuration("at", null);
    Duration end = start.plus(fields.readPositiveDuration("duration", null));
    fields.check(start.compareTo(warmUp) >= 0, "at", "must not precede the end of warmUp");
    fields.check(end.compareTo(duration) <= 0, "duration", "must end within the run's duration");
    return new NamedPeriod(fields.readString("name", null), start, end);
  }
}
