package io.rangelog.client.common;

import io.rangelog.client.KeySet;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;

/** The keys whose hashes lie in {@code intervals}, which is not empty. */
public record HashKeySet(IntervalSet intervals) implements KeySet {
  public static IntervalSet getIntervals(KeySet keys) {
    if (keys instanceof HashKeySet hashKeys) {
      return hashKeys.intervals();
    }
    throw new IllegalArgumentException("keys was not passed to an AssignmentListener by a worker");
  }

  @Override
  public boolean contains(byte[] key) {
    return intervals.contains(Hashes.hashKey(key));
  }

  @Override
  public String toString() {
    return "keys " + intervals;
  }
}
