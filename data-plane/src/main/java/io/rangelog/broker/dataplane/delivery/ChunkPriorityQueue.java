package io.rangelog.broker.dataplane.delivery;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A priority queue in which urgent turns alternate with the others, so that neither starve. */
final class ChunkPriorityQueue<T> {
  private final NavigableMap<ChunkPriority, T> urgentItems = new TreeMap<>();
  private final NavigableMap<ChunkPriority, T> otherItems = new TreeMap<>();
  private boolean wasLastUrgent;

  void addTurn(ChunkPriority turn, T item) {
    getItems(turn.isUrgent()).put(turn, item);
  }

  void removeTurn(@Nullable ChunkPriority turn) {
    if (turn != null) {
      getItems(turn.isUrgent()).remove(turn);
    }
  }

  boolean isEmpty() {
    return urgentItems.isEmpty() && otherItems.isEmpty();
  }

  ChunkPriority getFirstTurn() {
    return getItems(!urgentItems.isEmpty()).firstKey();
  }

  Map.Entry<ChunkPriority, T> removeNext() {
    wasLastUrgent = !urgentItems.isEmpty() && (!wasLastUrgent || otherItems.isEmpty());
    return getItems(wasLastUrgent).pollFirstEntry();
  }

  private NavigableMap<ChunkPriority, T> getItems(boolean isUrgent) {
    return isUrgent ? urgentItems : otherItems;
  }
}
