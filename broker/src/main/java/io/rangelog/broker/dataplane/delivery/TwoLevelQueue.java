package io.rangelog.broker.dataplane.delivery;

import java.util.LinkedHashSet;

/**
 * A queue of distinct items in which urgent ones bypass the others. The two levels alternate, so
 * neither starves.
 */
final class TwoLevelQueue<T> {
  private final LinkedHashSet<T> urgentItems = new LinkedHashSet<>();
  private final LinkedHashSet<T> otherItems = new LinkedHashSet<>();
  private boolean wasLastUrgent;

  /** An item that is queued already keeps its turn, unless it becomes urgent. */
  void addItem(T item, boolean isUrgent) {
    if (isUrgent) {
      otherItems.remove(item);
      urgentItems.add(item);
    } else if (!urgentItems.contains(item)) {
      otherItems.add(item);
    }
  }

  void removeItem(T item) {
    urgentItems.remove(item);
    otherItems.remove(item);
  }

  boolean isEmpty() {
    return urgentItems.isEmpty() && otherItems.isEmpty();
  }

  boolean hasUrgentItem() {
    return !urgentItems.isEmpty();
  }

  T removeNext() {
    wasLastUrgent = hasUrgentItem() && (!wasLastUrgent || otherItems.isEmpty());
    return (wasLastUrgent ? urgentItems : otherItems).removeFirst();
  }
}
