package io.rangelog.client.produce;

import java.util.Arrays;
import java.util.List;

/**
 * Orders the records of one flush interval by producer and, where the client assigns the sequences,
 * by key hash. A stream then receives one section and one span of sequences per producer, instead
 * of one of each for nearly every record (journal/throughput.md). Records of one producer and key
 * keep their send order, as do all records of a producer with explicit sequences.
 */
final class DispatchOrder {
  private static final int INDEX_BITS = 31;
  private static final int HASH_BITS = 12;

  private DispatchOrder() {}

  static PendingRecord[] sortRecords(List<PendingRecord> records) {
    long[] sortKeys = new long[records.size()];
    for (int i = 0; i < sortKeys.length; i++) {
      PendingRecord record = records.get(i);
      long hashPrefix = record.producer.automatic ? record.keyHash >>> (Long.SIZE - HASH_BITS) : 0;
      // Producers whose numbers collide in the remaining bits only lose the grouping.
      sortKeys[i] = (record.producer.number << HASH_BITS | hashPrefix) << INDEX_BITS | i;
    }
    Arrays.sort(sortKeys);
    PendingRecord[] sorted = new PendingRecord[sortKeys.length];
    for (int i = 0; i < sorted.length; i++) {
      sorted[i] = records.get((int) sortKeys[i] & Integer.MAX_VALUE);
    }
    return sorted;
  }
}
