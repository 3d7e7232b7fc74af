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
  private static final int WINDOW_INDEX_BITS = 27;

  /** The last position of a window stays uncovered, so no span continues into the next window. */
  private static final long MAX_UNIT_COUNT = (1L << WINDOW_BITS) - 1;

  private ReplayProgress() {}

  static void addPosition(Coverage coverage, ProducerScope scope, long position) {
    long start = computeWindowStart(scope);
    long unitCount = Math.min(position >> UNIT_BITS, MAX_UNIT_COUNT);
    coverage.add(HashInterval.fromProto(scope.getInterval()), start, start + unitCount);
  }

  /** Equal windows let the coverage merge the intervals of a complete scope. */
  static void fillWindow(Coverage coverage, ProducerScope scope) {
    addPosition(coverage, scope, Long.MAX_VALUE);
  }

  static long getPosition(Coverage coverage, ProducerScope scope) {
    long start = computeWindowStart(scope);
    long unitCount =
        coverage.getCoveredThrough(HashInterval.fromProto(scope.getInterval()), start) - start;
    // A longer span is no progress of this scope, and must not skip its replay.
    return unitCount > MAX_UNIT_COUNT ? 0 : unitCount << UNIT_BITS;
  }

  private static long computeWindowStart(ProducerScope scope) {
    long index =
        Hashing.xxh3_64().hashLongToLong(scope.getIdMask()) >>> (Long.SIZE - WINDOW_INDEX_BITS);
    return ReservedPositions.REPLAY_WINDOWS.getPosition(index << WINDOW_BITS);
  }
}
