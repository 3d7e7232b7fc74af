package io.rangelog.runtime;

import java.util.function.LongSupplier;

/**
 * A task that runs once for any number of requests, and at most once per interval. After an idle
 * interval it runs at the end of the requesting loop pass, like a {@link CoalescedTask}.
 */
public final class PacedTask {
  private final EventLoop loop;
  private final LongSupplier intervalNanos;
  private final Runnable task;
  private long lastRunNanos;
  private boolean hasRun;
  private boolean requested;

  /** {@code intervalNanos} is read at the first request after each run. */
  public PacedTask(EventLoop loop, LongSupplier intervalNanos, Runnable action) {
    this.loop = loop;
    this.intervalNanos = intervalNanos;
    this.task =
        () -> {
          requested = false;
          hasRun = true;
          lastRunNanos = loop.getMonotonicNanos();
          action.run();
        };
  }

  /** Must be called on the task's loop. */
  public void request() {
    if (requested) {
      return;
    }
    requested = true;
    long delayNanos = lastRunNanos + intervalNanos.getAsLong() - loop.getMonotonicNanos();
    if (hasRun && delayNanos > 0) {
      loop.schedule(delayNanos, task);
    } else {
      loop.execute(task);
    }
  }
}
