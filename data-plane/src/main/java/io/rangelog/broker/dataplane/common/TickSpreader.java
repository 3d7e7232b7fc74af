package io.rangelog.broker.dataplane.common;

import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** Spreads periodic work on many items over the loop passes of a tick, so that none is long. */
public final class TickSpreader {
  private TickSpreader() {}

  /** Runs {@code action} on the first group at once, and on the others within half a tick. */
  public static <T> void runInGroups(
      EventLoop loop, List<T> items, int groupSize, Consumer<T> action) {
    for (int start = 0; start < items.size(); start += groupSize) {
      List<T> group = items.subList(start, Math.min(start + groupSize, items.size()));
      if (start == 0) {
        group.forEach(action);
      } else {
        long delayNanos = DataPlaneConfig.TICK_NANOS / 2 * start / items.size();
        loop.schedule(delayNanos, () -> group.forEach(action));
      }
    }
  }
}
