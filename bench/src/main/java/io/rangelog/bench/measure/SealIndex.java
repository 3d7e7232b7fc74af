package io.rangelog.bench.measure;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds whether a record was scheduled within 0.5 s of a seal of its own range, in O(1). */
final class SealIndex {
  static final long RADIUS_MICROS = 500_000;

  private static final int BUCKET_SHIFT = 20;
  private static final int SLOT_BIT_COUNT = 10;

  private record Entry(long timeMicros, int firstPrefix, int lastPrefix, @Nullable Entry next) {}

  // By time bucket, then by the upper bits of the key hash: the seals that can match there.
  private final List<@Nullable Entry @Nullable []> buckets = new ArrayList<>();

  void addSeal(HashInterval interval, long timeMicros) {
    int firstPrefix = (int) (interval.first() >>> 32);
    int lastPrefix = (int) (interval.last() >>> 32);
    long firstBucket = Math.max(0, timeMicros - RADIUS_MICROS) >> BUCKET_SHIFT;
    for (long bucket = firstBucket;
        bucket <= (timeMicros + RADIUS_MICROS) >> BUCKET_SHIFT;
        bucket++) {
      @Nullable Entry[] slots = getOrCreateSlots(Math.toIntExact(bucket));
      for (int slot = getSlot(firstPrefix); slot <= getSlot(lastPrefix); slot++) {
        slots[slot] = new Entry(timeMicros, firstPrefix, lastPrefix, slots[slot]);
      }
    }
  }

  boolean isAtBoundary(int keyHashPrefix, long scheduledMicros) {
    long bucket = scheduledMicros >> BUCKET_SHIFT;
    @Nullable Entry[] slots = bucket < buckets.size() ? buckets.get((int) bucket) : null;
    if (slots == null) {
      return false;
    }
    for (Entry entry = slots[getSlot(keyHashPrefix)]; entry != null; entry = entry.next()) {
      int prefixCount = entry.lastPrefix() - entry.firstPrefix();
      if (Integer.compareUnsigned(keyHashPrefix - entry.firstPrefix(), prefixCount) <= 0
          && Math.abs(scheduledMicros - entry.timeMicros()) <= RADIUS_MICROS) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Entry[] getOrCreateSlots(int bucket) {
    while (buckets.size() <= bucket) {
      buckets.add(null);
    }
    @Nullable Entry[] slots = buckets.get(bucket);
    if (slots == null) {
      slots = new Entry[1 << SLOT_BIT_COUNT];
      buckets.set(bucket, slots);
    }
    return slots;
  }

  private static int getSlot(int keyHashPrefix) {
    return keyHashPrefix >>> (Integer.SIZE - SLOT_BIT_COUNT);
  }
}
