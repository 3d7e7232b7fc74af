package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.StateLoss;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Per hash interval, the position of the last record that retention had deleted when all copies of
 * the interval's producer state were lost. Like the rows, it merges by union.
 */
public final class LostHistory {
  /**
   * The merged losses of one interval.
   *
   * @param idleTimeoutNanos the idle timeout of named producers at the time of the loss, which a
   *     later increase of the retention does not change
   * @param operationId of the latest Open that lost the state, or 0 before feature version 0.3
   * @param lossNanos a local monotonic time at or after that loss
   */
  public record Loss(long position, long idleTimeoutNanos, long operationId, long lossNanos) {
    /** Returns a positive number, which each merge with a further loss increases. */
    public long getId() {
      return Math.max(1, position + operationId);
    }

    private Loss mergeWith(Loss other) {
      Loss later = operationId > other.operationId ? this : other;
      return new Loss(
          Math.max(position, other.position),
          Math.max(idleTimeoutNanos, other.idleTimeoutNanos),
          later.operationId,
          operationId == other.operationId
              ? Math.min(lossNanos, other.lossNanos)
              : later.lossNanos);
    }
  }

  /**
   * Coverage from here through this plus p says that the rows of a loss at position p have been
   * recovered. A loss at a position beyond the region's size never counts as recovered.
   */
  private static final long RECOVERY_BASE_POSITION =
      ReservedPositions.RECOVERIES.getStartPosition();

  private final IntervalMap<Loss> losses = new IntervalMap<>();
  private final Coverage coverage;

  /** {@code coverage} is that of the same table. */
  LostHistory(Coverage coverage) {
    this.coverage = coverage;
  }

  void addLoss(HashInterval interval, Loss loss) {
    losses.update(interval, loss, loss::mergeWith);
  }

  /** Returns null for a key whose producer state is complete. */
  @Nullable Loss getLoss(long keyHash) {
    Loss loss = losses.get(keyHash);
    return loss == null || findUnrecovered(new HashInterval(keyHash, keyHash), loss).isEmpty()
        ? null
        : loss;
  }

  boolean isEmpty() {
    return losses.isEmpty();
  }

  /** Returns the highest operation ID of an unrecovered loss of {@code keys}, or 0. */
  long findLastOperationId(IntervalSet keys) {
    return losses.getEntries().stream()
        .filter(loss -> !findUnrecovered(loss.interval(), loss.value()).intersect(keys).isEmpty())
        .mapToLong(loss -> loss.value().operationId())
        .max()
        .orElse(0);
  }

  /** Returns all losses, in the form in which clients learn of them. */
  List<StateLoss> listStateLosses() {
    return losses.getEntries().stream()
        .map(
            loss ->
                StateLoss.newBuilder()
                    .setInterval(loss.interval().toProto())
                    .setLossId(loss.value().getId())
                    .build())
        .toList();
  }

  /** Returns the positions of the losses whose rows the table still lacks. */
  IntervalMap<Long> getUnrecoveredPositions() {
    IntervalMap<Long> positions = new IntervalMap<>();
    for (IntervalMap.Entry<Loss> loss : losses.getEntries()) {
      positions.put(findUnrecovered(loss.interval(), loss.value()), loss.value().position());
    }
    return positions;
  }

  /**
   * Returns the positions of the unrecovered losses whose rows another table has. Its coverage
   * proves that only where it has no such loss itself.
   */
  IntervalMap<Long> findRecoverablePositions(
      List<ProducerStatePage.Coverage> otherCoverage,
      List<ProducerStatePage.LostHistory> otherLosses) {
    IntervalMap<Long> recoverable = new IntervalMap<>();
    if (losses.isEmpty() || otherCoverage.isEmpty()) {
      return recoverable;
    }
    LostHistory other = new LostHistory(new Coverage());
    other.coverage.addAll(otherCoverage);
    other.addAll(otherLosses, /* nowNanos= */ 0);
    for (IntervalMap.Entry<Long> loss : getUnrecoveredPositions().getEntries()) {
      recoverable.put(
          other.coverage.findCoveredIntervals(loss.interval(), 0, loss.value()), loss.value());
    }
    other
        .getUnrecoveredPositions()
        .getEntries()
        .forEach(loss -> recoverable.put(loss.interval(), null));
    return recoverable;
  }

  /** Declares that the table has the rows of {@code interval} through {@code position} again. */
  void markRecovered(HashInterval interval, long position) {
    coverage.add(
        interval, RECOVERY_BASE_POSITION, ReservedPositions.RECOVERIES.getPosition(position));
  }

  private IntervalSet findUnrecovered(HashInterval interval, Loss loss) {
    return IntervalSet.of(interval)
        .subtract(
            coverage.findCoveredIntervals(
                interval, RECOVERY_BASE_POSITION, RECOVERY_BASE_POSITION + loss.position()));
  }

  List<ProducerStatePage.LostHistory> toProto(long nowNanos) {
    return losses.getEntries().stream()
        .map(
            entry ->
                ProducerStatePage.LostHistory.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setPosition(entry.value().position())
                    .setIdleTimeoutNanos(entry.value().idleTimeoutNanos())
                    .setOperationId(entry.value().operationId())
                    .setAgeNanos(
                        entry.value().operationId() == 0 ? 0 : nowNanos - entry.value().lossNanos())
                    .build())
        .toList();
  }

  void addAll(List<ProducerStatePage.LostHistory> entries, long nowNanos) {
    entries.forEach(
        entry ->
            addLoss(
                HashInterval.fromProto(entry.getInterval()),
                new Loss(
                    entry.getPosition(),
                    entry.getIdleTimeoutNanos(),
                    entry.getOperationId(),
                    nowNanos - entry.getAgeNanos())));
  }
}
