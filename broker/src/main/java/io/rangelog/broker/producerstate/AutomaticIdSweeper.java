package io.rangelog.broker.producerstate;

import static io.rangelog.broker.producerstate.ProducerRows.NO_ROW;

/**
 * Removes the idle automatic producers of one table, in bounded steps. It goes by the topic's send
 * clock, which unlike a row's idle time is not reset by a restart or by the replay of blocks.
 */
final class AutomaticIdSweeper {
  private static final int SWEEPS_PER_TIMEOUT = 16;

  private final ProducerTable table;
  private int nextRow = NO_ROW;
  private long lastSweepSeconds;
  private long sweepCount;

  AutomaticIdSweeper(ProducerTable table) {
    this.table = table;
  }

  long getSweepCount() {
    return sweepCount;
  }

  void advanceSweep(long sendSeconds, long timeoutSeconds) {
    if (nextRow == NO_ROW && sendSeconds - lastSweepSeconds < timeoutSeconds / SWEEPS_PER_TIMEOUT) {
      return;
    }
    int maxRow = nextRow == NO_ROW ? Integer.MAX_VALUE : nextRow;
    nextRow = table.removeAutomaticProducers(maxRow, sendSeconds - timeoutSeconds);
    if (nextRow == NO_ROW) {
      lastSweepSeconds = sendSeconds;
      sweepCount++;
    }
  }
}
