package io.rangelog.simulator.loss;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** An event that may remove acknowledged records. */
sealed interface Incident {
  long getStartNanos();

  /** Returns the time from which no broker may count a removed record as stored. */
  long getEndNanos();

  /**
   * Returns the closed ends that disks stored before this incident and not after it, by stream ID.
   */
  Map<Long, Long> getErasedEnds();

  /**
   * Returns whether a closure had excluded {@code stored}, and this incident erased that closure.
   */
  default boolean hasErasedClosureBelow(StoredRecord stored) {
    return stored.position() > getErasedEnds().getOrDefault(stored.streamId(), Long.MAX_VALUE);
  }

  /**
   * Every disk returns to the backup that was taken at {@code backupNanos}.
   *
   * @param graceful whether every broker had stopped gracefully for its backup
   * @param wasReadAfterwards a restore point may also have records from after {@code backupNanos}
   */
  record ClusterRestore(
      long backupNanos,
      long restoreNanos,
      boolean graceful,
      Map<Long, Long> erasedEnds,
      Predicate<StoredRecord> wasReadAfterwards)
      implements Incident {
    ClusterRestore(
        long backupNanos, long restoreNanos, boolean graceful, Map<Long, Long> erasedEnds) {
      this(backupNanos, restoreNanos, graceful, erasedEnds, _ -> false);
    }

    @Override
    public Map<Long, Long> getErasedEnds() {
      return erasedEnds;
    }

    @Override
    public long getStartNanos() {
      return restoreNanos;
    }

    @Override
    public long getEndNanos() {
      return restoreNanos;
    }

    /** Returns whether the backup cannot have supplied {@code stored}. */
    boolean hasDropped(StoredRecord stored) {
      return mayDrop(stored) && stored.appendNanos() > backupNanos;
    }

    /** Returns whether the backup may lack {@code stored}. */
    boolean mayDrop(StoredRecord stored) {
      return stored.appendNanos() <= restoreNanos
          && !wasReadAfterwards.test(stored)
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
    private final Map<Long, Long> erasedEnds;
    private Map<Long, Long> archivedEnds = Map.of();
    private boolean accepted;
    private long recoveredNanos;

    /**
     * {@code closedEnds} has the end of each stream whose closure a disk stored before the loss.
     */
    DiskLoss(long nanos, Map<Long, Long> closedEnds) {
      this.erasedEnds = new HashMap<>(closedEnds);
      this.nanos = nanos;
      this.recoveredNanos = nanos;
    }

    @Override
    public long getStartNanos() {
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

    /**
     * Takes what the archive held at the loss. A stream that is archived later may be shortened.
     */
    void setArchivedEnds(Map<Long, Long> endsByStreamId) {
      archivedEnds = endsByStreamId;
    }

    boolean wasArchived(StoredRecord stored) {
      return stored.position() <= archivedEnds.getOrDefault(stored.streamId(), 0L);
    }

    /** Takes the closed ends on one disk after the loss. */
    void addSurvivingEnds(Map<Long, Long> closedEnds) {
      closedEnds.forEach(erasedEnds::remove);
    }

    @Override
    public Map<Long, Long> getErasedEnds() {
      return erasedEnds;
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
