package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.runtime.MemoryBudgets;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the {@link SparseSequences} of all topics of one broker, in six levels:
 *
 * <ol>
 *   <li>Above the <i>target</i>, a row that is trimmed keeps only an equal share of it.
 *   <li>Above the <i>soft limit</i>, each {@link RowReconciler} fills and trims all its rows.
 *   <li>Above the <i>trim limit</i>, rows with confirmed gaps are trimmed without a full lookup.
 *   <li>Above the <i>admission limit</i>, leaders refuse the records that extend a large set of a
 *       large table, unless the next trim removes its excess.
 *   <li>Above the <i>insertion limit</i>, they also refuse new spans inside such a set.
 *   <li>Above the <i>hard limit</i>, rows are trimmed at once. Imports, start-up and records that
 *       no leader refuses can reach it.
 * </ol>
 */
final class SpanBudget {
  /** The levels are multiples of {@link DataPlaneConfig#maxSpanCount}. */
  private static final double TARGET_FACTOR = 0.875;

  private static final double SOFT_LIMIT_FACTOR = 1.125;
  private static final double TRIM_LIMIT_FACTOR = 1.25;
  private static final double ADMISSION_LIMIT_FACTOR = 1.375;
  private static final double INSERTION_LIMIT_FACTOR = 1.5;
  private static final double HARD_LIMIT_FACTOR = MemoryBudgets.SPAN_HARD_LIMIT_FACTOR;

  /** Unresolved spans up to this level survive the hard limit. The rest spaces out its trims. */
  private static final double UNRESOLVED_LIMIT_FACTOR = 1.6875;

  /** What a set's objects count in addition to its spans. */
  private static final int OVERHEAD_SPAN_COUNT = 1;

  /** A set of at most this part of the budget is never refused: 64 spans by default. */
  private static final int SMALL_SET_DIVISOR = 1 << 15;

  private final int maxSpanCount;
  private final int maxResolvedSpanCount;
  private final Set<RowSequences> tables = new LinkedHashSet<>();
  private int sparseTableCount;
  private long sparseRowCount;
  private long spanCount;

  SpanBudget(DataPlaneConfig config) {
    maxSpanCount = config.maxSpanCount();
    maxResolvedSpanCount = config.maxResolvedSpanCount();
  }

  void addTable(RowSequences table) {
    tables.add(table);
  }

  void removeTable(RowSequences table) {
    tables.remove(table);
  }

  /** Counts the tables that have any sparse row. */
  void addSparseTables(int deltaCount) {
    sparseTableCount += deltaCount;
  }

  void addSparseRows(long deltaRowCount, long deltaSpanCount) {
    sparseRowCount += deltaRowCount;
    spanCount += deltaSpanCount + deltaRowCount * OVERHEAD_SPAN_COUNT;
  }

  long getSpanCount() {
    return spanCount;
  }

  int getMaxResolvedSpanCount() {
    return maxResolvedSpanCount;
  }

  /** Returns one row's equal share of the target. */
  int getShareSpanCount() {
    long targetCount = (long) (maxSpanCount * TARGET_FACTOR);
    return Math.clamp(
        targetCount / Math.max(1, sparseRowCount) - OVERHEAD_SPAN_COUNT, 1, Integer.MAX_VALUE / 2);
  }

  /** Returns whether a set is large enough for its records to be refused. */
  boolean isLargeSet(int setSpanCount) {
    return setSpanCount > maxSpanCount / SMALL_SET_DIVISOR && setSpanCount > getShareSpanCount();
  }

  /**
   * Returns whether a table is large enough for its records to be refused. The others together hold
   * at most half of the space between the admission limit and the hard limit.
   */
  boolean isLargeTable(long tableSpanCount) {
    double headroomCount = maxSpanCount * (HARD_LIMIT_FACTOR - ADMISSION_LIMIT_FACTOR);
    return tableSpanCount * sparseTableCount > headroomCount / 2;
  }

  boolean exceedsTarget() {
    return spanCount > maxSpanCount * TARGET_FACTOR;
  }

  boolean exceedsSoftLimit() {
    return spanCount > maxSpanCount * SOFT_LIMIT_FACTOR;
  }

  boolean exceedsTrimLimit() {
    return spanCount > maxSpanCount * TRIM_LIMIT_FACTOR;
  }

  boolean isExhausted() {
    return spanCount > maxSpanCount * ADMISSION_LIMIT_FACTOR;
  }

  boolean exceedsInsertionLimit() {
    return spanCount > maxSpanCount * INSERTION_LIMIT_FACTOR;
  }

  boolean exceedsUnresolvedLimit() {
    return spanCount > maxSpanCount * UNRESOLVED_LIMIT_FACTOR;
  }

  /**
   * Must follow each union. It drops unresolved spans only if dropping the others is not enough.
   */
  void enforceHardLimit(long nowNanos) {
    if (spanCount > maxSpanCount * HARD_LIMIT_FACTOR) {
      tables.forEach(table -> table.trimAllRows(/* keepUnresolved= */ true, nowNanos));
      tables.forEach(RowSequences::dropAllResolvedSpans);
      if (exceedsUnresolvedLimit()) {
        tables.forEach(table -> table.trimAllRows(/* keepUnresolved= */ false, nowNanos));
      }
    }
  }
}
