package io.rangelog.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A mutable step function from key hashes to values. Adjacent intervals with equal values coalesce,
 * so a value's {@code equals} must not change while it is in the map.
 */
public final class IntervalMap<V> {
  /** A maximal interval with one value. */
  public record Entry<V>(HashInterval interval, V value) {}

  // Step i covers firsts[i] up to the hash before firsts[i + 1]; firsts[0] is always 0.
  private long[] firsts;
  private @Nullable Object[] values;
  private int stepCount;

  public IntervalMap() {
    firsts = new long[4];
    values = new Object[4];
    stepCount = 1;
  }

  public IntervalMap(IntervalMap<V> source) {
    firsts = Arrays.copyOf(source.firsts, source.stepCount + 2);
    values = Arrays.copyOf(source.values, source.stepCount + 2);
    stepCount = source.stepCount;
  }

  public @Nullable V get(long hash) {
    return getValue(findStep(hash));
  }

  /** Returns the maximal interval around {@code hash} that has one value, or none. */
  public HashInterval getIntervalAt(long hash) {
    return getInterval(findStep(hash));
  }

  public boolean isEmpty() {
    return stepCount == 1 && values[0] == null;
  }

  /** Returns the count of entries and of the gaps around them. */
  public int getStepCount() {
    return stepCount;
  }

  /** Sets the value of {@code interval}; null removes it. */
  public void put(HashInterval interval, @Nullable V value) {
    int firstStep = findStep(interval.first());
    int lastStep = findStep(interval.last());
    int keptBefore = firsts[firstStep] == interval.first() ? firstStep : firstStep + 1;
    boolean needsOwnStep = keptBefore == 0 || !Objects.equals(values[keptBefore - 1], value);
    boolean endsInsideStep = getLast(lastStep) != interval.last();
    Object valueAfter = values[lastStep];
    boolean needsStepAfter = endsInsideStep && !Objects.equals(valueAfter, value);
    int keptFrom = lastStep + 1;
    if (!endsInsideStep && keptFrom < stepCount && Objects.equals(values[keptFrom], value)) {
      keptFrom++;
    }
    moveSteps(keptFrom, keptBefore + (needsOwnStep ? 1 : 0) + (needsStepAfter ? 1 : 0));
    int step = keptBefore;
    if (needsOwnStep) {
      firsts[step] = interval.first();
      values[step++] = value;
    }
    if (needsStepAfter) {
      firsts[step] = interval.last() + 1;
      values[step] = valueAfter;
    }
  }

  /** Sets the value of all {@code intervals}; null removes it. */
  public void put(IntervalSet intervals, @Nullable V value) {
    for (HashInterval interval : intervals) {
      put(interval, value);
    }
  }

  /** Replaces each value in {@code interval}, using {@code absentValue} where there is none. */
  public void update(HashInterval interval, V absentValue, Function<V, V> function) {
    long first = interval.first();
    while (true) {
      int step = findStep(first);
      long last = interval.contains(getLast(step)) ? getLast(step) : interval.last();
      put(
          new HashInterval(first, last),
          function.apply(Objects.requireNonNullElse(getValue(step), absentValue)));
      if (last == interval.last()) {
        return;
      }
      first = last + 1;
    }
  }

  /** Returns a copy of the entries in hash order. */
  public List<Entry<V>> getEntries() {
    return getEntries(HashInterval.ALL);
  }

  /** Returns a copy of the entries in hash order, clipped to {@code interval}. */
  public List<Entry<V>> getEntries(HashInterval interval) {
    List<Entry<V>> entries = new ArrayList<>();
    int lastStep = findStep(interval.last());
    for (int step = findStep(interval.first()); step <= lastStep; step++) {
      V value = getValue(step);
      if (value != null) {
        entries.add(new Entry<>(getInterval(step).intersect(interval), value));
      }
    }
    return entries;
  }

  /** Returns the hashes that have a value for which {@code predicate} holds. */
  public IntervalSet findIntervals(Predicate<V> predicate) {
    List<HashInterval> intervals = new ArrayList<>();
    for (Entry<V> entry : getEntries()) {
      if (predicate.test(entry.value())) {
        intervals.add(entry.interval());
      }
    }
    return IntervalSet.copyOf(intervals);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IntervalMap<?> map && getEntries().equals(map.getEntries());
  }

  @Override
  public int hashCode() {
    return getEntries().hashCode();
  }

  @Override
  public String toString() {
    return getEntries().toString();
  }

  private void moveSteps(int fromStep, int toStep) {
    if (fromStep == toStep) {
      return;
    }
    int newCount = stepCount + toStep - fromStep;
    if (newCount > firsts.length) {
      firsts = Arrays.copyOf(firsts, newCount * 2);
      values = Arrays.copyOf(values, newCount * 2);
    }
    System.arraycopy(firsts, fromStep, firsts, toStep, stepCount - fromStep);
    System.arraycopy(values, fromStep, values, toStep, stepCount - fromStep);
    Arrays.fill(values, Math.min(newCount, stepCount), stepCount, null);
    stepCount = newCount;
  }

  private int findStep(long hash) {
    int low = 0;
    int high = stepCount - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Long.compareUnsigned(firsts[middle], hash) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private long getLast(int step) {
    return step + 1 == stepCount ? -1 : firsts[step + 1] - 1;
  }

  private HashInterval getInterval(int step) {
    return new HashInterval(firsts[step], getLast(step));
  }

  @SuppressWarnings("unchecked") // Only put stores values, and it takes V.
  private @Nullable V getValue(int step) {
    return (V) values[step];
  }
}
