package io.rangelog.runtime.netty;

import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.ScheduledFuture;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.LoopUsage;
import io.rangelog.runtime.SharedBuffer;
import io.rangelog.runtime.StarvationEstimator;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A thread whose pass is: read sockets, run due timers, run tasks, write sockets. */
class NettyLoop implements EventLoop {
  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  /** Bounds how long tasks that queue further tasks can delay the next I/O pass. */
  private static final long FOLLOW_UP_TASK_BUDGET_NANOS = 200_000;

  /** Copying a smaller buffer to each connection costs less than sharing it. */
  private static final int MIN_DIRECT_BUFFER_BYTES = 1 << 10;

  /** Likewise for a buffer that only two or three connections send, such as a block. */
  private static final int MIN_WRAPPED_ARRAY_BYTES = 16 << 10;

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  static final long STOP_TIMEOUT_SECONDS = 10;

  private final PassExecutor executor;
  private final Consumer<Throwable> fatalErrorHandler;
  private final RandomGenerator random = new SplittableRandom(SECURE_RANDOM.nextLong());
  private final ArrayDeque<NettyConnection> unflushedConnections = new ArrayDeque<>();
  private final long createdNanos = System.nanoTime();
  private final AtomicLong busyNanos = new AtomicLong();
  private final AtomicLong timerCount = new AtomicLong();
  private final AtomicLong timerDelayNanos = new AtomicLong();
  private final StarvationEstimator starvation = new StarvationEstimator(createdNanos);
  private long passStartNanos;
  private boolean inPass;
  private volatile boolean stopping;

  NettyLoop(String threadName, Transport transport, Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    ThreadFactory threadFactory =
        body -> {
          Thread thread = new FastThreadLocalThread(body, threadName);
          thread.setDaemon(true);
          return thread;
        };
    this.executor = new PassExecutor(threadFactory, transport);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockNanos() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return SECURE_RANDOM;
  }

  @Override
  public void execute(Runnable task) {
    if (stopping) {
      return;
    }
    try {
      executor.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      if (!stopping) {
        throw e;
      }
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    if (stopping) {
      return () -> {};
    }
    long dueNanos = System.nanoTime() + Math.max(0, delayNanos);
    Runnable timedTask =
        () -> {
          long lateNanos = System.nanoTime() - dueNanos;
          timerCount.incrementAndGet();
          timerDelayNanos.addAndGet(lateNanos);
          starvation.addTimerDelay(lateNanos, dueNanos + lateNanos);
          recordLatency(LatencyStage.LOOP_DELAY, lateNanos, 1);
          runGuarded(task);
        };
    ScheduledFuture<?> future = executor.schedule(timedTask, delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void recordLatency(LatencyStage stage, long latencyNanos, int sampleCount) {
    LoopMetrics.PROCESS.recordLatency(stage, latencyNanos, sampleCount);
  }

  @Override
  public LoopUsage getUsage() {
    return new LoopUsage(
        System.nanoTime() - createdNanos,
        busyNanos.get(),
        timerCount.get(),
        timerDelayNanos.get(),
        starvation.getExtensionNanos());
  }

  @Override
  public int getCoreCount() {
    return CORE_COUNT;
  }

  /** Netty does not say when its wait ends, so the first input or task starts the pass. */
  void startPass() {
    if (!inPass) {
      inPass = true;
      passStartNanos = System.nanoTime();
    }
  }

  /** Netty would only log an exception, and continue with a broken invariant. */
  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable error) {
      reportFatalError(error);
    }
  }

  void reportFatalError(Throwable error) {
    fatalErrorHandler.accept(error);
  }

  /** Calls {@link NettyConnection#flush} at the end of the current pass. */
  void requestFlush(NettyConnection connection) {
    unflushedConnections.add(connection);
  }

  @Override
  public SharedBuffer allocateBuffer(int sizeBytes) {
    return sizeBytes < MIN_DIRECT_BUFFER_BYTES
        ? EventLoop.super.allocateBuffer(sizeBytes)
        : DirectSharedBuffer.allocate(sizeBytes);
  }

  @Override
  public SharedBuffer wrapArray(byte[] array, int offset, int length) {
    return length < MIN_WRAPPED_ARRAY_BYTES
        ? EventLoop.super.wrapArray(array, offset, length)
        : new WrappedArrayBuffer(array, offset, length);
  }

  IoEventLoop getExecutor() {
    return executor;
  }

  boolean isStopping() {
    return stopping;
  }

  void requestStop() {
    stopping = true;
    var unused = executor.shutdownGracefully(0, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  void waitUntilStopped() {
    if (!executor.inEventLoop()) {
      executor.terminationFuture().awaitUninterruptibly(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Replaces Netty's task phase, in which a task that requeues itself delays I/O for a second. */
  private final class PassExecutor extends SingleThreadIoEventLoop {
    PassExecutor(ThreadFactory threadFactory, Transport transport) {
      super(null, threadFactory, transport.createIoHandlerFactory());
    }

    @Override
    protected boolean runAllTasks(long ignoredTimeoutNanos) {
      startPass();
      long nowNanos = ticker().nanoTime();
      Runnable task;
      while ((task = pollScheduledTask(nowNanos)) != null) {
        runGuarded(task);
      }
      // Tasks that are already queued always run, so that I/O cannot add them faster than they end.
      int queuedTaskCount = pendingTasks();
      for (int i = 0; i < queuedTaskCount && (task = pollTask()) != null; i++) {
        runGuarded(task);
      }
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < FOLLOW_UP_TASK_BUDGET_NANOS
          && (task = pollTask()) != null) {
        runGuarded(task);
      }
      NettyConnection connection;
      while ((connection = unflushedConnections.poll()) != null) {
        runGuarded(connection::flush);
        LoopMetrics.PROCESS.countSocketWrite();
      }
      inPass = false;
      busyNanos.addAndGet(System.nanoTime() - passStartNanos);
      return true;
    }
  }
}
