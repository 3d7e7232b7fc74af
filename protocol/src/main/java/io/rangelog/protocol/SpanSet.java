package io.rangelog.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A mutable run-length encoded set of integers from 0 to {@link #MAX_VALUE}: sequences, positions
 * or record serial numbers. Spans are inclusive. Adding at the upper end takes constant time.
 */
public final class SpanSet {
  public static final long MAX_VALUE = Long.MAX_VALUE - 1;
  private static final long[] NO_BOUNDS = {};

  /** Up to this many spans are inserted one by one, although each may move all later spans. */
  private static final int MAX_INSERTED_SPAN_COUNT = 16;

  /** Bounds the unused part of a large set's array. */
  private static final int MAX_ADDED_BOUND_COUNT = 1 << 20;

  // Span i is bounds[2i] through bounds[2i + 1]. Spans are sorted and never adjacent.
  private long[] bounds = NO_BOUNDS;
  private int spanCount;

  public SpanSet() {}

  public SpanSet(SpanSet source) {
    bounds = Arrays.copyOf(source.bounds, source.spanCount * 2);
    spanCount = source.spanCount;
  }

  public int getSpanCount() {
    return spanCount;
  }

  public boolean isEmpty() {
    return spanCount == 0;
  }

  public long getFirst(int spanIndex) {
    return bounds[2 * spanIndex];
  }

  public long getLast(int spanIndex) {
    return bounds[2 * spanIndex + 1];
  }

  /** Returns the highest value plus one, or 0 if the set is empty. */
  public long getEnd() {
    return spanCount == 0 ? 0 : getLast(spanCount - 1) + 1;
  }

  public boolean contains(long value) {
    int index = findSpan(value);
    return index < spanCount && getFirst(index) <= value;
  }

  /** Returns the lowest integer at or above {@code value} that is not in the set. */
  public long findNextAbsent(long value) {
    int index = findSpan(value);
    return index < spanCount && getFirst(index) <= value ? getLast(index) + 1 : value;
  }

  /** Returns the index of the first span that ends at or above {@code value}, or the span count. */
  public int findSpan(long value) {
    if (spanCount == 0 || getLast(spanCount - 1) < value) {
      return spanCount;
    }
    int low = 0;
    int high = spanCount - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getLast(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds {@code value} and returns whether the set changed. */
  public boolean add(long value) {
    return add(value, value);
  }

  /** Adds {@code first} through {@code last} and returns whether the set changed. */
  public boolean add(long first, long last) {
    if (first < 0 || first > last || last > MAX_VALUE) {
      throw new MalformedDataException("invalid span from " + first + " through " + last);
    }
    if (spanCount == 0 || first > getLast(spanCount - 1) + 1) {
      appendSpan(first, last);
      return true;
    }
    if (first == getLast(spanCount - 1) + 1) {
      bounds[2 * spanCount - 1] = last;
      return true;
    }
    return insertSpan(first, last);
  }

  private void appendSpan(long first, long last) {
    if (bounds.length == 0) {
      bounds = new long[4];
    } else if (bounds.length == 2 * spanCount) {
      bounds = Arrays.copyOf(bounds, computeGrownLength());
    }
    bounds[2 * spanCount] = first;
    bounds[2 * spanCount + 1] = last;
    spanCount++;
  }

  private boolean insertSpan(long first, long last) {
    int fromIndex = first >= getFirst(spanCount - 1) ? spanCount - 1 : findSpan(first - 1);
    int toIndex = fromIndex;
    while (toIndex < spanCount && getFirst(toIndex) <= last + 1) {
      toIndex++;
    }
    if (toIndex > fromIndex) {
      if (getFirst(fromIndex) <= first && getLast(fromIndex) >= last) {
        return false;
      }
      first = Math.min(first, getFirst(fromIndex));
      last = Math.max(last, getLast(toIndex - 1));
    }
    moveSpans(toIndex, fromIndex + 1);
    bounds[2 * fromIndex] = first;
    bounds[2 * fromIndex + 1] = last;
    return true;
  }

  /** Adds all of {@code other} in linear time, and returns whether the set changed. */
  public boolean addAll(SpanSet other) {
    if (other.spanCount > MAX_INSERTED_SPAN_COUNT) {
      // A producer's first span starts at its first sequence, far below the other new spans.
      boolean firstChanged = add(other.getFirst(0), other.getLast(0));
      return mergeLaterSpans(other) || firstChanged;
    }
    boolean changed = false;
    for (int i = 0; i < other.spanCount; i++) {
      changed |= add(other.getFirst(i), other.getLast(i));
    }
    return changed;
  }

  /** Removes the spans that end below {@code value}. A span that contains it stays whole. */
  public void removeSpansBelow(long value) {
    moveSpans(findSpan(value), 0);
    if (bounds.length > 4 * spanCount + MAX_INSERTED_SPAN_COUNT) {
      bounds = Arrays.copyOf(bounds, 2 * (spanCount + spanCount / 2));
    }
  }

  /** Returns the lowest {@code maxSpanCount} spans of the values in [first, end). */
  public SpanSet copyRange(long first, long end, int maxSpanCount) {
    SpanSet range = new SpanSet();
    for (int index = findSpan(first);
        first < end && index < spanCount && getFirst(index) < end && range.spanCount < maxSpanCount;
        index++) {
      range.appendSpan(Math.max(first, getFirst(index)), Math.min(end - 1, getLast(index)));
    }
    return range;
  }

  public void clear() {
    spanCount = 0;
  }

  /** Writes the span count, then each span's distance from the previous one and its length. */
  public void write(WireWriter writer) {
    writer.writeVarint(spanCount);
    long previous = 0;
    for (int i = 0; i < 2 * spanCount; i++) {
      writer.writeVarint(bounds[i] - previous);
      previous = bounds[i];
    }
  }

  public static SpanSet read(WireReader reader) {
    SpanSet set = new SpanSet();
    set.readSpans(reader);
    return set;
  }

  /** Replaces this set by one that {@link #write} wrote. */
  void readSpans(WireReader reader) {
    clear();
    int count = reader.readCount();
    long last = 0;
    for (int i = 0; i < count; i++) {
      long first = last + reader.readVarint();
      last = first + reader.readVarint();
      add(first, last);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SpanSet set
        && Arrays.equals(bounds, 0, 2 * spanCount, set.bounds, 0, 2 * set.spanCount);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(Arrays.copyOf(bounds, 2 * spanCount));
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("[");
    for (int i = 0; i < spanCount; i++) {
      text.append(i == 0 ? "" : ", ").append(getFirst(i)).append("..").append(getLast(i));
    }
    return text.append(']').toString();
  }

  /**
   * Adds {@code other} from its second span: detaches the spans that this can affect, and appends
   * both lists in sorted order.
   */
  private boolean mergeLaterSpans(SpanSet other) {
    int otherCount = other.spanCount;
    int fromIndex = findSpan(other.getFirst(1) - 1);
    long[] detached = Arrays.copyOfRange(bounds, 2 * fromIndex, 2 * spanCount);
    spanCount = fromIndex;
    int offset = 0;
    int otherIndex = 1;
    while (offset < detached.length || otherIndex < otherCount) {
      if (otherIndex == otherCount
          || (offset < detached.length && detached[offset] < other.getFirst(otherIndex))) {
        add(detached[offset], detached[offset + 1]);
        offset += 2;
      } else {
        add(other.getFirst(otherIndex), other.getLast(otherIndex));
        otherIndex++;
      }
    }
    return !Arrays.equals(bounds, 2 * fromIndex, 2 * spanCount, detached, 0, detached.length);
  }

  private int computeGrownLength() {
    return bounds.length + Math.min(bounds.length, MAX_ADDED_BOUND_COUNT);
  }

  private void moveSpans(int fromIndex, int toIndex) {
    int newCount = spanCount + toIndex - fromIndex;
    if (2 * newCount > bounds.length) {
      bounds = Arrays.copyOf(bounds, Math.max(2 * newCount, computeGrownLength()));
    }
    if (fromIndex != toIndex && fromIndex < spanCount) {
      System.arraycopy(bounds, 2 * fromIndex, bounds, 2 * toIndex, 2 * (spanCount - fromIndex));
    }
    spanCount = newCount;
  }
}
