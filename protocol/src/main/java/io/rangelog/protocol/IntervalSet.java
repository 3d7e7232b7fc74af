package io.rangelog.protocol;

import io.rangelog.protocol.proto.Interval;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable set of key hashes, held as sorted, disjoint, non-adjacent intervals. */
public final class IntervalSet implements Iterable<HashInterval> {
  public static final IntervalSet EMPTY = new IntervalSet(List.of());
  public static final IntervalSet ALL = of(HashInterval.ALL);

  private final List<HashInterval> intervals;
  private final int hashCode;

  private IntervalSet(List<HashInterval> intervals) {
    this.intervals = List.copyOf(intervals);
    this.hashCode = intervals.hashCode();
  }

  public static IntervalSet of(HashInterval interval) {
    return new IntervalSet(List.of(interval));
  }

  /** Returns the union of {@code intervals}, which may be unsorted and may overlap. */
  public static IntervalSet copyOf(Collection<HashInterval> intervals) {
    List<HashInterval> sorted = new ArrayList<>(intervals);
    sorted.sort(null);
    List<HashInterval> merged = new ArrayList<>(sorted.size());
    for (HashInterval next : sorted) {
      HashInterval previous = merged.isEmpty() ? null : merged.get(merged.size() - 1);
      if (previous == null
          || !(previous.contains(next.first()) || previous.last() + 1 == next.first())) {
        merged.add(next);
      } else if (!previous.contains(next.last())) {
        merged.set(merged.size() - 1, new HashInterval(previous.first(), next.last()));
      }
    }
    return new IntervalSet(merged);
  }

  public static IntervalSet fromProto(List<Interval> intervals) {
    return copyOf(intervals.stream().map(HashInterval::fromProto).toList());
  }

  public List<Interval> toProto() {
    return intervals.stream().map(HashInterval::toProto).toList();
  }

  public static IntervalSet read(WireReader reader) {
    int count = reader.readCount();
    List<HashInterval> intervals = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      intervals.add(new HashInterval(reader.readLong(), reader.readLong()));
    }
    return count == 1 ? new IntervalSet(intervals) : copyOf(intervals);
  }

  public void write(WireWriter writer) {
    writer.writeVarint(intervals.size());
    for (HashInterval interval : intervals) {
      writer.writeLong(interval.first()).writeLong(interval.last());
    }
  }

  public List<HashInterval> getIntervals() {
    return intervals;
  }

  public boolean isEmpty() {
    return intervals.isEmpty();
  }

  public boolean isSingleHash() {
    return intervals.size() == 1 && intervals.get(0).first() == intervals.get(0).last();
  }

  public boolean contains(long hash) {
    int count =
        SortedLists.countAtMost(
            intervals, each -> each.first() ^ Long.MIN_VALUE, hash ^ Long.MIN_VALUE);
    return count > 0 && intervals.get(count - 1).contains(hash);
  }

  public boolean containsAll(IntervalSet other) {
    return other.subtract(this).isEmpty();
  }

  public IntervalSet union(IntervalSet other) {
    List<HashInterval> both = new ArrayList<>(intervals);
    both.addAll(other.intervals);
    return copyOf(both);
  }

  public IntervalSet intersect(IntervalSet other) {
    List<HashInterval> common = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    while (index < intervals.size() && otherIndex < other.intervals.size()) {
      HashInterval interval = intervals.get(index);
      HashInterval otherInterval = other.intervals.get(otherIndex);
      if (interval.overlaps(otherInterval)) {
        common.add(interval.intersect(otherInterval));
      }
      if (Long.compareUnsigned(interval.last(), otherInterval.last()) < 0) {
        index++;
      } else {
        otherIndex++;
      }
    }
    return new IntervalSet(common);
  }

  public IntervalSet subtract(IntervalSet other) {
    return intersect(other.getComplement());
  }

  public IntervalSet getComplement() {
    List<HashInterval> gaps = new ArrayList<>();
    long first = 0;
    for (HashInterval interval : intervals) {
      if (interval.first() != first) {
        gaps.add(new HashInterval(first, interval.first() - 1));
      }
      first = interval.last() + 1;
    }
    if (first != 0 || intervals.isEmpty()) {
      gaps.add(new HashInterval(first, -1));
    }
    return new IntervalSet(gaps);
  }

  @Override
  public Iterator<HashInterval> iterator() {
    return intervals.iterator();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof IntervalSet set && intervals.equals(set.intervals));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return intervals.toString();
  }
}
