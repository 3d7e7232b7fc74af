package io.rangelog.runtime.netty;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.LoopUsage;
import io.rangelog.runtime.SharedBuffer;
import io.rangelog.runtime.StarvationEstimator;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The clocks, buffers and usage counters of a loop on real threads. */
abstract class MeasuredLoop implements EventLoop {
  /** Bounds how long tasks that queue further tasks can delay the next I/O pass. */
  static final long FOLLOW_UP_TASK_BUDGET_NANOS = 200_000;

  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  /** Copying a smaller buffer to each connection costs less than sharing it. */
  private static final int MIN_DIRECT_BUFFER_BYTES = 1 << 10;

  /** Likewise for a buffer that only two or three connections send, such as a block. */
  private static final int MIN_WRAPPED_ARRAY_BYTES = 16 << 10;

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private final RandomGenerator random = new SplittableRandom(SECURE_RANDOM.nextLong());
  private final long createdNanos = System.nanoTime();
  private final AtomicLong busyNanos = new AtomicLong();
  private final AtomicLong timerCount = new AtomicLong();
  private final AtomicLong timerDelayNanos = new AtomicLong();
  private final StarvationEstimator starvation = new StarvationEstimator(createdNanos);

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

  final void addBusyNanos(long durationNanos) {
    busyNanos.addAndGet(durationNanos);
  }

  /** Must be called on the loop, before the task of a timer that was due at {@code dueNanos}. */
  final void recordTimerStart(long dueNanos) {
    long lateNanos = System.nanoTime() - dueNanos;
    timerCount.incrementAndGet();
    timerDelayNanos.addAndGet(lateNanos);
    starvation.addTimerDelay(lateNanos, dueNanos + lateNanos);
    recordLatency(LatencyStage.LOOP_DELAY, lateNanos, 1);
  }
}
