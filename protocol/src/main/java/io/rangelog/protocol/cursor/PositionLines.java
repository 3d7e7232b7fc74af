package io.rangelog.protocol.cursor;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;

/**
 * Operations on lines: step functions from key hashes to positions, which unlike cursors may be
 * empty. No method modifies its arguments.
 */
public final class PositionLines {
  private PositionLines() {}

  public static IntervalSet getKeys(IntervalMap<Long> line) {
    return line.findIntervals(position -> true);
  }

  /** Returns the part of {@code line} within {@code keys}. */
  public static IntervalMap<Long> restrictLine(IntervalMap<Long> line, IntervalSet keys) {
    IntervalMap<Long> restricted = new IntervalMap<>();
    for (HashInterval interval : keys) {
      line.getEntries(interval).forEach(entry -> restricted.put(entry.interval(), entry.value()));
    }
    return restricted;
  }

  /** Returns the pointwise maximum over the keys of both lines. */
  public static IntervalMap<Long> mergeLines(IntervalMap<Long> line, IntervalMap<Long> other) {
    IntervalMap<Long> merged = new IntervalMap<>(line);
    for (IntervalMap.Entry<Long> entry : other.getEntries()) {
      merged.update(entry.interval(), 0L, position -> Math.max(position, entry.value()));
    }
    return merged;
  }

  /** Returns the positions of {@code other}, and those of {@code line} for all remaining keys. */
  public static IntervalMap<Long> overlayLine(IntervalMap<Long> line, IntervalMap<Long> other) {
    IntervalMap<Long> overlaid = new IntervalMap<>(line);
    other.getEntries().forEach(entry -> overlaid.put(entry.interval(), entry.value()));
    return overlaid;
  }

  /** Returns the pointwise maximum over the keys of {@code line} only. */
  public static IntervalMap<Long> raiseLine(IntervalMap<Long> line, IntervalMap<Long> other) {
    return mergeLines(line, restrictLine(other, getKeys(line)));
  }

  /** Returns the keys that have the same position in both lines. */
  public static IntervalSet findEqualKeys(IntervalMap<Long> line, IntervalMap<Long> other) {
    return IntervalSet.copyOf(
        line.getEntries().stream()
            .flatMap(
                entry ->
                    other.getEntries(entry.interval()).stream()
                        .filter(otherEntry -> otherEntry.value().equals(entry.value())))
            .map(IntervalMap.Entry::interval)
            .toList());
  }

  /** Returns the lowest position of a line that is not empty. */
  public static long findMinPosition(IntervalMap<Long> line) {
    return line.getEntries().stream().mapToLong(IntervalMap.Entry::value).min().orElseThrow();
  }
}
