package io.rangelog.simulator.workload;

import java.util.ArrayList;
import java.util.List;

/** An application that sends records until it is stopped. */
abstract class Writer implements Application {
  private final List<WorkloadSender> senders = new ArrayList<>();
  private boolean stopped;

  /** Starts to send on a new process. */
  abstract void startSending(ClientSession session);

  @Override
  public final void start(ClientSession session) {
    senders.clear();
    if (!stopped) {
      startSending(session);
    }
  }

  final void stop() {
    stopped = true;
  }

  final boolean isStopped() {
    return stopped;
  }

  final WorkloadSender registerSender(WorkloadSender sender) {
    senders.add(sender);
    return sender;
  }

  /** Returns whether the current process waits for the outcome of a send. */
  final boolean hasPendingSends() {
    return senders.stream().anyMatch(sender -> sender.getPendingCount() > 0);
  }
}
