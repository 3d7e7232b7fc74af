package io.rangelog.protocol;

import io.rangelog.protocol.proto.Interval;

/** A non-empty inclusive interval of the unsigned 64-bit key hash space. */
public record HashInterval(long first, long last) implements Comparable<HashInterval> {
  public static final HashInterval ALL = new HashInterval(0, -1);

  public HashInterval {
    if (Long.compareUnsigned(first, last) > 0) {
      throw new MalformedDataException(
          String.format("interval first %016x is above last %016x", first, last));
    }
  }

  public static HashInterval fromProto(Interval interval) {
    return new HashInterval(interval.getFirst(), interval.getLast());
  }

  public Interval toProto() {
    return Interval.newBuilder().setFirst(first).setLast(last).build();
  }

  public boolean contains(long hash) {
    return Long.compareUnsigned(hash - first, last - first) <= 0;
  }

  public boolean contains(HashInterval other) {
    return contains(other.first) && contains(other.last);
  }

  public boolean overlaps(HashInterval other) {
    return contains(other.first) || other.contains(first);
  }

  /** Returns the common part with an overlapping interval. */
  public HashInterval intersect(HashInterval other) {
    return new HashInterval(
        contains(other.first) ? other.first : first, contains(other.last) ? other.last : last);
  }

  /** Returns how often the hash space was halved to give this buddy interval. */
  public int getDepth() {
    return Long.numberOfLeadingZeros(last - first);
  }

  /** Returns its part of the hash space, from 0 to 1. */
  public double getKeyFraction() {
    return (((last - first) >>> 1) + 1.0) / 0x1p63;
  }

  public HashInterval getLowerHalf() {
    return new HashInterval(first, first + ((last - first) >>> 1));
  }

  public HashInterval getUpperHalf() {
    return new HashInterval(first + ((last - first) >>> 1) + 1, last);
  }

  /** Returns the union of this buddy interval, of depth 1 or more, and its buddy. */
  public HashInterval getParent() {
    long mask = (last - first) << 1 | 1;
    return new HashInterval(first & ~mask, first | mask);
  }

  /** Returns the other half of {@link #getParent}. */
  public HashInterval getBuddy() {
    long size = last - first + 1;
    return new HashInterval(first ^ size, last ^ size);
  }

  @Override
  public int compareTo(HashInterval other) {
    int order = Long.compareUnsigned(first, other.first);
    return order != 0 ? order : Long.compareUnsigned(last, other.last);
  }

  @Override
  public String toString() {
    return String.format("%016x-%016x", first, last);
  }
}
