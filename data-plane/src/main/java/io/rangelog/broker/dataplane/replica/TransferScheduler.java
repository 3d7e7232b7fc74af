package io.rangelog.broker.dataplane.replica;

import io.rangelog.runtime.Connection;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the memory of a broker's transfer responses. A request waits while too many reads run, or
 * too many responses are unsent. Connections take turns, so one that does not read delays no other.
 * A request that needs no disk never waits for reads, which may hang.
 */
public final class TransferScheduler {
  private static final int MAX_RUNNING_COUNT = 16;
  private static final int MAX_RUNNING_COUNT_PER_CONNECTION = 4;
  private static final long MAX_QUEUED_BYTES = MemoryBudgets.TRANSFER_QUEUE_BYTES;
  private static final long MAX_QUEUED_BYTES_PER_CONNECTION = 1 << 20;

  /** No event tells that a socket has taken its queue. */
  private static final long DRAIN_CHECK_INTERVAL_NANOS = 1_000_000;

  private static final class Peer {
    final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();
    final ArrayDeque<Consumer<Runnable>> waitingReads = new ArrayDeque<>();
    int runningCount;
  }

  private final EventLoop loop;

  /** The connections with tasks or unsent responses, in the order of their next turns. */
  private final SequencedMap<Connection, Peer> peersByConnection = new LinkedHashMap<>();

  private int runningCount;
  private boolean isStartingTasks;
  private boolean isDrainCheckScheduled;

  public TransferScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code task} sends at most one response on {@code connection}, before it returns. */
  void submitTask(Connection connection, Runnable task) {
    peersByConnection.computeIfAbsent(connection, _ -> new Peer()).waitingTasks.add(task);
    startTasks();
  }

  /** {@code read} sends one response on {@code connection}, and then runs its argument. */
  void submitRead(Connection connection, Consumer<Runnable> read) {
    peersByConnection.computeIfAbsent(connection, _ -> new Peer()).waitingReads.add(read);
    startTasks();
  }

  void removeConnection(Connection connection) {
    peersByConnection.remove(connection);
  }

  private void startTasks() {
    // A task may finish inline.
    if (isStartingTasks) {
      return;
    }
    isStartingTasks = true;
    boolean hasStartedTask = true;
    while (hasStartedTask) {
      hasStartedTask = startNextTask();
    }
    isStartingTasks = false;
    if (!isDrainCheckScheduled
        && peersByConnection.values().stream()
            .anyMatch(peer -> !peer.waitingTasks.isEmpty() || hasStartableRead(peer))) {
      isDrainCheckScheduled = true;
      loop.schedule(
          DRAIN_CHECK_INTERVAL_NANOS,
          () -> {
            isDrainCheckScheduled = false;
            startTasks();
          });
    }
  }

  private boolean startNextTask() {
    long totalQueuedBytes =
        peersByConnection.keySet().stream().mapToLong(Connection::getQueuedBytes).sum();
    for (Connection connection : List.copyOf(peersByConnection.keySet())) {
      Peer peer = peersByConnection.computeIfAbsent(connection, _ -> new Peer());
      long queuedBytes = connection.getQueuedBytes();
      boolean hasCapacity =
          queuedBytes < connection.computeQueueLimit(MAX_QUEUED_BYTES_PER_CONNECTION)
              && totalQueuedBytes < MAX_QUEUED_BYTES;
      boolean isIdle = peer.runningCount == 0 && queuedBytes == 0;
      // Reads come first, or a steady flow of tasks could take all of a connection's capacity.
      if (hasStartableRead(peer) && (isIdle || hasCapacity)) {
        peersByConnection.putLast(connection, peer);
        startRead(peer);
        return true;
      } else if (!peer.waitingTasks.isEmpty() && (queuedBytes == 0 || hasCapacity)) {
        peersByConnection.putLast(connection, peer);
        peer.waitingTasks.remove().run();
        return true;
      } else if (isIdle && peer.waitingReads.isEmpty()) {
        peersByConnection.remove(connection);
      }
    }
    return false;
  }

  private boolean hasStartableRead(Peer peer) {
    return !peer.waitingReads.isEmpty()
        && peer.runningCount < MAX_RUNNING_COUNT_PER_CONNECTION
        && runningCount < MAX_RUNNING_COUNT;
  }

  private void startRead(Peer peer) {
    peer.runningCount++;
    runningCount++;
    peer.waitingReads
        .remove()
        .accept(
            () -> {
              peer.runningCount--;
              runningCount--;
              startTasks();
            });
  }
}
