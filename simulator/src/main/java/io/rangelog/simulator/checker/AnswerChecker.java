package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import java.util.List;

/**
 * Promise 5, first half: no answer is wrong. A reported end includes everything acknowledged before
 * it was requested, and a record that was reported as not stored is never read.
 */
final class AnswerChecker {
  private AnswerChecker() {}

  static void checkHistory(History history, KeyLogs logs) {
    for (SentRecord record : history.getRecords()) {
      checkFailures(record, logs, history);
    }
    for (Read read : history.getReads()) {
      for (Read.End end : read.getEnds()) {
        checkEnd(read, end, logs);
      }
    }
  }

  private static void checkFailures(SentRecord record, KeyLogs logs, History history) {
    List<SentRecord.Send> sends = record.getSends();
    if (logs.contains(record)
        && sends.stream().allMatch(send -> send.outcome() == SentRecord.Outcome.NOT_STORED)) {
      throw new Violation(Property.P5, "%s was read, but no send stored it", record);
    }
    // A record adds at most one span and one row.
    if (record.isRefusedForSpans()
        && 2L * history.getRecords().size() <= history.getMaxSpanCount()) {
      throw new Violation(Property.P5, "%s was refused although the span budget has room", record);
    }
    // Until a send has ended, the producer's lowest unresolved sequence protects the record.
    boolean resolved = false;
    for (SentRecord.Send send : sends) {
      // After an accepted loss, a broker cannot tell an expired record from a lost one.
      boolean ambiguous =
          history.isLossAccepted()
              && (record.mayBeExpired(send.endNanos())
                  || (record.isRefusedForLostState()
                      && mayHaveExpiredRecord(history, record, send)));
      if (send.outcome() == SentRecord.Outcome.STALE_SEQUENCE
          && !resolved
          && !ambiguous
          && countBacklog(history, send) < history.getMaxSpanCount()) {
        throw new Violation(Property.P5, "%s was refused as stale while unresolved", record);
      }
      resolved |= send.outcome() != SentRecord.Outcome.UNRESOLVED;
    }
  }

  /** Without producer state, any record of a topic may be the retry of one that has expired. */
  private static boolean mayHaveExpiredRecord(
      History history, SentRecord refused, SentRecord.Send send) {
    return history.getRecords().stream()
        .filter(record -> record.getTopic().equals(refused.getTopic()))
        .anyMatch(record -> !record.getSends().isEmpty() && record.mayBeExpired(send.endNanos()));
  }

  /**
   * Bounds the spans that waiting sends protected during {@code stale}: it counts the records from
   * the start of the oldest of those sends on.
   */
  private static long countBacklog(History history, SentRecord.Send stale) {
    long oldestNanos =
        history.getRecords().stream()
            .flatMap(record -> record.getSends().stream())
            .filter(send -> send.outcome() != SentRecord.Outcome.UNRESOLVED)
            .filter(send -> send.endNanos() >= stale.startNanos())
            .mapToLong(SentRecord.Send::startNanos)
            .min()
            .orElseThrow();
    return history.getRecords().stream()
        .filter(
            record ->
                record.getSends().stream()
                    .anyMatch(
                        send ->
                            send.startNanos() >= oldestNanos
                                && send.startNanos() <= stale.endNanos()))
        .count();
  }

  private static void checkEnd(Read read, Read.End end, KeyLogs logs) {
    for (List<SentRecord> log : logs.getLogs(read.getTopic())) {
      SentRecord last = end.lastByKey().get(log.getFirst().getKey());
      int unreadIndex = last == null ? 0 : logs.getIndex(last) + 1;
      for (SentRecord unread : log.subList(unreadIndex, log.size())) {
        if (unread.getAcknowledgedNanos() < end.requestedNanos()
            && read.getFilter().matchesRecord(unread)
            && (last != null
                || !read.mayStartAfter(unread, logs.getPosition(unread), end.reachedNanos()))) {
          throw new Violation(
              Property.P5,
              "%s reached the end requested at %d ns without %s",
              read,
              end.requestedNanos(),
              unread);
        }
      }
    }
  }
}
