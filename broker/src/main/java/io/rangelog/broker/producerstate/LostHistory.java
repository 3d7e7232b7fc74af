package io.rangelog.broker.producerstate;

import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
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
   */
  public record Loss(long position, long idleTimeoutNanos) {
    private Loss mergeWith(Loss other) {
      return new Loss(
          Math.max(position, other.position), Math.max(idleTimeoutNanos, other.idleTimeoutNanos));
    }
  }

  private final IntervalMap<Loss> losses = new IntervalMap<>();

  void addLoss(HashInterval interval, Loss loss) {
    losses.update(interval, loss, loss::mergeWith);
  }

  /** Returns null for a key whose producer state is complete. */
  @Nullable Loss getLoss(long keyHash) {
    return losses.get(keyHash);
  }

  List<ProducerStatePage.LostHistory> toProto() {
    return losses.getEntries().stream()
        .map(
            entry ->
                ProducerStatePage.LostHistory.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setPosition(entry.value().position())
                    .setIdleTimeoutNanos(entry.value().idleTimeoutNanos())
                    .build())
        .toList();
  }

  void addAll(List<ProducerStatePage.LostHistory> entries) {
    entries.forEach(
        entry ->
            addLoss(
                HashInterval.fromProto(entry.getInterval()),
                new Loss(entry.getPosition(), entry.getIdleTimeoutNanos())));
  }
}
