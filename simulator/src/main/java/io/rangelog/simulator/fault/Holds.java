package io.rangelog.simulator.fault;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Undoes overlapping faults on one resource when the last of them ends. */
final class Holds {
  /** A supervisor starts a broker again this long after a failed start. */
  private static final long RESTART_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final Map<Object, Integer> holdCounts = new HashMap<>();

  Holds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code release} when this and all overlapping faults on {@code resource} have ended. */
  void holdResource(Object resource, long durationNanos, Runnable release) {
    holdCounts.merge(resource, 1, Integer::sum);
    scheduler.schedule(
        durationNanos,
        () -> {
          if (holdCounts.merge(resource, -1, Integer::sum) == 0) {
            release.run();
          }
        });
  }

  /** Starts {@code broker}, if it is down, when this and all overlapping outages have ended. */
  void holdBroker(BrokerHost broker, long durationNanos) {
    holdResource(
        broker,
        durationNanos,
        () -> {
          if (broker.getProcess() == null && !broker.isDestroyed()) {
            broker.start();
            if (broker.getProcess() == null) {
              holdBroker(broker, RESTART_DELAY_NANOS);
            }
          }
        });
  }
}
