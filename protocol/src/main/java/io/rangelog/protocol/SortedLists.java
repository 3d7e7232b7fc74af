package io.rangelog.protocol;

import java.util.List;
import java.util.function.ToLongFunction;

/** Binary search by a key of the elements, which {@link java.util.Collections} lacks. */
public final class SortedLists {
  private SortedLists() {}

  /** Returns how many elements have a key of at most {@code maxKey}. Keys must not decrease. */
  public static <T> int countAtMost(List<T> list, ToLongFunction<T> getKey, long maxKey) {
    int lowIndex = 0;
    int highIndex = list.size();
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (getKey.applyAsLong(list.get(middleIndex)) <= maxKey) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    return lowIndex;
  }
}
