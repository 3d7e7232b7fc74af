package io.rangelog.client.group;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs one asynchronous call for each topic of a group. */
final class CallSequence {
  private CallSequence() {}

  /** A call that fails reports that itself and passes no result, which ends the sequence. */
  static <T, R> void mapInOrder(
      List<T> items, BiConsumer<T, Consumer<R>> call, Consumer<List<R>> onResults) {
    continueSequence(items, call, new ArrayList<>(), onResults);
  }

  private static <T, R> void continueSequence(
      List<T> items,
      BiConsumer<T, Consumer<R>> call,
      List<R> results,
      Consumer<List<R>> onResults) {
    if (results.size() == items.size()) {
      onResults.accept(results);
      return;
    }
    call.accept(
        items.get(results.size()),
        result -> {
          results.add(result);
          continueSequence(items, call, results, onResults);
        });
  }
}
