package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;

/**
 * Removes the idle automatic producers of one table, in bounded steps. It goes by the topic's send
 * clock, which unlike a row's idle time is not reset by a restart or by the replay of blocks.
 */
final class AutomaticIdSweeper {
  private static final int SWEEPS_PER_TIMEOUT = 16;

  /** How much further than the clock the expiry must have moved, for an early sweep. */
  private static final int MIN_EARLY_SWEEP_SECONDS = 8;

  private final ProducerTable table;
  private int nextRow = NO_ROW;
  private long lastSweepSeconds;
  private long sweptEndSeconds;
  private long sweepCount;

  AutomaticIdSweeper(ProducerTable table) {
    this.table = table;
  }

  long getSweepCount() {
    return sweepCount;
  }

  /** {@code expiredEndSeconds} is the end of the send times that are older than the timeout. */
  void advanceSweep(long sendSeconds, long timeoutSeconds, long expiredEndSeconds) {
    // The floor already refuses the records of the producers below it.
    long endSeconds = Math.max(expiredEndSeconds, table.getSendTimeFloorSeconds());
    table.setAutomaticEndSeconds(endSeconds);
    if (nextRow == NO_ROW) {
      // An imported floor, or a shorter timeout, starts a sweep early.
      long intervalSeconds = timeoutSeconds / SWEEPS_PER_TIMEOUT;
      if (sendSeconds - lastSweepSeconds < intervalSeconds
          && endSeconds - sweptEndSeconds
              <= MIN_EARLY_SWEEP_SECONDS + sendSeconds - lastSweepSeconds) {
        return;
      }
      nextRow = Integer.MAX_VALUE;
      sweptEndSeconds = endSeconds;
    }
    nextRow = table.removeAutomaticProducers(nextRow, endSeconds);
    if (nextRow == NO_ROW) {
      lastSweepSeconds = sendSeconds;
      sweepCount++;
    }
  }
}
