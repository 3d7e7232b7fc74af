package io.rangelog.broker.producerstate;

import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.List;

/**
 * Per hash interval, the position of the last record that retention had deleted when all copies of
 * the interval's producer state were lost. Like the rows, it merges by union.
 */
final class LostHistory {
  private final IntervalMap<Long> positions = new IntervalMap<>();

  void addLoss(HashInterval interval, long position) {
    positions.update(interval, position, existing -> Math.max(existing, position));
  }

  /** Returns 0 for a key whose producer state is complete. */
  long getPosition(long keyHash) {
    Long position = positions.get(keyHash);
    return position == null ? 0 : position;
  }

  List<ProducerStatePage.LostHistory> toProto() {
    return positions.getEntries().stream()
        .map(
            entry ->
                ProducerStatePage.LostHistory.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setPosition(entry.value())
                    .build())
        .toList();
  }

  void addAll(List<ProducerStatePage.LostHistory> entries) {
    entries.forEach(
        entry -> addLoss(HashInterval.fromProto(entry.getInterval()), entry.getPosition()));
  }
}
