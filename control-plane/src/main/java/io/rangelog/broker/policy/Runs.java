package io.rangelog.broker.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Finds the runs among the parts of a topic. */
public final class Runs {
  private Runs() {}

  /** Groups consecutive {@code parts} of one stream. */
  public static <T> List<List<T>> groupRuns(List<T> parts, ToLongFunction<T> getStreamId) {
    List<List<T>> runs = new ArrayList<>();
    int firstIndex = 0;
    for (int i = 1; i <= parts.size(); i++) {
      if (i == parts.size()
          || getStreamId.applyAsLong(parts.get(i))
              != getStreamId.applyAsLong(parts.get(firstIndex))) {
        runs.add(parts.subList(firstIndex, i));
        firstIndex = i;
      }
    }
    return runs;
  }
}
