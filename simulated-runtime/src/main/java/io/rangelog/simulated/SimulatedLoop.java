package io.rangelog.simulated;

import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** An event loop of a {@link SimulatedProcess}. A pass runs the tasks queued before its start. */
public final class SimulatedLoop implements EventLoop {
  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final String name;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable pass = this::runPass;
  private boolean passRequested;

  SimulatedLoop(SimulatedProcess process, String name) {
    this.process = process;
    this.scheduler = process.getScheduler();
    this.name = name;
    this.random = scheduler.splitRandom();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public long getMonotonicNanos() {
    return scheduler.getNowNanos();
  }

  @Override
  public long getWallClockNanos() {
    return process.getWallClockNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (process.isAlive()) {
      tasks.add(task);
      requestPass();
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    checkAccess();
    LoopTimer timer = new LoopTimer(task);
    Timer event = scheduler.schedule(delayNanos, () -> execute(timer));
    return () -> {
      timer.cancelled = true;
      event.cancel();
    };
  }

  /** Detects what would be a data race in production. Code outside all loops is exempt. */
  @SuppressWarnings("ReferenceEquality") // A loop is identified by its instance.
  void checkAccess() {
    SimulatedLoop currentLoop = scheduler.getCurrentLoop();
    if (currentLoop != null && currentLoop != this) {
      throw new IllegalStateException("loop " + currentLoop + " accessed state of loop " + this);
    }
  }

  void requestPass() {
    if (!passRequested && !tasks.isEmpty() && process.isRunning()) {
      passRequested = true;
      long maxDelayNanos = process.getMaxPassDelayNanos();
      scheduler.schedule(maxDelayNanos == 0 ? 0 : 1 + random.nextLong(maxDelayNanos), pass);
    }
  }

  private void runPass() {
    scheduler.setCurrentLoop(this);
    try {
      for (int count = tasks.size(); count > 0 && process.isRunning(); count--) {
        tasks.remove().run();
      }
    } finally {
      passRequested = false;
      requestPass();
    }
    scheduler.setCurrentLoop(null);
  }

  @Override
  public String toString() {
    return process.getHost() + "/" + name;
  }

  /** A timer can be cancelled between its expiry and the pass that runs it. */
  private static final class LoopTimer implements Runnable {
    private final Runnable task;
    private boolean cancelled;

    LoopTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }
  }
}
