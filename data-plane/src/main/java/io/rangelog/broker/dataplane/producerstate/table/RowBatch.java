package io.rangelog.broker.dataplane.producerstate.table;

/** The producer IDs whose rows are looked up together, so that their cache misses overlap. */
public final class RowBatch {
  /** Enough to keep the CPU's outstanding loads at their limit. */
  public static final int MAX_COUNT = 64;

  final long[] idHighs;
  final long[] idLows;

  /** After {@link ProducerRows#findRows}, each ID's row or {@link ProducerRows#NO_ROW}. */
  final int[] rows;

  int count;

  /** Has room for {@code expectedCount} IDs, but at least one and at most {@link #MAX_COUNT}. */
  public RowBatch(int expectedCount) {
    rows = new int[Math.clamp(expectedCount, 1, MAX_COUNT)];
    idHighs = new long[rows.length];
    idLows = new long[rows.length];
  }

  public void addId(long idHigh, long idLow) {
    idHighs[count] = idHigh;
    idLows[count++] = idLow;
  }

  public int getCount() {
    return count;
  }

  public long getIdHigh(int index) {
    return idHighs[index];
  }

  public long getIdLow(int index) {
    return idLows[index];
  }

  public boolean isFull() {
    return count == rows.length;
  }

  public void clear() {
    count = 0;
  }
}
