package io.rangelog.broker.replica;

import io.rangelog.runtime.Connection;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the memory of a broker's transfer responses. A request waits while too many reads run, or
 * too many responses are unsent. Connections take turns, so one that does not read delays no other.
 */
public final class TransferScheduler {
  private static final int MAX_RUNNING_COUNT = 16;
  private static final int MAX_RUNNING_COUNT_PER_CONNECTION = 4;
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final long MAX_QUEUED_BYTES_PER_CONNECTION = 1 << 20;

  /** No event tells that a socket has taken its queue. */
  private static final long DRAIN_CHECK_INTERVAL_NANOS = 1_000_000;

  private static final class Peer {
    final ArrayDeque<Consumer<Runnable>> waitingTasks = new ArrayDeque<>();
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

  /** {@code task} sends one response on {@code connection}, and then runs its argument. */
  void submitTask(Connection connection, Consumer<Runnable> task) {
    peersByConnection.computeIfAbsent(connection, _ -> new Peer()).waitingTasks.add(task);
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
    while (hasStartedTask && runningCount < MAX_RUNNING_COUNT) {
      hasStartedTask = startNextTask();
    }
    isStartingTasks = false;
    if (runningCount < MAX_RUNNING_COUNT
        && !isDrainCheckScheduled
        && peersByConnection.values().stream().anyMatch(peer -> !peer.waitingTasks.isEmpty())) {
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
      boolean isIdle = peer.runningCount == 0 && queuedBytes == 0;
      boolean hasCapacity =
          peer.runningCount < MAX_RUNNING_COUNT_PER_CONNECTION
              && queuedBytes < MAX_QUEUED_BYTES_PER_CONNECTION
              && totalQueuedBytes < MAX_QUEUED_BYTES;
      if (!peer.waitingTasks.isEmpty() && (isIdle || hasCapacity)) {
        peersByConnection.putLast(connection, peer);
        startTask(peer);
        return true;
      } else if (isIdle) {
        peersByConnection.remove(connection);
      }
    }
    return false;
  }

  private void startTask(Peer peer) {
    peer.runningCount++;
    runningCount++;
    peer.waitingTasks
        .remove()
        .accept(
            () -> {
              peer.runningCount--;
              runningCount--;
              startTasks();
            });
  }
}
