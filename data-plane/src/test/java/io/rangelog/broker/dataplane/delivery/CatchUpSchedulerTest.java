package io.rangelog.broker.dataplane.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LoopUsage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpSchedulerTest {
  private final ManualLoop loop = new ManualLoop();
  private final TaskMeter meter = new TaskMeter(loop);
  private final CatchUpScheduler scheduler = new CatchUpScheduler(loop, meter, () -> {});

  @ParameterizedTest
  @CsvSource({"0, 1", "7, 7", "100, 15"})
  void taskBudgetIsItsWaitTimeWithinBounds(long waitMillis, long expectedBudgetMillis) {
    startTaskAfter(waitMillis);

    loop.nowNanos += MILLISECONDS.toNanos(expectedBudgetMillis) - 1;
    assertThat(scheduler.hasTimeLeft()).isTrue();
    loop.nowNanos++;
    assertThat(scheduler.hasTimeLeft()).isFalse();
  }

  @Test
  void waitTimeDoesNotRaiseTheBudgetForWrites() {
    startTaskAfter(100);

    meter.countFrame(2 << 20, 0, 0);
    assertThat(scheduler.hasTimeLeft()).isTrue();
    meter.countFrame(1 << 20, 0, 0);
    assertThat(scheduler.hasTimeLeft()).isFalse();
  }

  private void startTaskAfter(long waitMillis) {
    scheduler.addSocket(
        new ConsumeSocket(scheduler, meter, new DeliveryCounters(), /* isRelayed= */ false),
        new ChunkPriority(/* isUrgent= */ false, 0, 0),
        /* previousTurn= */ null);
    loop.nowNanos += MILLISECONDS.toNanos(waitMillis);
    loop.tasks.remove().run();
  }

  /** Unlike that of a simulated loop, its clock can advance within a task. */
  private static final class ManualLoop implements EventLoop {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    long nowNanos;

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getWallClockNanos() {
      return nowNanos;
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator getSecureRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public LoopUsage getUsage() {
      throw new UnsupportedOperationException();
    }
  }
}
