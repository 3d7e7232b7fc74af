package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import java.util.List;

/**
 * Promise 2: a record that was acknowledged before another of its key was sent is read first, and
 * so is one that its producer sent earlier. {@link CursorChecker} ties each consumer to this order.
 */
final class KeyOrderChecker {
  private KeyOrderChecker() {}

  static void checkLogs(KeyLogs logs) {
    for (List<SentRecord> log : logs.getAllLogs()) {
      SentRecord lastSent = log.getFirst();
      for (SentRecord record : log) {
        if (record.getAcknowledgedNanos() < lastSent.getFirstSendNanos()) {
          throw new Violation(
              Property.P2, "%s was acknowledged first, but is read after %s", record, lastSent);
        }
        if (record.getFirstSendNanos() > lastSent.getFirstSendNanos()) {
          lastSent = record;
        }
      }
      SendOrderChecker.checkKeyLog(log, Property.P2);
    }
  }
}
