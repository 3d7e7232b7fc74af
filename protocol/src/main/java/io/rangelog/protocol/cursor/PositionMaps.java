package io.rangelog.protocol.cursor;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;

/**
 * Operations on position maps: step functions from key hashes to positions, which unlike cursors
 * may be empty. No method modifies its arguments.
 */
public final class PositionMaps {
  private PositionMaps() {}

  public static IntervalSet getKeys(IntervalMap<Long> positionMap) {
    return positionMap.findIntervals(position -> true);
  }

  /** Returns the part of {@code positionMap} within {@code keys}. */
  public static IntervalMap<Long> restrictPositions(
      IntervalMap<Long> positionMap, IntervalSet keys) {
    IntervalMap<Long> restricted = new IntervalMap<>();
    for (HashInterval interval : keys) {
      positionMap
          .getEntries(interval)
          .forEach(entry -> restricted.put(entry.interval(), entry.value()));
    }
    return restricted;
  }

  /** Returns the pointwise maximum over the keys of both position maps. */
  public static IntervalMap<Long> mergePositions(
      IntervalMap<Long> positionMap, IntervalMap<Long> other) {
    IntervalMap<Long> merged = new IntervalMap<>(positionMap);
    for (IntervalMap.Entry<Long> entry : other.getEntries()) {
      merged.update(entry.interval(), 0L, position -> Math.max(position, entry.value()));
    }
    return merged;
  }

  /**
   * Returns the positions of {@code other}, and those of {@code positionMap} for all remaining
   * keys.
   */
  public static IntervalMap<Long> overlayPositions(
      IntervalMap<Long> positionMap, IntervalMap<Long> other) {
    IntervalMap<Long> overlaid = new IntervalMap<>(positionMap);
    other.getEntries().forEach(entry -> overlaid.put(entry.interval(), entry.value()));
    return overlaid;
  }

  /** Returns the pointwise maximum over the keys of {@code positionMap} only. */
  public static IntervalMap<Long> raisePositions(
      IntervalMap<Long> positionMap, IntervalMap<Long> other) {
    return mergePositions(positionMap, restrictPositions(other, getKeys(positionMap)));
  }

  /** Returns the part of {@code positionMap} that is above a position of {@code other}. */
  public static IntervalMap<Long> selectHigherPositions(
      IntervalMap<Long> positionMap, IntervalMap<Long> other) {
    IntervalMap<Long> higher = new IntervalMap<>();
    for (IntervalMap.Entry<Long> entry : positionMap.getEntries()) {
      other.getEntries(entry.interval()).stream()
          .filter(lower -> lower.value() < entry.value())
          .forEach(lower -> higher.put(lower.interval(), entry.value()));
    }
    return higher;
  }

  /** Returns the keys that have the same position in both position maps. */
  public static IntervalSet findEqualKeys(IntervalMap<Long> positionMap, IntervalMap<Long> other) {
    return IntervalSet.copyOf(
        positionMap.getEntries().stream()
            .flatMap(
                entry ->
                    other.getEntries(entry.interval()).stream()
                        .filter(otherEntry -> otherEntry.value().equals(entry.value())))
            .map(IntervalMap.Entry::interval)
            .toList());
  }

  /** Returns the lowest position of a position map that is not empty. */
  public static long findMinPosition(IntervalMap<Long> positionMap) {
    return positionMap.getEntries().stream()
        .mapToLong(IntervalMap.Entry::value)
        .min()
        .orElseThrow();
  }

  public static List<IntervalPosition> encodePositions(IntervalMap<Long> positionMap) {
    return positionMap.getEntries().stream()
        .map(
            entry ->
                IntervalPosition.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setPosition(entry.value())
                    .build())
        .toList();
  }

  public static IntervalMap<Long> decodePositions(List<IntervalPosition> positions) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positions.forEach(
        each -> positionMap.put(HashInterval.fromProto(each.getInterval()), each.getPosition()));
    return positionMap;
  }
}
