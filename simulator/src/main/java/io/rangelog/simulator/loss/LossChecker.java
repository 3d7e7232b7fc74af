package io.rangelog.simulator.loss;

import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import java.util.List;
import java.util.stream.Stream;

/**
 * Judges one topic after its incidents. A record that was acknowledged or delivered may be missing
 * only if a restore dropped it, or if no disk held it after an accepted loss. In both cases, every
 * application must have been told, also one that has received it.
 *
 * @param finalRead a read from earliest to the end, after the last incident
 * @param runningReads the consumers and groups that ran through the incidents
 * @param checkNanos the time since which no record has expired
 */
record LossChecker(
    DiskLedger ledger,
    List<Incident> incidents,
    ReadLog finalRead,
    List<ReadLog> runningReads,
    long checkNanos) {

  /** Returns whether the running reads have all records and reports that the final read has. */
  boolean haveReadsCaughtUp(List<SentRecord> records) {
    return runningReads.stream()
            .allMatch(
                read -> finalRead.getDeliveries().stream().noneMatch(each -> isSkipped(read, each)))
        && records.stream()
            .flatMap(record -> ledger.getAppearances(record).stream())
            .filter(stored -> stored.record().isAcknowledged() || wasDelivered(stored))
            .filter(
                stored ->
                    !finalRead.hasReceived(stored)
                        && (finalRead.isReportedLost(stored)
                            || wasDelivered(stored)
                            || ledger.getAppearances(stored.record()).getLast().equals(stored)))
            .allMatch(
                stored ->
                    (mayBeGivenUp(stored)
                            ? listReadsWithoutReport(stored)
                            : listUninformedReads(stored))
                        .isEmpty());
  }

  private boolean mayBeGivenUp(StoredRecord stored) {
    return incidents.stream()
        .anyMatch(
            incident ->
                switch (incident) {
                  case Incident.ClusterRestore restore -> restore.mayDrop(stored);
                  case Incident.DiskLoss loss ->
                      loss.hasDestroyed(stored) && !loss.wasArchived(stored);
                });
  }

  private boolean wasDelivered(StoredRecord stored) {
    return runningReads.stream().anyMatch(read -> read.hasReceived(stored))
        && !isReplacedByRetry(stored);
  }

  /**
   * Returns whether a recovery discarded {@code stored}, and its successor gave the retry the same
   * position before any incident. A delivery names no stream, so it matches both appearances.
   */
  private boolean isReplacedByRetry(StoredRecord stored) {
    return ledger.getAppearances(stored.record()).stream()
        .filter(retry -> retry.position() == stored.position())
        .filter(retry -> retry.appendNanos() > stored.appendNanos())
        .anyMatch(
            retry ->
                incidents.stream()
                    .noneMatch(
                        incident ->
                            incident.getEndNanos() >= stored.appendNanos()
                                && incident.getStartNanos() <= retry.appendNanos()));
  }

  /** Checks the topic's {@code records}, and returns how many of them were lost or dropped. */
  int checkRecords(List<SentRecord> records) {
    for (ReadLog read : runningReads) {
      if (read.hasDiverged() && !mayHaveErasedHistoryId()) {
        throw new Violation(
            Property.P3, "%s got CURSOR_DIVERGED, but no history ID was erased", read);
      }
      for (ReadLog.Delivery delivery : finalRead.getDeliveries()) {
        if (isSkipped(read, delivery)) {
          boolean matchesOpenBug =
              listAppearances(delivery).stream().anyMatch(stored -> mayHavePassed(read, stored));
          throw new Violation(
              Property.P3,
              "%s skipped the surviving %s%s",
              read,
              delivery,
              matchesOpenBug ? ", as in journal/bugs/discarded-records-return.md" : "");
        }
      }
    }
    int missingCount = 0;
    for (SentRecord record : records) {
      missingCount += checkRecord(record) ? 1 : 0;
    }
    return missingCount;
  }

  /**
   * A restore or an accepted loss creates a history ID. Only a later accepted loss, or the restore
   * of an earlier backup, can erase it.
   */
  private boolean mayHaveErasedHistoryId() {
    Incident previous = null;
    for (Incident incident : incidents) {
      if (incident instanceof Incident.DiskLoss loss && !loss.isAccepted()) {
        continue;
      }
      if (previous != null
          && !(incident instanceof Incident.ClusterRestore restore
              && restore.backupNanos() > previous.getEndNanos())) {
        return true;
      }
      previous = incident;
    }
    return false;
  }

  private boolean isSkipped(ReadLog read, ReadLog.Delivery delivery) {
    return listAppearances(delivery).stream()
        .noneMatch(
            stored ->
                read.hasReceived(stored)
                    || read.hasEndedBefore(stored)
                    || hasReceivedDroppedRetry(read, stored)
                    || (mayHavePassed(read, stored) && read.isReportedBehindCursor(stored)));
  }

  private List<StoredRecord> listAppearances(ReadLog.Delivery delivery) {
    return ledger.getAppearances(delivery.record()).stream()
        .filter(stored -> stored.position() == delivery.position())
        .toList();
  }

  /**
   * A backup of killed brokers can hold a discarded send, which the restore then commits. An
   * application that has received its retry at a later position has not missed the record.
   */
  private boolean hasReceivedDroppedRetry(ReadLog read, StoredRecord stored) {
    return ledger.getAppearances(stored.record()).stream()
        .filter(retry -> retry.position() > stored.position() && read.hasReceived(retry))
        .anyMatch(
            retry ->
                incidents.stream()
                    .anyMatch(
                        incident ->
                            incident instanceof Incident.ClusterRestore restore
                                && !restore.graceful()
                                && restore.hasErasedClosureBelow(stored)
                                && restore.mayDrop(retry)));
  }

  /**
   * Returns whether {@code read} may have passed {@code stored} while a closure excluded it, and no
   * disk can prove that any more. Such a record must lie in a reported span.
   */
  private boolean mayHavePassed(ReadLog read, StoredRecord stored) {
    return incidents.stream()
        .filter(incident -> incident.hasErasedClosureBelow(stored))
        .anyMatch(
            incident ->
                switch (incident) {
                  case Incident.ClusterRestore restore -> !restore.graceful();
                  case Incident.DiskLoss loss ->
                      loss.isAccepted() && read.hasLossReportAbove(stored);
                });
  }

  /** Returns whether an acknowledged or delivered appearance of {@code record} is missing. */
  private boolean checkRecord(SentRecord record) {
    List<StoredRecord> appearances = ledger.getAppearances(record);
    List<StoredRecord> surviving = appearances.stream().filter(finalRead::hasReceived).toList();
    // A successor can assign the position that a discarded appearance had.
    if (surviving.stream().mapToLong(StoredRecord::position).distinct().count() > 1) {
      throw new Violation(Property.P4, "a record is stored twice: %s", surviving);
    }
    if (!surviving.isEmpty()
        && record.getSends().stream()
            .allMatch(send -> send.outcome() == SentRecord.Outcome.NOT_STORED)) {
      throw new Violation(Property.P5, "%s was read, but no send stored it", record);
    }
    boolean missing = false;
    for (StoredRecord stored : appearances) {
      if (!surviving.contains(stored) && wasDelivered(stored)) {
        checkMissing(List.of(stored), stored.appendNanos(), "delivered");
        missing = true;
      }
    }
    for (SentRecord.Send send : record.getSends()) {
      // A deposed leader may have appended the record too, so any of these may be the stored one.
      List<StoredRecord> candidates =
          appearances.stream().filter(stored -> stored.appendNanos() <= send.endNanos()).toList();
      if (send.outcome().isAcknowledgement()
          && candidates.stream().noneMatch(surviving::contains)) {
        checkMissing(candidates, send.startNanos(), "acknowledged by " + send);
        missing = true;
      }
    }
    return missing;
  }

  /** Requires that an incident after {@code storedNanos} explains the lack of one candidate. */
  private void checkMissing(List<StoredRecord> candidates, long storedNanos, String evidence) {
    List<Incident> laterIncidents =
        incidents.stream().filter(incident -> incident.getEndNanos() >= storedNanos).toList();
    String reason = "no restore dropped it, and each later loss left it on a disk";
    for (StoredRecord stored : candidates) {
      if (wasRemovedBefore(stored, storedNanos)) {
        reason = "an earlier incident had removed it";
        continue;
      }
      // No later event explains the lack of a record that a lost run has covered already.
      long goneNanos =
          ledger
              .listGiveUpNanos(stored)
              .filter(nanos -> nanos > storedNanos)
              .min()
              .orElse(Long.MAX_VALUE);
      if (mayHaveExpired(stored, Math.min(goneNanos, checkNanos))) {
        if (listUninformedReads(stored).isEmpty()) {
          return;
        }
        reason = "no error reported its expiry to " + listUninformedReads(stored);
      }
      for (Incident incident : laterIncidents) {
        if (incident instanceof Incident.ClusterRestore restore && restore.mayDrop(stored)) {
          // Producers resend the reported span, so it also covers what the application has read.
          List<ReadLog> uninformedReads = listReadsWithoutReport(stored);
          if (uninformedReads.isEmpty()) {
            return;
          }
          reason = "no DATA_LOST covered it after a restore for " + uninformedReads;
        }
        if (incident instanceof Incident.DiskLoss loss
            && loss.getStartNanos() <= goneNanos
            && loss.hasDestroyed(stored)
            && !loss.wasArchived(stored)
            && !hasSurvivedInTransit(stored, loss)) {
          // An application that has received the record would get its resend without a warning.
          List<ReadLog> uninformedReads = listReadsWithoutReport(stored);
          if (loss.isAccepted() && uninformedReads.isEmpty()) {
            return;
          }
          reason =
              loss.isAccepted()
                  ? "no DATA_LOST covered it for " + uninformedReads
                  : "no operator accepted the loss at %d ns".formatted(loss.getStartNanos());
          break;
        }
      }
    }
    throw new Violation(
        Property.P1, "%s lacks a record, but %s: %s, %s", finalRead, reason, candidates, evidence);
  }

  /** A block that was on the network at a fault reaches the intact disks afterwards. */
  private boolean hasSurvivedInTransit(StoredRecord stored, Incident.DiskLoss loss) {
    return !loss.isAccepted()
        && ledger.wasCopiedBetween(stored, loss.getStartNanos(), loss.getEndNanos());
  }

  private boolean mayHaveExpired(StoredRecord stored, long nowNanos) {
    return nowNanos - stored.appendNanos() > finalRead.getTopic().retentionNanos();
  }

  /**
   * Returns whether an incident had removed the unexpired {@code stored} before {@code nanos}.
   * Until a loss is accepted, retention deletes its streams like any others.
   */
  private boolean wasRemovedBefore(StoredRecord stored, long nanos) {
    return incidents.stream()
        .filter(incident -> incident.getEndNanos() < nanos)
        .anyMatch(
            incident ->
                switch (incident) {
                  case Incident.ClusterRestore restore -> restore.hasDropped(stored);
                  case Incident.DiskLoss loss ->
                      loss.hasDestroyed(stored)
                          && !loss.wasArchived(stored)
                          && !mayHaveExpired(stored, loss.getEndNanos())
                          // Only the backup can supply a block that no disk holds.
                          && !ledger.wasCopiedBetween(stored, loss.getStartNanos(), nanos);
                });
  }

  private List<ReadLog> listUninformedReads(StoredRecord stored) {
    return listReadsWithoutReport(stored).stream()
        .filter(read -> !read.hasReceived(stored))
        .toList();
  }

  private List<ReadLog> listReadsWithoutReport(StoredRecord stored) {
    return Stream.concat(Stream.of(finalRead), runningReads.stream())
        .filter(read -> !read.isReportedLost(stored))
        .filter(read -> read.hasStartedAtZero() || !mayHaveExpired(stored, checkNanos))
        .toList();
  }
}
