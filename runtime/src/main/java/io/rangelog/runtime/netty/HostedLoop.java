package io.rangelog.runtime.netty;

import io.rangelog.runtime.LoopUsage;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A loop without sockets, whose passes run on the thread of a host loop while one thread suffices
 * for both, and otherwise on its own thread. Under a light load, tasks thus pass between the two
 * loops without a wake-up (journal/io-loops.md). At most one pass is queued or runs at any time.
 */
final class HostedLoop extends MeasuredLoop {
  private static final long SAMPLE_NANOS = 100_000_000;

  /** The sum of both loops' busy fractions above which they stop sharing a thread. */
  private static final double MAX_SHARED_BUSY_FRACTION = 0.75;

  /** On separate threads, the same load has a higher sum, which includes their wake-ups. */
  private static final double MIN_SEPARATE_BUSY_FRACTION = 0.85;

  private final NettyLoop ownLoop;
  private final NettyLoop hostLoop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Runnable pass = this::runPass;

  /** Raising it from 0 queues a pass, and orders that pass after the previous one. */
  private final AtomicInteger taskCount = new AtomicInteger();

  /** Changes only at the end of a pass, so a running pass is always on this loop's thread. */
  private volatile NettyLoop currentLoop;

  private volatile boolean mayShareThread = true;
  private LoopUsage sampledUsage;
  private LoopUsage sampledHostUsage;
  private long sampledNanos = System.nanoTime();

  HostedLoop(NettyLoop ownLoop, NettyLoop hostLoop) {
    this.ownLoop = ownLoop;
    this.hostLoop = hostLoop;
    this.currentLoop = hostLoop;
    this.sampledUsage = super.getUsage();
    this.sampledHostUsage = hostLoop.getUsage();
  }

  @Override
  public void execute(Runnable task) {
    if (!ownLoop.isStopping()) {
      tasks.add(task);
      if (taskCount.getAndIncrement() == 0) {
        currentLoop.execute(pass);
      }
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    HostedTimer timer = new HostedTimer(System.nanoTime() + Math.max(0, delayNanos), task);
    Timer wakeUp = currentLoop.scheduleUnmeasured(delayNanos, () -> execute(timer));
    return () -> {
      timer.isCancelled = true;
      wakeUp.cancel();
    };
  }

  @Override
  public void stopSharingThread() {
    mayShareThread = false;
  }

  private void runPass() {
    long startNanos = System.nanoTime();
    int finishedCount = taskCount.get();
    for (int index = 0; index < finishedCount; index++) {
      ownLoop.runGuarded(tasks.remove());
    }
    long followUpStartNanos = System.nanoTime();
    long nowNanos = followUpStartNanos;
    while (taskCount.get() > finishedCount
        && nowNanos - followUpStartNanos < FOLLOW_UP_TASK_BUDGET_NANOS) {
      ownLoop.runGuarded(tasks.remove());
      finishedCount++;
      nowNanos = System.nanoTime();
    }
    addBusyNanos(nowNanos - startNanos);
    currentLoop.addHostedNanos(nowNanos - startNanos);
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      sampledNanos = nowNanos;
      selectLoop();
    }
    if (taskCount.addAndGet(-finishedCount) > 0) {
      // Unlike a task, a timer runs only after the host has written and read its sockets.
      currentLoop.scheduleUnmeasured(0, pass);
    }
  }

  private void selectLoop() {
    LoopUsage usage = getUsage();
    LoopUsage hostUsage = hostLoop.getUsage();
    double busyFraction =
        usage.subtract(sampledUsage).getBusyFraction()
            + hostUsage.subtract(sampledHostUsage).getBusyFraction();
    sampledUsage = usage;
    sampledHostUsage = hostUsage;
    double limit =
        currentLoop.equals(hostLoop) ? MAX_SHARED_BUSY_FRACTION : MIN_SEPARATE_BUSY_FRACTION;
    currentLoop = busyFraction > limit || !mayShareThread ? ownLoop : hostLoop;
  }

  /** Can still be cancelled while it waits in the task queue. */
  private final class HostedTimer implements Runnable {
    private final long dueNanos;
    private final Runnable task;
    private volatile boolean isCancelled;

    HostedTimer(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    @Override
    public void run() {
      if (!isCancelled) {
        recordTimerStart(dueNanos);
        task.run();
      }
    }
  }
}
