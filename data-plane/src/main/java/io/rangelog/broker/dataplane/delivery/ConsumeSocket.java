package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.Connection;
import org.jspecify.annotations.Nullable;

/** The socket that some consumers share. Their lagging subscriptions take turns at it. */
final class ConsumeSocket {
  /** With one further frame, this bounds the backlog that a live consumer's frame queues behind. */
  private static final long MAX_QUEUED_BYTES = 128 << 10;

  /** A socket is written only after a flush, which queues a frame for each session. */
  private static final long TAIL_BYTES_PER_SESSION = 256 << 10;

  private final CatchUpScheduler scheduler;
  private final TaskMeter meter;
  private final DeliveryCounters counters;
  private final boolean isRelayed;
  private final ChunkPriorityQueue<Subscription> subscriptions = new ChunkPriorityQueue<>();

  /** Its queued bytes include those of all other sessions. */
  private @Nullable Connection lastSession;

  private @Nullable ChunkPriority lastTurn;
  private long lastTaskNumber;
  private int sessionCount;
  private long batchedBytes;

  /** While the socket is being served or is full, it needs no turn from the scheduler. */
  private boolean isBusy;

  ConsumeSocket(
      CatchUpScheduler scheduler, TaskMeter meter, DeliveryCounters counters, boolean isRelayed) {
    this.isRelayed = isRelayed;
    this.scheduler = scheduler;
    this.meter = meter;
    this.counters = counters;
  }

  /** Returns the task number that the session passes with its next delivery. */
  long countDelivery(int sizeBytes, long sessionTaskNumber) {
    lastTaskNumber = meter.countFrame(sizeBytes, lastTaskNumber, sessionTaskNumber);
    if (isRelayed && sessionTaskNumber != lastTaskNumber) {
      meter.countRelayedSession();
    }
    return lastTaskNumber;
  }

  void sendFrame(Connection session, DeliveryFrame frame) {
    lastSession = session;
    session.sendShared(frame.type(), frame.header(), frame.body());
    counters.deliveredBytes.add(frame.getSizeBytes());
    counters.uncompressedBytes.add(frame.uncompressedBytes());
  }

  /** Counts bytes that wait in a {@link SessionBatch}. */
  void addBatchedBytes(int sizeBytes) {
    batchedBytes += sizeBytes;
  }

  void addSubscription(Subscription subscription, boolean isUrgent) {
    subscriptions.removeTurn(subscription.lastTurn);
    ChunkPriority turn = scheduler.createTurn(subscription, isUrgent);
    subscription.lastTurn = turn;
    subscriptions.addTurn(turn, subscription);
    if (!isBusy) {
      requestTurn();
    }
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.removeTurn(subscription.lastTurn);
  }

  void serveSubscriptions() {
    isBusy = true;
    while (!subscriptions.isEmpty() && !isFull()) {
      Subscription subscription = subscriptions.removeNext().getValue();
      subscription.stream.serveTurn(subscription);
      if (!scheduler.hasTimeLeft()) {
        break;
      }
    }
    if (lastSession != null && isFull() && !subscriptions.isEmpty()) {
      lastSession.notifyWhenDrained(MAX_QUEUED_BYTES, this::requestTurn);
    } else {
      requestTurn();
    }
  }

  void addSessions(int count) {
    sessionCount += count;
  }

  boolean hasTailWindow() {
    return getQueuedBytes() < sessionCount * TAIL_BYTES_PER_SESSION;
  }

  boolean isFull() {
    return getQueuedBytes() > MAX_QUEUED_BYTES;
  }

  private long getQueuedBytes() {
    return batchedBytes + (lastSession == null ? 0 : lastSession.getQueuedBytes());
  }

  private void requestTurn() {
    isBusy = false;
    if (!subscriptions.isEmpty()) {
      ChunkPriority turn = subscriptions.getFirstTurn();
      scheduler.addSocket(this, turn, lastTurn);
      lastTurn = turn;
    }
  }
}
