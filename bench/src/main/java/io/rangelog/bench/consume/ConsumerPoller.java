package io.rangelog.bench.consume;

import io.rangelog.bench.driver.Driver.StartPoint;
import io.rangelog.bench.driver.DriverConsumer;
import io.rangelog.bench.driver.DriverConsumer.SavedCursor;
import io.rangelog.bench.scenario.ConsumerClass;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Polls one consumer as its class prescribes: at once, late, rate-limited or with restarts. */
final class ConsumerPoller {
  private static final long CURSOR_SAMPLE_INTERVAL_NANOS = 1_000_000_000;
  private static final int SLOW_BATCH_RECORD_COUNT = 128;

  private final String name;
  private final ConsumerClass spec;
  private final WorkerContext context;
  private final Executor thread;
  private final Function<StartPoint, DriverConsumer> opener;
  private final BatchProcessor processor;
  private final RandomGenerator random;
  private final Runnable pollTask = this::pollOnce;
  private final Runnable activation = this::activate;
  private final AtomicLong restartCount = new AtomicLong();
  private final AtomicLong midBatchRestartCount = new AtomicLong();
  private DriverConsumer consumer;
  private long nextCursorSampleNanos;
  private long nextRestartNanos = Long.MAX_VALUE;
  private long rateLimitNanos;

  ConsumerPoller(
      WorkerPlan plan,
      WorkerContext context,
      Executor thread,
      DriverConsumer consumer,
      Function<StartPoint, DriverConsumer> opener,
      BatchProcessor processor,
      RandomGenerator random) {
    this.name = plan.name();
    this.spec = plan.consumerClass();
    this.context = context;
    this.thread = thread;
    this.consumer = consumer;
    this.opener = opener;
    this.processor = processor;
    this.random = random;
    if (spec.downtime() != null) {
      nextRestartNanos = spec.downtime().drawStopNanos(random);
    } else if (spec.restartInterval().isPositive()) {
      // A random phase spreads the restarts of a class over the interval.
      nextRestartNanos =
          spec.joinTime().toNanos() + random.nextLong(spec.restartInterval().toNanos());
    }
  }

  /** Queues a poll for any thread. */
  void activate() {
    thread.execute(pollTask);
  }

  ConsumerClass getConsumerClass() {
    return spec;
  }

  long getRestartCount() {
    return restartCount.get();
  }

  long getMidBatchRestartCount() {
    return midBatchRestartCount.get();
  }

  private void pollOnce() {
    if (context.isStopped()) {
      return;
    }
    try {
      processNextBatch();
    } catch (RuntimeException e) {
      context.violations.addFailure("poll of " + name, e);
    }
  }

  private void processNextBatch() {
    boolean isDraining = context.isDraining;
    boolean isSlow = !isDraining && (spec.lag().isPositive() || spec.maxRecordsPerSecond() > 0);
    int maxCount = isSlow ? getSlowBatchRecordCount() : BatchProcessor.MAX_RECORD_COUNT;
    int count = consumer.poll(maxCount);
    long nowNanos = context.clock.getNanos();
    if (!isDraining && nowNanos >= nextRestartNanos) {
      restartConsumer(count, nowNanos);
      return;
    }
    processor.processBatch(consumer, count, nowNanos);
    if (nowNanos >= nextCursorSampleNanos) {
      nextCursorSampleNanos = nowNanos + CURSOR_SAMPLE_INTERVAL_NANOS;
      context.cursorMaxBytes.accumulate(consumer.saveCursor(count).sizeBytes());
    }
    long delayNanos = isSlow ? computeNextPollNanos(count, nowNanos) - nowNanos : 0;
    if (delayNanos > 0) {
      context.runBlocking(
          "delay of " + name,
          () -> {
            Thread.sleep(Duration.ofNanos(delayNanos));
            activate();
          });
    } else if (count == maxCount) {
      activate();
    } else {
      consumer.notifyWhenReady(activation);
    }
  }

  private int getSlowBatchRecordCount() {
    return spec.maxRecordsPerSecond() == 0
        ? SLOW_BATCH_RECORD_COUNT
        : Math.clamp((long) (spec.maxRecordsPerSecond() / 20), 1, BatchProcessor.MAX_RECORD_COUNT);
  }

  private long computeNextPollNanos(int recordCount, long nowNanos) {
    if (spec.maxRecordsPerSecond() > 0) {
      // Counting from the previous deadline absorbs timer delay; an idle period earns one batch.
      long costNanos = (long) (recordCount * 1e9 / spec.maxRecordsPerSecond());
      rateLimitNanos = Math.max(rateLimitNanos, nowNanos - costNanos) + costNanos;
    }
    return Math.max(rateLimitNanos, processor.getLastScheduledNanos() + spec.lag().toNanos());
  }

  /** Processes all or part of the batch, then replaces the consumer from its cursor's text. */
  private void restartConsumer(int batchCount, long nowNanos) {
    boolean isMidBatch = batchCount > 1 && random.nextBoolean();
    int count = isMidBatch ? random.nextInt(1, batchCount) : batchCount;
    processor.processBatch(consumer, count, nowNanos);
    SavedCursor cursor = consumer.saveCursor(count);
    context.cursorMaxBytes.accumulate(cursor.sizeBytes());
    processor.noteResume(isMidBatch, cursor.text());
    restartCount.incrementAndGet();
    midBatchRestartCount.addAndGet(isMidBatch ? 1 : 0);
    Duration resumeTime =
        spec.downtime() == null
            ? spec.restartDowntime().plusNanos(nowNanos)
            : spec.downtime().resumeTime();
    nextRestartNanos =
        spec.downtime() == null
            ? resumeTime.plus(spec.restartInterval()).toNanos()
            : Long.MAX_VALUE;
    context.absentWorkerCount.incrementAndGet();
    context.runBlocking(
        "resume of " + name + " from cursor " + cursor.text(),
        () -> {
          consumer.close();
          context.clock.sleepUntil(resumeTime);
          consumer = opener.apply(new StartPoint.AfterCursor(cursor.text()));
          activate();
          context.absentWorkerCount.decrementAndGet();
        });
  }
}
