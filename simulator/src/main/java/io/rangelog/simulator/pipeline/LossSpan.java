package io.rangelog.simulator.pipeline;

import io.rangelog.client.DataLostException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The append times that one {@code DATA_LOST} error names. */
record LossSpan(long startNanos, long endNanos) {
  private static final Pattern PATTERN = Pattern.compile("appended between (\\S+) and (\\S+)");

  static LossSpan parseError(DataLostException error) {
    Matcher matcher = PATTERN.matcher(String.valueOf(error.getMessage()));
    if (!matcher.find()) {
      throw new IllegalArgumentException("the message names no times", error);
    }
    return new LossSpan(parseNanos(matcher.group(1)), parseNanos(matcher.group(2)));
  }

  static boolean coversAny(Collection<LossSpan> spans, Collection<Long> positions) {
    return spans.stream()
        .anyMatch(
            span ->
                positions.stream()
                    .anyMatch(each -> span.startNanos <= each && each <= span.endNanos));
  }

  private static long parseNanos(String time) {
    return Duration.between(Instant.EPOCH, Instant.parse(time)).toNanos();
  }
}
