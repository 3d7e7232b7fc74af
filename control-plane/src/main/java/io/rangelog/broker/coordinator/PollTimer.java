package io.rangelog.broker.coordinator;

import io.rangelog.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/** A repeating timer that runs only while there is work, so that an idle shard does not wake. */
public final class PollTimer {
  private final EventLoop loop;
  private final long intervalNanos;
  private final BooleanSupplier poll;
  private boolean scheduled;

  /** {@code poll} returns whether work remains. */
  public PollTimer(EventLoop loop, long intervalNanos, BooleanSupplier poll) {
    this.loop = loop;
    this.intervalNanos = intervalNanos;
    this.poll = poll;
  }

  public void ensureScheduled() {
    if (!scheduled) {
      scheduled = true;
      loop.schedule(
          intervalNanos,
          () -> {
            scheduled = false;
            if (poll.getAsBoolean()) {
              ensureScheduled();
            }
          });
    }
  }
}
