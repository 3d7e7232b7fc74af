package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.EventLoop;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Serves the sockets that have lagging subscriptions. It runs one short task per pass of the loop,
 * so flushes, requests and heartbeats never wait for a backlog.
 *
 * <p>The order is that of fair queueing, in which each subscription advances by one chunk per
 * round. A consumer's bytes thus follow its share of the records. A socket is served until it is
 * full, so a narrow slice takes several rounds in one write, and then waits for the others.
 */
final class CatchUpScheduler {
  private static final long MIN_TASK_NANOS = 1_000_000;
  private static final long MAX_TASK_NANOS = 15_000_000;
  private static final int MIN_SUSTAINED_TASK_COUNT = 10;

  /** Bounds the rounds that a subscription takes in advance, or makes up after it was blocked. */
  private static final int MAX_ROUND_DISTANCE = 64;

  /** The rounds per chunk of a subscription that an earlier one of its consumer should reach. */
  private static final int LATER_SIBLING_ROUND_COUNT = 32;

  private final EventLoop loop;
  private final TaskMeter meter;
  private final ChunkPriorityQueue<ConsumeSocket> sockets = new ChunkPriorityQueue<>();
  private final Runnable onTaskEnd;
  private boolean isScheduled;
  private long scheduleNanos;

  /**
   * A task may run for as long as it has waited. On a loop whose passes are slow, a fixed budget
   * would leave the backlog a few percent of the time (journal/group-rebalancing.md).
   */
  private long taskBudgetNanos = MIN_TASK_NANOS;

  private long urgentRoundNumber;
  private long otherRoundNumber;
  private long turnCount;

  /** The tasks that have ended with a backlog since the last one that did not. */
  private long busyTaskCount;

  CatchUpScheduler(EventLoop loop, TaskMeter meter, Runnable onTaskEnd) {
    this.onTaskEnd = onTaskEnd;
    this.loop = loop;
    this.meter = meter;
  }

  ChunkPriority createTurn(Subscription subscription, boolean isUrgent) {
    ChunkPriority previousTurn = subscription.lastTurn;
    long roundNumber = isUrgent ? urgentRoundNumber : otherRoundNumber;
    if (previousTurn != null && previousTurn.isUrgent() == isUrgent) {
      roundNumber =
          Math.clamp(
              previousTurn.roundNumber(),
              roundNumber - MAX_ROUND_DISTANCE,
              roundNumber + MAX_ROUND_DISTANCE);
    }
    int roundCount = subscription.hasEarlierSibling && !isUrgent ? LATER_SIBLING_ROUND_COUNT : 1;
    return new ChunkPriority(isUrgent, roundNumber + roundCount, turnCount++);
  }

  /** Replaces {@code previousTurn} if the socket still waits for that. */
  void addSocket(ConsumeSocket socket, ChunkPriority turn, @Nullable ChunkPriority previousTurn) {
    sockets.removeTurn(previousTurn);
    sockets.addTurn(turn, socket);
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

  /** The writes get no larger budget, because slow ones would lengthen the next task in turn. */
  boolean hasTimeLeft() {
    return meter.estimateWriteNanos() < MIN_TASK_NANOS
        && meter.estimateDurationNanos() < taskBudgetNanos;
  }

  private void scheduleTask() {
    if (!isScheduled && hasBacklog()) {
      isScheduled = true;
      scheduleNanos = loop.getMonotonicNanos();
      // Unlike a queued task, a timer runs only after the sockets of this pass are written.
      loop.schedule(0, this::serveSockets);
    }
  }

  private void serveSockets() {
    meter.startTask();
    taskBudgetNanos =
        Math.clamp(loop.getMonotonicNanos() - scheduleNanos, MIN_TASK_NANOS, MAX_TASK_NANOS);
    while (hasBacklog() && hasTimeLeft()) {
      Map.Entry<ChunkPriority, ConsumeSocket> next = sockets.removeNext();
      if (next.getKey().isUrgent()) {
        urgentRoundNumber = Math.max(urgentRoundNumber, next.getKey().roundNumber());
      } else {
        otherRoundNumber = Math.max(otherRoundNumber, next.getKey().roundNumber());
      }
      next.getValue().serveSubscriptions();
    }
    isScheduled = false;
    busyTaskCount = hasBacklog() ? busyTaskCount + 1 : 0;
    scheduleTask();
    onTaskEnd.run();
  }
}
