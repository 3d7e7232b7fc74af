package io.rangelog.broker.dataplane.producerstate.table;

import com.google.protobuf.ByteString;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Per hash interval, the positions whose records a producer table includes. They are spans and not
 * a prefix, because a replica follows a segment without having seen its ancestors.
 */
final class Coverage {
  // The sets are never modified once they are in the map.
  private final IntervalMap<SpanSet> positions = new IntervalMap<>();
  private long changeCount;

  Coverage() {
    positions.put(HashInterval.ALL, new SpanSet());
  }

  long getChangeCount() {
    return changeCount;
  }

  void add(HashInterval interval, long afterPosition, long throughPosition) {
    if (afterPosition < throughPosition) {
      SpanSet added = new SpanSet();
      added.add(afterPosition + 1, throughPosition);
      add(interval, added);
    }
  }

  /** Forgets all but the highest span of each part of {@code interval}. */
  void retainLastSpans(HashInterval interval) {
    for (IntervalMap.Entry<SpanSet> entry : positions.getEntries(interval)) {
      SpanSet spans = entry.value();
      if (spans.getSpanCount() > 1) {
        SpanSet lastSpan = new SpanSet(spans);
        lastSpan.removeSpansBelow(spans.getFirst(spans.getSpanCount() - 1));
        positions.put(entry.interval(), lastSpan);
      }
    }
  }

  /** Returns the highest position p for which (afterPosition, p] is covered in all of interval. */
  long getCoveredThrough(HashInterval interval, long afterPosition) {
    long throughPosition = Long.MAX_VALUE;
    for (IntervalMap.Entry<SpanSet> entry : positions.getEntries(interval)) {
      throughPosition =
          Math.min(throughPosition, entry.value().findNextAbsent(afterPosition + 1) - 1);
    }
    return throughPosition;
  }

  /** Returns the parts of {@code interval} in which (afterPosition, throughPosition] is covered. */
  IntervalSet findCoveredIntervals(
      HashInterval interval, long afterPosition, long throughPosition) {
    return IntervalSet.copyOf(
        positions.getEntries(interval).stream()
            .filter(entry -> entry.value().findNextAbsent(afterPosition + 1) > throughPosition)
            .map(IntervalMap.Entry::interval)
            .toList());
  }

  List<ProducerStatePage.Coverage> toProto() {
    List<ProducerStatePage.Coverage> entries = new ArrayList<>();
    for (IntervalMap.Entry<SpanSet> entry : positions.getEntries()) {
      WireWriter writer = new WireWriter();
      entry.value().write(writer);
      entries.add(
          ProducerStatePage.Coverage.newBuilder()
              .setInterval(entry.interval().toProto())
              .setPositions(ByteString.copyFrom(writer.getArray(), 0, writer.getSize()))
              .build());
    }
    return entries;
  }

  void addAll(List<ProducerStatePage.Coverage> entries) {
    for (ProducerStatePage.Coverage entry : entries) {
      add(
          HashInterval.fromProto(entry.getInterval()),
          SpanSet.read(new WireReader(entry.getPositions().toByteArray())));
    }
  }

  private void add(HashInterval interval, SpanSet added) {
    positions.update(
        interval,
        added,
        existing -> {
          SpanSet union = new SpanSet(existing);
          if (union.addAll(added)) {
            changeCount++;
          }
          return union;
        });
  }
}
