package io.rangelog.bench.consume;

import io.rangelog.bench.check.Violations;
import io.rangelog.bench.measure.RunClock;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;

/** What all workers of a run share. Thread-safe. */
final class WorkerContext {
  final RunClock clock;
  final Violations violations;
  final LongAccumulator cursorMaxBytes = new LongAccumulator(Math::max, 0);

  /** Counts the workers that have not joined yet or are restarting. */
  final AtomicInteger absentWorkerCount = new AtomicInteger();

  /** Lifts every lag, rate limit and restart. */
  volatile boolean isDraining;

  private final ExecutorService blockingTasks = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean isStopped;

  /** Work that may sleep or call the driver. */
  interface BlockingTask {
    void run() throws InterruptedException;
  }

  WorkerContext(RunClock clock, Violations violations) {
    this.clock = clock;
    this.violations = violations;
  }

  /** Runs {@code task} on its own virtual thread, and reports its failure as a violation. */
  synchronized void runBlocking(String operation, BlockingTask task) {
    if (isStopped) {
      return;
    }
    blockingTasks.execute(
        () -> {
          try {
            task.run();
          } catch (InterruptedException | RuntimeException e) {
            if (!isStopped) {
              violations.addFailure(operation, e);
            }
          }
        });
  }

  boolean isStopped() {
    return isStopped;
  }

  synchronized void stop() {
    isStopped = true;
    blockingTasks.shutdownNow();
  }
}
