package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The skips of one group that its cursor has not passed. */
final class PendingSkips {
  private static final long BYTES_PER_ENTRY = 512;

  private record Entry(RecordSkip skip, long keyHash, Timeline timeline) {
    Entry(RecordSkip skip) {
      this(skip, hashKey(skip), Timeline.fromBytes(skip.getTimeline()));
    }

    boolean isPassed(IntervalMap<Long> positions, Timeline cursorTimeline) {
      return timeline.equals(cursorTimeline)
          && Objects.requireNonNull(positions.get(keyHash)) >= skip.getLastPosition();
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  static long hashKey(RecordSkip skip) {
    return Hashes.hashKey(skip.getKey().toByteArray());
  }

  static boolean isPassed(RecordSkip skip, IntervalMap<Long> positions, Timeline timeline) {
    return new Entry(skip).isPassed(positions, timeline);
  }

  static long estimateHeapBytes(RecordSkip skip) {
    return BYTES_PER_ENTRY + skip.getSerializedSize();
  }

  long estimateHeapBytes() {
    return entries.stream().mapToLong(entry -> estimateHeapBytes(entry.skip())).sum();
  }

  int getCount() {
    return entries.size();
  }

  boolean containsSkip(RecordSkip skip) {
    return entries.contains(new Entry(skip));
  }

  void addSkip(RecordSkip skip) {
    entries.add(new Entry(skip));
  }

  List<RecordSkip> listSkips(IntervalSet keys) {
    return entries.stream()
        .filter(entry -> keys.contains(entry.keyHash()))
        .map(Entry::skip)
        .toList();
  }

  List<GroupSummary.PendingSkip> summarizeSkips() {
    return entries.stream()
        .map(
            entry ->
                GroupSummary.PendingSkip.newBuilder()
                    .setKeyHash(entry.keyHash())
                    .setFirstPosition(entry.skip().getFirstPosition())
                    .setLastPosition(entry.skip().getLastPosition())
                    .setTimeline(entry.skip().getTimeline())
                    .build())
        .toList();
  }

  /** Removes the skips that a cursor has passed, or whose timeline it has left. */
  void removeObsoleteSkips(IntervalMap<Long> positions, Timeline timeline, Timeline oldTimeline) {
    entries.removeIf(
        entry ->
            entry.isPassed(positions, timeline)
                || (!timeline.equals(oldTimeline) && !timeline.equals(entry.timeline())));
  }

  void clearSkips() {
    entries.clear();
  }
}
