package io.rangelog.broker.dataplane.delivery;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A priority queue in which urgent turns alternate with the others, so that neither starve. */
final class TurnQueue<T> {
  private final NavigableMap<Turn, T> urgentItems = new TreeMap<>();
  private final NavigableMap<Turn, T> otherItems = new TreeMap<>();
  private boolean wasLastUrgent;

  void addTurn(Turn turn, T item) {
    getItems(turn.isUrgent()).put(turn, item);
  }

  void removeTurn(@Nullable Turn turn) {
    if (turn != null) {
      getItems(turn.isUrgent()).remove(turn);
    }
  }

  boolean isEmpty() {
    return urgentItems.isEmpty() && otherItems.isEmpty();
  }

  Turn getFirstTurn() {
    return getItems(!urgentItems.isEmpty()).firstKey();
  }

  Map.Entry<Turn, T> removeNext() {
    wasLastUrgent = !urgentItems.isEmpty() && (!wasLastUrgent || otherItems.isEmpty());
    return getItems(wasLastUrgent).pollFirstEntry();
  }

  private NavigableMap<Turn, T> getItems(boolean isUrgent) {
    return isUrgent ? urgentItems : otherItems;
  }
}
