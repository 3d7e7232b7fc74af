package io.rangelog.simulator.loss;

import java.util.HashMap;
import java.util.Map;

/** An event that may remove acknowledged records. */
sealed interface Incident {
  /** Returns the time from which no broker may count a removed record as stored. */
  long getEndNanos();

  /** Every disk returns to the backup that was taken at {@code backupNanos}. */
  record ClusterRestore(long backupNanos, long restoreNanos) implements Incident {
    @Override
    public long getEndNanos() {
      return restoreNanos;
    }

    /** Returns whether the backup may lack {@code stored}. */
    boolean mayDrop(StoredRecord stored) {
      return stored.appendNanos() <= restoreNanos
          && stored.record().getSends().stream()
              .noneMatch(
                  send ->
                      send.outcome().isAcknowledgement()
                          && send.endNanos() >= stored.appendNanos()
                          && send.endNanos() <= backupNanos);
    }
  }

  /** Some disks are emptied, destroyed, rolled back or damaged. */
  final class DiskLoss implements Incident {
    private final long nanos;
    private final Map<Long, Long> survivingPositionsByStreamId = new HashMap<>();
    private boolean accepted;
    private long recoveredNanos;

    DiskLoss(long nanos) {
      this.nanos = nanos;
      this.recoveredNanos = nanos;
    }

    long getNanos() {
      return nanos;
    }

    /** Until the operator has finished, an intact broker may not know that a record is lost. */
    @Override
    public long getEndNanos() {
      return recoveredNanos;
    }

    void markRecovered(long nowNanos) {
      recoveredNanos = nowNanos;
    }

    /** Takes the durable position of each stream on one disk after the loss. */
    void addSurvivingCopies(Map<Long, Long> positionsByStreamId) {
      positionsByStreamId.forEach(
          (streamId, position) ->
              survivingPositionsByStreamId.merge(streamId, position, Math::max));
    }

    void markAccepted() {
      accepted = true;
    }

    /** Returns whether the operator has used {@code --accept-data-loss} for this loss. */
    boolean isAccepted() {
      return accepted;
    }

    /** Returns whether {@code stored} preceded this loss, and no disk held it afterwards. */
    boolean hasDestroyed(StoredRecord stored) {
      return stored.appendNanos() <= nanos
          && stored.position() > survivingPositionsByStreamId.getOrDefault(stored.streamId(), 0L);
    }
  }
}
