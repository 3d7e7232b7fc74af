package io.rangelog.runtime;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/**
 * One thread that owns some state. Only {@link #execute}, {@link #getMonotonicNanos}, {@link
 * #allocateBuffer}, {@link #wrapArray} and {@link #getUsage} may be called from another thread. An
 * exception that escapes a task is an invariant violation, and goes to the runtime's fatal error
 * handler.
 */
public interface EventLoop {
  /** Returns a time that never decreases. It keeps advancing while the process is paused. */
  long getMonotonicNanos();

  /** Returns Unix time. It may step in either direction. */
  long getWallClockNanos();

  RandomGenerator getRandom();

  /** Returns a generator for secrets. The values of {@link #getRandom} are predictable. */
  RandomGenerator getSecureRandom();

  /**
   * Queues {@code task}, in call order. It never runs inline. Called on the loop itself, it runs
   * after the input that is already being processed, which makes it the way to batch per pass.
   */
  void execute(Runnable task);

  Timer schedule(long delayNanos, Runnable task);

  /** Runs {@code task} forever, with {@code intervalNanos} before each run. */
  default void scheduleRepeating(long intervalNanos, Runnable task) {
    schedule(
        intervalNanos,
        () -> {
          task.run();
          scheduleRepeating(intervalNanos, task);
        });
  }

  /** Returns the usage since the loop was created. */
  LoopUsage getUsage();

  /**
   * Returns the time to add to a timeout that detects the failure of a peer. It is 0 unless this
   * loop's timers are repeatedly late, in which case the peer is probably short of CPU time too.
   */
  default long getTimeoutExtensionNanos() {
    return getUsage().timeoutExtensionNanos();
  }

  /** Returns the count of cores that all threads of the process share. */
  default int getCoreCount() {
    return 1;
  }

  /** Keeps a loop that may borrow another loop's thread on its own. Any thread may call this. */
  default void stopSharingThread() {}

  /** Returns a buffer with undefined contents. Any thread may call this. */
  default SharedBuffer allocateBuffer(int sizeBytes) {
    return new SharedBuffer(ByteBuffer.allocate(sizeBytes));
  }

  /**
   * Returns a buffer of bytes that never change, without copying them. All connections that send it
   * share one copy. Any thread may call this.
   */
  default SharedBuffer wrapArray(byte[] array, int offset, int length) {
    return new SharedBuffer(ByteBuffer.wrap(array, offset, length).slice());
  }

  /** Adds {@code sampleCount} samples to the stage's histogram, if the runtime keeps one. */
  default void recordLatency(LatencyStage stage, long latencyNanos, int sampleCount) {}

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, unless it already has. */
    void cancel();
  }
}
