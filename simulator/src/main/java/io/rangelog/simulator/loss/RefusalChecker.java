package io.rangelog.simulator.loss;

import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicHistory;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import java.util.List;
import java.util.stream.Stream;

/**
 * Requires a cause for each explicit error on one topic, and for each second copy of a record whose
 * first copy may have expired.
 *
 * @param finalHistory that of the topic after the last incident
 */
record RefusalChecker(
    DiskLedger ledger,
    List<Incident> incidents,
    HistoryTopic topic,
    TopicHistory finalHistory,
    List<SentRecord> records) {

  void checkRead(ReadLog read) {
    ReadLog.Refusal refusal = read.findRefusal().orElse(null);
    if (refusal == null) {
      return;
    }
    if (read.hasDiverged() && finalHistory.containsId(refusal.cursor().timeline().history().id())) {
      throw new Violation(
          Property.P3, "%s got CURSOR_DIVERGED for a history ID that the topic has", read);
    }
    if (read.hasExpired() && hasPassedAllExpiredRecords(read, refusal)) {
      throw new Violation(
          Property.P3,
          "%s got CURSOR_EXPIRED at %d ns, although it had passed all expired records",
          read,
          refusal.nanos());
    }
  }

  /** After a loss, only the wall clock tells what had expired, so clock steps can hasten that. */
  void checkSends(boolean usesClockSteps) {
    long firstExpiryNanos =
        usesClockSteps
            ? 0
            : streamAppearances().mapToLong(StoredRecord::appendNanos).min().orElse(0)
                + topic.retentionNanos();
    for (SentRecord record : records) {
      SentRecord.Send acknowledged = null;
      for (SentRecord.Send send : record.getSends()) {
        if (send.outcome() == SentRecord.Outcome.STALE_SEQUENCE
            && (send.endNanos() < firstExpiryNanos || !hasLostDataBefore(send.endNanos()))) {
          throw new Violation(
              Property.P5, "%s got STALE_SEQUENCE without an earlier expiry and loss", record);
        }
        if (send.outcome() == SentRecord.Outcome.APPENDED
            && acknowledged != null
            && acknowledged.endNanos() < send.startNanos()) {
          checkSecondCopy(record, acknowledged, send.endNanos());
        }
        if (send.outcome().isAcknowledgement()) {
          acknowledged = send;
        }
      }
    }
  }

  private void checkSecondCopy(SentRecord record, SentRecord.Send acknowledged, long secondNanos) {
    for (StoredRecord stored : ledger.getAppearances(record)) {
      if (stored.appendNanos() <= acknowledged.endNanos()
          && incidents.stream()
              .filter(incident -> incident.getStartNanos() < secondNanos)
              .anyMatch(
                  incident ->
                      switch (incident) {
                        case Incident.ClusterRestore restore -> restore.mayDrop(stored);
                        case Incident.DiskLoss loss -> mayHaveErased(loss, stored);
                      })) {
        return;
      }
    }
    throw new Violation(
        Property.P4, "%s was stored again, although no incident removed it", record);
  }

  /** Returns whether {@code loss} destroyed the only copies of {@code stored}. */
  private boolean mayHaveErased(Incident.DiskLoss loss, StoredRecord stored) {
    boolean mayHaveExpired = loss.getEndNanos() - stored.appendNanos() > topic.retentionNanos();
    return loss.hasDestroyed(stored) && (mayHaveExpired || !loss.wasArchived(stored));
  }

  private boolean hasLostDataBefore(long nanos) {
    return incidents.stream()
        .anyMatch(
            incident ->
                switch (incident) {
                  case Incident.ClusterRestore restore -> restore.restoreNanos() < nanos;
                  case Incident.DiskLoss loss -> loss.getStartNanos() < nanos;
                });
  }

  private boolean hasPassedAllExpiredRecords(ReadLog read, ReadLog.Refusal refusal) {
    long minPosition = PositionMaps.findMinPosition(refusal.cursor().positions());
    long expiredNanos = refusal.nanos() - topic.retentionNanos();
    // The younger record shows that the cursor has also passed all lost runs that can have expired.
    return streamAppearances()
            .noneMatch(
                stored -> stored.appendNanos() < expiredNanos && stored.position() >= minPosition)
        && streamAppearances()
            .anyMatch(
                stored ->
                    stored.appendNanos() >= expiredNanos
                        && stored.position() < minPosition
                        && read.hasReceived(stored));
  }

  private Stream<StoredRecord> streamAppearances() {
    return records.stream().flatMap(record -> ledger.getAppearances(record).stream());
  }
}
