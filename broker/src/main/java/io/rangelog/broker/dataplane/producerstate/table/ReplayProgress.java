package io.rangelog.broker.dataplane.producerstate.table;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.protocol.HashInterval;

/**
 * Keeps the progress of a scope's replay in a table's {@link Coverage}, so that it is stored and
 * copied together with the rows. Each scope has a window of positions above all real ones, in which
 * one position stands for about a second of history.
 */
final class ReplayProgress {
  private static final int UNIT_BITS = 30;
  private static final int WINDOW_BITS = 32;
  private static final int WINDOW_INDEX_BITS = 29;
  private static final long FIRST_WINDOW_POSITION = 1L << (UNIT_BITS + WINDOW_BITS);

  private ReplayProgress() {}

  static void addPosition(Coverage coverage, ProducerScope scope, long position) {
    long start = computeWindowStart(scope);
    coverage.add(
        HashInterval.fromProto(scope.getInterval()), start, start + (position >> UNIT_BITS));
  }

  /** Equal windows let the coverage merge the intervals of a complete scope. */
  static void fillWindow(Coverage coverage, ProducerScope scope) {
    addPosition(coverage, scope, FIRST_WINDOW_POSITION - 1);
  }

  static long getPosition(Coverage coverage, ProducerScope scope) {
    long start = computeWindowStart(scope);
    return (coverage.getCoveredThrough(HashInterval.fromProto(scope.getInterval()), start) - start)
        << UNIT_BITS;
  }

  private static long computeWindowStart(ProducerScope scope) {
    long index =
        Hashing.xxh3_64().hashLongToLong(scope.getIdMask()) >>> (Long.SIZE - WINDOW_INDEX_BITS);
    return FIRST_WINDOW_POSITION + (index << WINDOW_BITS);
  }
}
