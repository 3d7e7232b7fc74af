package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;

/** Promise 4: a record appears once or not at all, whatever its sends and retries returned. */
final class DeduplicationChecker {
  private DeduplicationChecker() {}

  static void checkHistory(History history, KeyLogs logs) {
    for (Read read : history.getReads()) {
      for (Read.Step step : read.getSteps()) {
        long position = logs.getPosition(step.record());
        if (step.position() != position) {
          throw new Violation(
              Property.P4,
              "%s was read at positions %d and %d",
              step.record(),
              position,
              step.position());
        }
      }
    }
    for (SentRecord record : history.getRecords()) {
      for (SentRecord.Send send : record.getSends()) {
        if (send.outcome() == SentRecord.Outcome.APPENDED
            && send.startNanos() > record.getAcknowledgedNanos()) {
          throw new Violation(Property.P4, "%s was appended after its acknowledgement", record);
        }
      }
    }
  }
}
