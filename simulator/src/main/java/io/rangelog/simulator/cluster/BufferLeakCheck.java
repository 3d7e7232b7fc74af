package io.rangelog.simulator.cluster;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;

/** Requires that brokers hold no shared buffer but those in their chunk caches. */
public final class BufferLeakCheck {
  /** A read in flight holds buffers too, so a broker is checked until it has none. */
  private static final int MAX_ATTEMPT_COUNT = 100;

  private static final long ATTEMPT_INTERVAL_NANOS = 100_000_000;

  private BufferLeakCheck() {}

  /** Empties the chunk caches. */
  public static void checkBrokers(SimulatedCluster cluster, Scheduler scheduler) {
    for (BrokerHost host : cluster.getBrokers()) {
      for (int attemptCount = 0; countUncachedBuffers(host) > 0; attemptCount++) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new AssertionError(
              "broker %d has leaked %d shared buffers"
                  .formatted(host.getBrokerId(), countUncachedBuffers(host)));
        }
        scheduler.runFor(ATTEMPT_INTERVAL_NANOS);
      }
    }
  }

  private static int countUncachedBuffers(BrokerHost host) {
    RunningBroker running = host.getRunningBroker();
    SimulatedProcess process = host.getProcess();
    if (running == null || process == null) {
      return 0;
    }
    running.broker().getDelivery().clearCache();
    return process.getAllocatedBufferCount();
  }
}
