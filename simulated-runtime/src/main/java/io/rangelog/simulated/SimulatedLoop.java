package io.rangelog.simulated;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LoopUsage;
import io.rangelog.runtime.SharedBuffer;
import io.rangelog.runtime.StarvationEstimator;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/**
 * An event loop of a {@link SimulatedProcess}. A pass runs the tasks queued before its start. A
 * task takes effect at once, and the CPU time that it is charged delays the following ones.
 */
public final class SimulatedLoop implements EventLoop {
  /** Shorter tasks are charged together, which saves scheduler events. */
  private static final long MIN_CHARGE_NANOS = 200_000;

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final String name;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable pass = this::startPass;
  private final Runnable passContinuation = this::continuePass;
  private final long createdNanos;
  private boolean hung;
  private boolean passRequested;
  private long passCount;
  private int remainingTaskCount;
  private long pendingWorkNanos;
  private long busyNanos;
  private long timerCount;
  private long timerDelayNanos;
  private final StarvationEstimator starvation = new StarvationEstimator(0);

  SimulatedLoop(SimulatedProcess process, String name) {
    this.process = process;
    this.scheduler = process.getScheduler();
    this.name = name;
    this.createdNanos = scheduler.getNowNanos();
    this.random = scheduler.splitRandom();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public String getName() {
    return name;
  }

  /** Stops or resumes only this loop, as a task that does not end would. */
  public void setHung(boolean isHung) {
    hung = isHung;
    requestPass();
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
  public RandomGenerator getSecureRandom() {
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
    LoopTimer timer = new LoopTimer(task, scheduler.getNowNanos() + Math.max(0, delayNanos));
    Timer event = scheduler.schedule(delayNanos, () -> execute(timer));
    return () -> {
      timer.cancelled = true;
      event.cancel();
    };
  }

  @Override
  public LoopUsage getUsage() {
    return new LoopUsage(
        scheduler.getNowNanos() - createdNanos,
        busyNanos,
        timerCount,
        timerDelayNanos,
        starvation.getExtensionNanos());
  }

  @Override
  public int getCoreCount() {
    return process.getCpu().getModel().coreCount();
  }

  @Override
  public SharedBuffer allocateBuffer(int sizeBytes) {
    return process.allocateBuffer(sizeBytes);
  }

  /** Charges CPU time to the running task. */
  void addWork(long workNanos) {
    pendingWorkNanos += workNanos;
  }

  long getPassCount() {
    return passCount;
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
    if (!passRequested && !tasks.isEmpty() && isRunning()) {
      passRequested = true;
      long maxDelayNanos = process.getMaxPassDelayNanos();
      scheduler.schedule(maxDelayNanos == 0 ? 0 : 1 + random.nextLong(maxDelayNanos), pass);
    }
  }

  private boolean isRunning() {
    return !hung && process.isRunning();
  }

  private void startPass() {
    passCount++;
    remainingTaskCount = tasks.size();
    addWork(process.getCpu().getModel().passNanos());
    if (pendingWorkNanos > 0) {
      runTimeSlice();
    } else {
      continuePass();
    }
  }

  private void runTimeSlice() {
    long workNanos = Math.min(pendingWorkNanos, SimulatedCpu.TIME_SLICE_NANOS);
    long durationNanos = process.getCpu().reserveTimeSlice(scheduler.getNowNanos(), workNanos);
    pendingWorkNanos -= workNanos;
    busyNanos += durationNanos;
    scheduler.schedule(durationNanos, passContinuation);
  }

  private void continuePass() {
    scheduler.setCurrentLoop(this);
    try {
      while (remainingTaskCount > 0 && pendingWorkNanos < MIN_CHARGE_NANOS && isRunning()) {
        remainingTaskCount--;
        tasks.remove().run();
      }
    } finally {
      if (pendingWorkNanos > 0) {
        runTimeSlice();
      } else {
        passRequested = false;
        requestPass();
      }
    }
    scheduler.setCurrentLoop(null);
  }

  @Override
  public String toString() {
    return process.getHost() + "/" + name;
  }

  /** A timer can be cancelled between its expiry and the pass that runs it. */
  private final class LoopTimer implements Runnable {
    private final Runnable task;
    private final long dueNanos;
    private boolean cancelled;

    LoopTimer(Runnable task, long dueNanos) {
      this.task = task;
      this.dueNanos = dueNanos;
    }

    @Override
    public void run() {
      if (!cancelled) {
        timerCount++;
        timerDelayNanos += scheduler.getNowNanos() - dueNanos;
        starvation.addTimerDelay(scheduler.getNowNanos() - dueNanos, scheduler.getNowNanos());
        task.run();
      }
    }
  }
}
