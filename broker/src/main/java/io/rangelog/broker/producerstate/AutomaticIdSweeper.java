package io.rangelog.broker.producerstate;

import static io.rangelog.broker.producerstate.ProducerRows.NO_ROW;

import io.rangelog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Removes the idle automatic producers of one table, in bounded steps. */
final class AutomaticIdSweeper {
  private static final int SWEEPS_PER_TIMEOUT = 16;

  private final ProducerTable table;
  private final EventLoop loop;
  private int lastSweptRow = NO_ROW;
  private long lastStepNanos;

  AutomaticIdSweeper(ProducerTable table, EventLoop loop) {
    this.table = table;
    this.loop = loop;
    this.lastStepNanos = loop.getMonotonicNanos();
  }

  void advanceSweep(long timeoutNanos) {
    long nowNanos = loop.getMonotonicNanos();
    if (lastSweptRow == NO_ROW && nowNanos - lastStepNanos < timeoutNanos / SWEEPS_PER_TIMEOUT) {
      return;
    }
    lastStepNanos = nowNanos;
    // Both clocks must agree, so that neither a send time in the future nor a jump of the wall
    // clock raises the floor above the send times of other producers.
    long endSeconds = TimeUnit.NANOSECONDS.toSeconds(loop.getWallClockNanos() - timeoutNanos);
    lastSweptRow =
        table.removeAutomaticProducers(lastSweptRow, endSeconds, nowNanos - timeoutNanos);
  }
}
