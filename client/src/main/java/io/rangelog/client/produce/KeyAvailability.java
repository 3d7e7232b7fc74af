package io.rangelog.client.produce;

import io.rangelog.protocol.IntervalSet;

/** What each producer also implements for the command line. It is no part of the public API. */
public interface KeyAvailability {
  /** Returns the key hashes whose records have found no leader for 3 s. Thread-safe. */
  IntervalSet getUnavailableKeys();
}
