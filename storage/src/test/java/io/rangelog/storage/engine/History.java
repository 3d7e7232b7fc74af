package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The successive immutable states of something durable, and the last one reported so. */
final class History<T> {
  private final List<T> states = new ArrayList<>();
  private final NavigableMap<Long, Integer> durableIndexesBySyncCounter = new TreeMap<>();
  private final LongSupplier syncCounter;
  private int durableIndex;

  History(T initialState, LongSupplier syncCounter) {
    this.syncCounter = syncCounter;
    durableIndexesBySyncCounter.put(Long.MIN_VALUE, 0);
    states.add(initialState);
  }

  List<T> getStates() {
    return states;
  }

  T getLatest() {
    return states.getLast();
  }

  void add(T state) {
    states.add(state);
  }

  /** Returns a callback that reports the latest state as durable. */
  Runnable createDurableCallback() {
    int index = states.size() - 1;
    return () -> {
      durableIndex = Math.max(durableIndex, index);
      durableIndexesBySyncCounter.put(syncCounter.getAsLong(), durableIndex);
    };
  }

  /** Keeps as durable only the states that were reported at or below the current sync counter. */
  void allowRollback() {
    durableIndex = durableIndexesBySyncCounter.floorEntry(syncCounter.getAsLong()).getValue();
  }

  /** Requires a recovered state that is not older than the durable one, and continues from it. */
  void recover(String description, Predicate<T> isRecoveredState) {
    int index = states.size() - 1;
    while (index >= 0 && !isRecoveredState.test(states.get(index))) {
      index--;
    }
    assertThat(index)
        .as("index of the recovered " + description)
        .isGreaterThanOrEqualTo(durableIndex);
    states.subList(index + 1, states.size()).clear();
    durableIndex = index;
  }
}
