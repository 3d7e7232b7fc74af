package io.rangelog.simulator.loss;

import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.protocol.IntervalMap;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads from a {@code DATA_LOST} error where its possible loss starts. */
public final class ReportedLosses {
  private static final Pattern START_PATTERN = Pattern.compile("appended between (\\S+) and ");

  private ReportedLosses() {}

  /** Returns the earlier of the two times in the message of {@code error}. */
  public static Instant parseStart(DataLostException error) {
    Matcher matcher = START_PATTERN.matcher(String.valueOf(error.getMessage()));
    if (!matcher.find()) {
      throw new IllegalArgumentException("the message names no start time", error);
    }
    return Instant.parse(matcher.group(1));
  }

  static long parseStartPosition(DataLostException error) {
    return Duration.between(Instant.EPOCH, parseStart(error)).toNanos();
  }

  /**
   * Returns the positions of {@code cursor}, at which the consumer got {@code error}. The keys that
   * the resume cursor advances start where the message does.
   */
  static IntervalMap<Long> computeStartPositions(DataLostException error, Cursor cursor) {
    long reportedStart = parseStartPosition(error);
    IntervalMap<Long> positions = ReadLog.decodePositions(cursor);
    for (IntervalMap.Entry<Long> end :
        ReadLog.decodePositions(error.getResumeCursor()).getEntries()) {
      for (IntervalMap.Entry<Long> start : positions.getEntries(end.interval())) {
        if (start.value() < end.value()) {
          positions.put(start.interval(), reportedStart);
        }
      }
    }
    return positions;
  }
}
