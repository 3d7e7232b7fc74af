package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.EventLoop;

/**
 * Serves the sockets that have lagging subscriptions in round-robin order. It runs one short task
 * per pass of the loop, so flushes, requests and heartbeats never wait for a backlog.
 */
final class CatchUpScheduler {
  private static final long MAX_TASK_NANOS = 1_000_000;
  private static final int MIN_SUSTAINED_TASK_COUNT = 10;

  private final EventLoop loop;
  private final TaskMeter meter;
  private final TwoLevelQueue<ConsumeSocket> sockets = new TwoLevelQueue<>();
  private final Runnable onTaskEnd;
  private boolean isScheduled;

  /** The tasks that have ended with a backlog since the last one that did not. */
  private long busyTaskCount;

  CatchUpScheduler(EventLoop loop, TaskMeter meter, Runnable onTaskEnd) {
    this.onTaskEnd = onTaskEnd;
    this.loop = loop;
    this.meter = meter;
  }

  void addSocket(ConsumeSocket socket, boolean isUrgent) {
    sockets.addItem(socket, isUrgent);
    scheduleTask();
  }

  /** Returns whether a lagging subscription waits for nothing but this loop. */
  boolean hasBacklog() {
    return !sockets.isEmpty();
  }

  /** Returns whether the backlog exceeds what a few live consumers miss in one flush. */
  boolean hasSustainedBacklog() {
    return busyTaskCount >= MIN_SUSTAINED_TASK_COUNT;
  }

  boolean hasTimeLeft() {
    return meter.estimateDurationNanos() < MAX_TASK_NANOS;
  }

  private void scheduleTask() {
    if (!isScheduled && hasBacklog()) {
      isScheduled = true;
      // Unlike a queued task, a timer runs only after the sockets of this pass are written.
      loop.schedule(0, this::serveSockets);
    }
  }

  private void serveSockets() {
    meter.startTask();
    while (hasBacklog() && hasTimeLeft()) {
      sockets.removeNext().serveSubscriptions();
    }
    isScheduled = false;
    busyTaskCount = hasBacklog() ? busyTaskCount + 1 : 0;
    scheduleTask();
    onTaskEnd.run();
  }
}
