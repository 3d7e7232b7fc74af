package io.rangelog.runtime;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats maintenance on an executor. The executor's own repetition would end at the first
 * exception, and keep that in a future which nobody reads.
 */
public final class RepeatingTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepeatingTask.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private RepeatingTask() {}

  /** Runs {@code task} until {@code executor} stops. Each run returns the delay before the next. */
  public static void startTask(
      ScheduledExecutorService executor, String name, Supplier<Duration> task) {
    scheduleRun(executor, name, task, Duration.ZERO);
  }

  private static void scheduleRun(
      ScheduledExecutorService executor, String name, Supplier<Duration> task, Duration delay) {
    Runnable run = () -> scheduleRun(executor, name, task, runTask(name, task));
    var unused = executor.schedule(run, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private static Duration runTask(String name, Supplier<Duration> task) {
    try {
      return task.get();
    } catch (RuntimeException | Error e) {
      LOGGER.error("The {} has failed, and runs again in {} s", name, RETRY_DELAY.toSeconds(), e);
      return RETRY_DELAY;
    }
  }
}
