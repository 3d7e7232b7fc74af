package io.rangelog.broker.dataplane.producerstate.table;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.google.protobuf.ByteString;
import java.util.List;

/**
 * Summarizes a broker's producer IDs in a 64-byte UltraLogLog. The sketches of all brokers give the
 * cluster's count of distinct IDs, with a standard error of 10%. An UltraLogLog cannot remove an
 * expired ID, so this class counts the hashes per register and rank, and builds one from that.
 */
final class ProducerIdSketch {
  private static final int REGISTER_BITS = 6;
  private static final int REGISTER_COUNT = 1 << REGISTER_BITS;
  private static final int RANK_COUNT = 32;

  private final int[][] hashCounts = new int[REGISTER_COUNT][RANK_COUNT];

  /** Estimates the distinct IDs in all {@code sketches}, and skips those of another format. */
  static long estimateUnionCount(List<ByteString> sketches) {
    UltraLogLog union = UltraLogLog.create(REGISTER_BITS);
    for (ByteString sketch : sketches) {
      if (sketch.size() == REGISTER_COUNT) {
        union.add(UltraLogLog.wrap(sketch.toByteArray()));
      }
    }
    return Math.round(union.getDistinctCountEstimate());
  }

  /** Adds the ID with {@code hash} for a {@code deltaCount} of 1, and removes it for -1. */
  void addHash(long hash, int deltaCount) {
    int rank = Math.min(Long.numberOfLeadingZeros(hash << REGISTER_BITS), RANK_COUNT - 1);
    hashCounts[(int) (hash >>> (Long.SIZE - REGISTER_BITS))][rank] += deltaCount;
  }

  ByteString encode() {
    UltraLogLog sketch = UltraLogLog.create(REGISTER_BITS);
    for (int register = 0; register < REGISTER_COUNT; register++) {
      for (int rank = 0; rank < RANK_COUNT; rank++) {
        if (hashCounts[register][rank] > 0) {
          long registerBits = (long) register << (Long.SIZE - REGISTER_BITS);
          sketch.add(registerBits | (Long.MIN_VALUE >>> (REGISTER_BITS + rank)));
        }
      }
    }
    return ByteString.copyFrom(sketch.getState());
  }
}
