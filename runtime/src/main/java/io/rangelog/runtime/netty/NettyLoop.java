package io.rangelog.runtime.netty;

import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread whose pass is: read sockets, run due timers, run tasks, write sockets. */
class NettyLoop extends MeasuredLoop {
  static final long STOP_TIMEOUT_SECONDS = 10;

  private final PassExecutor executor;
  private final Consumer<Throwable> fatalErrorHandler;
  private final ArrayDeque<NettyConnection> unflushedConnections = new ArrayDeque<>();
  private long passStartNanos;

  /** The part of the current pass that belongs to a {@link HostedLoop}. */
  private long hostedNanos;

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
    long dueNanos = System.nanoTime() + Math.max(0, delayNanos);
    return scheduleUnmeasured(
        delayNanos,
        () -> {
          recordTimerStart(dueNanos);
          task.run();
        });
  }

  /** Like {@link #schedule}, for a timer that does not count in this loop's usage. */
  Timer scheduleUnmeasured(long delayNanos, Runnable task) {
    try {
      if (!stopping) {
        ScheduledFuture<?> future =
            executor.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
      }
    } catch (RejectedExecutionException e) {
      if (!stopping) {
        throw e;
      }
    }
    return () -> {};
  }

  /** Netty does not say when its wait ends, so the first input or task starts the pass. */
  void startPass() {
    if (!inPass) {
      inPass = true;
      passStartNanos = System.nanoTime();
    }
  }

  /** Counts a part of the current pass neither as this loop's usage nor as its follow-up tasks. */
  void addHostedNanos(long durationNanos) {
    hostedNanos += durationNanos;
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
      long startNanos = System.nanoTime() - hostedNanos;
      while (System.nanoTime() - hostedNanos - startNanos < FOLLOW_UP_TASK_BUDGET_NANOS
          && (task = pollTask()) != null) {
        runGuarded(task);
      }
      NettyConnection connection;
      while ((connection = unflushedConnections.poll()) != null) {
        runGuarded(connection::flush);
        LoopMetrics.PROCESS.countSocketWrite();
      }
      inPass = false;
      addBusyNanos(System.nanoTime() - passStartNanos - hostedNanos);
      hostedNanos = 0;
      return true;
    }
  }
}
