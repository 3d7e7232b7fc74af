package io.rangelog.cli.records;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** The memory of the unresolved sends, in total and per bucket of key hashes. Thread-safe. */
final class OutstandingBytes {
  private static final int BUCKET_BIT_COUNT = 10;

  /** Bounds the memory when further keys become unavailable, or share a bucket with such keys. */
  private static final int MAX_TOTAL_FACTOR = 8;

  private final ReadAheadLimit limit;
  private final AtomicLong totalBytes = new AtomicLong();
  private final AtomicLongArray bytesByBucket = new AtomicLongArray(1 << BUCKET_BIT_COUNT);

  OutstandingBytes(ReadAheadLimit limit) {
    this.limit = limit;
  }

  void removeSend(long keyHash, long sizeBytes, ReadAheadLimit.Outcome outcome) {
    limit.recordOutcome(sizeBytes, outcome);
    addSend(keyHash, -sizeBytes);
  }

  void addSend(long keyHash, long sizeBytes) {
    totalBytes.addAndGet(sizeBytes);
    bytesByBucket.addAndGet(getBucketIndex(keyHash), sizeBytes);
  }

  /** Returns whether the sends of all keys but {@code excludedKeys} are below the limit. */
  boolean hasSpace(IntervalSet excludedKeys) {
    long sizeBytes = totalBytes.get();
    if (sizeBytes >= MAX_TOTAL_FACTOR * limit.getMaxBytes()) {
      return false;
    }
    long limitBytes = limit.getLimitBytes();
    int index = 0;
    for (HashInterval interval : excludedKeys) {
      index = Math.max(index, getBucketIndex(interval.first()));
      for (; index <= getBucketIndex(interval.last()) && sizeBytes >= limitBytes; index++) {
        sizeBytes -= bytesByBucket.get(index);
      }
    }
    return sizeBytes < limitBytes;
  }

  private static int getBucketIndex(long keyHash) {
    return (int) (keyHash >>> (Long.SIZE - BUCKET_BIT_COUNT));
  }
}
