package io.rangelog.runtime;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of durations, such as {@code 250ms}, {@code 1.5s} and {@code 7d}. */
public final class Durations {
  private static final Pattern FORMAT = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)([a-z]+)");

  /** From the largest to the smallest. */
  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", 86_400_000_000_000L),
          new Unit("h", 3_600_000_000_000L),
          new Unit("m", 60_000_000_000L),
          new Unit("s", 1_000_000_000),
          new Unit("ms", 1_000_000),
          new Unit("us", 1_000),
          new Unit("ns", 1));

  private record Unit(String suffix, long nanos) {}

  private Durations() {}

  public static Duration parseDuration(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = FORMAT.matcher(text);
    for (Unit unit : UNITS) {
      if (matcher.matches() && matcher.group(2).equals(unit.suffix)) {
        BigDecimal nanos =
            new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.nanos));
        if (nanos.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
          throw new IllegalArgumentException("duration '" + text + "' exceeds 292 years");
        }
        return Duration.ofNanos(nanos.longValue());
      }
    }
    throw new IllegalArgumentException(
        "'" + text + "' is not a duration; use a number and us, ms, s, m, h or d, such as 250ms");
  }

  /** Uses the largest unit that represents {@code duration} exactly. */
  public static String formatDuration(Duration duration) {
    long nanos = duration.toNanos();
    Unit unit = UNITS.stream().filter(u -> nanos % u.nanos == 0).findFirst().orElseThrow();
    return nanos / unit.nanos + unit.suffix;
  }
}
