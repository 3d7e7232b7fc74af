package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.SpanSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An array of span sets, in which a set of at most one span needs no object. */
final class CompactSpanSets {
  private static final long EMPTY = -1;
  private static final long IN_OBJECT = -2;

  // Per set, the first and last value of its only span. The first is negative if there is none.
  private long[] bounds = {};
  private @Nullable SpanSet[] largeSets = {};

  void setCapacity(int setCount) {
    bounds = Arrays.copyOf(bounds, 2 * setCount);
    largeSets = Arrays.copyOf(largeSets, setCount);
  }

  /** Must precede the use of the set at {@code index}. */
  void initializeSet(int index) {
    bounds[2 * index] = EMPTY;
  }

  /** Drops the objects of the sets from {@code firstIndex} to before {@code endIndex}. */
  void releaseSets(int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      if (bounds[2 * index] == IN_OBJECT) {
        bounds[2 * index] = EMPTY;
        largeSets[index] = null;
      }
    }
  }

  /** Moves a set to a lower index, whose set must have been released. */
  void moveSet(int index, int newIndex) {
    bounds[2 * newIndex] = bounds[2 * index];
    bounds[2 * newIndex + 1] = bounds[2 * index + 1];
    if (bounds[2 * index] == IN_OBJECT) {
      largeSets[newIndex] = largeSets[index];
      releaseSets(index, index + 1);
    }
  }

  boolean contains(int index, long value) {
    SpanSet largeSet = findLargeSet(index);
    if (largeSet != null) {
      return largeSet.contains(value);
    }
    return bounds[2 * index] != EMPTY
        && bounds[2 * index] <= value
        && value <= bounds[2 * index + 1];
  }

  /** Returns the highest value plus one, or 0 if the set is empty. */
  long getEnd(int index) {
    SpanSet largeSet = findLargeSet(index);
    if (largeSet != null) {
      return largeSet.getEnd();
    }
    return bounds[2 * index] == EMPTY ? 0 : bounds[2 * index + 1] + 1;
  }

  void addSpan(int index, long first, long last) {
    long ownFirst = bounds[2 * index];
    long ownLast = bounds[2 * index + 1];
    if (ownFirst == EMPTY) {
      bounds[2 * index] = first;
      bounds[2 * index + 1] = last;
    } else if (ownFirst >= 0 && first <= ownLast + 1 && ownFirst <= last + 1) {
      bounds[2 * index] = Math.min(ownFirst, first);
      bounds[2 * index + 1] = Math.max(ownLast, last);
    } else {
      getOrCreateLargeSet(index).add(first, last);
    }
  }

  void addSpans(int index, SpanSet spans) {
    if (spans.getSpanCount() == 1) {
      addSpan(index, spans.getFirst(0), spans.getLast(0));
    } else if (!spans.isEmpty()) {
      getOrCreateLargeSet(index).addAll(spans);
    }
  }

  /** Adds the set at {@code index} to {@code target}. */
  void copySpans(int index, SpanSet target) {
    SpanSet largeSet = findLargeSet(index);
    if (largeSet != null) {
      target.addAll(largeSet);
    } else if (bounds[2 * index] != EMPTY) {
      target.add(bounds[2 * index], bounds[2 * index + 1]);
    }
  }

  private @Nullable SpanSet findLargeSet(int index) {
    return bounds[2 * index] == IN_OBJECT ? largeSets[index] : null;
  }

  private SpanSet getOrCreateLargeSet(int index) {
    SpanSet largeSet = findLargeSet(index);
    if (largeSet == null) {
      largeSet = new SpanSet();
      copySpans(index, largeSet);
      largeSets[index] = largeSet;
      bounds[2 * index] = IN_OBJECT;
    }
    return largeSet;
  }
}
