package io.rangelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The successive immutable states of something durable, and the last one reported so. */
final class History<T> {
  private final List<T> states = new ArrayList<>();
  private int durableIndex;

  History(T initialState) {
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
    return () -> durableIndex = Math.max(durableIndex, index);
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
