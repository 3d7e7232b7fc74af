package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;

/**
 * Promise 3: across restarts, splits and merges of its cursor, each application receives a
 * contiguous part of each key's matching records that begins at its start. A cursor is refused only
 * if a record can have expired; {@link RetentionChecker} compares that record's position with the
 * cursor.
 */
final class CursorChecker {
  private CursorChecker() {}

  static void checkHistory(History history, KeyLogs logs) {
    for (Read read : history.getReads()) {
      for (Read.Step step : read.getSteps()) {
        checkStep(read, step, logs);
      }
      if (read.getExpiredNanos() != History.NEVER) {
        checkExpiry(history, read);
      }
    }
  }

  private static boolean mustPrecedeStart(Read read, SentRecord record, KeyLogs logs) {
    return switch (read.getStart()) {
      case Read.Earliest _ -> false;
      case Read.Latest _ -> record.getAcknowledgedNanos() < read.getStartedNanos();
      case Read.AtTime start -> logs.getPosition(record) < start.unixNanos();
    };
  }

  private static void checkStep(Read read, Read.Step step, KeyLogs logs) {
    SentRecord record = step.record();
    SentRecord previous = step.previous();
    int index = logs.getIndex(record);
    if (mustPrecedeStart(read, record, logs)) {
      throw new Violation(Property.P3, "%s received %s, which precedes its start", read, record);
    }
    if (!read.getFilter().matchesRecord(record)) {
      throw new Violation(Property.P3, "%s received %s, which its filter excludes", read, record);
    }
    if (previous == null) {
      for (SentRecord skipped : logs.getLog(record).subList(0, index)) {
        if (read.getFilter().matchesRecord(skipped)
            && !read.mayStartAfter(skipped, logs.getPosition(skipped), step.nanos())) {
          throw new Violation(Property.P3, "%s began with %s, after %s", read, record, skipped);
        }
      }
    } else if (index <= logs.getIndex(previous)
        || logs.getLog(record).subList(logs.getIndex(previous) + 1, index).stream()
            .anyMatch(read.getFilter()::matchesRecord)) {
      throw new Violation(
          Property.P3,
          "%s received index %d after index %d of the key, at %d ns: %s after %s",
          read,
          index,
          logs.getIndex(previous),
          step.nanos(),
          record,
          previous);
    }
  }

  private static void checkExpiry(History history, Read read) {
    for (SentRecord record : history.getRecords()) {
      if (record.getTopic().equals(read.getTopic())
          && record.mayBeExpired(read.getExpiredNanos())) {
        return;
      }
    }
    throw new Violation(
        Property.P3, "%s expired at %d ns, before any record did", read, read.getExpiredNanos());
  }
}
