package io.rangelog.broker.coordinator;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LoopUsage;
import java.util.random.RandomGenerator;

/** The control loop for the length of one term: no task runs after {@link #stop}. */
public final class TermLoop implements EventLoop {
  private final EventLoop loop;
  private boolean stopped;

  public TermLoop(EventLoop loop) {
    this.loop = loop;
  }

  public void stop() {
    stopped = true;
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  @Override
  public long getWallClockNanos() {
    return loop.getWallClockNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return loop.getSecureRandom();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runUnlessStopped(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> runUnlessStopped(task));
  }

  @Override
  public LoopUsage getUsage() {
    return loop.getUsage();
  }

  private void runUnlessStopped(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}
