package io.rangelog.bench.kafka.pipelines;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Groups that copy their input topics, each to one of several output topics. A value holds its
 * scheduled send time, its key and its number within that key, which the outputs' readers check.
 */
final class PipelineLoad implements AutoCloseable {
  private static final int KEY_COUNT = 4096;
  private static final int VALUE_BYTES = 200;
  private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(60);

  private final PipelineDriver driver;
  private final List<String> inputs = new ArrayList<>();
  private final List<String> outputs = new ArrayList<>();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private final int[] sentCounts = new int[KEY_COUNT];
  private final SplittableRandom random = new SplittableRandom(1);
  private final Recorder latencies = new Recorder(2);
  private final AtomicLong missingCount = new AtomicLong();
  private volatile boolean stopped;

  /** Each input topic gets one group per output topic. It closes {@code driver}. */
  PipelineLoad(PipelineDriver driver, int inputCount, int outputCount) throws Exception {
    this.driver = driver;
    String prefix = Long.toString(System.nanoTime(), Character.MAX_RADIX);
    for (int index = 0; index < inputCount + outputCount; index++) {
      driver.createTopic(prefix + "-" + index);
      (index < inputCount ? inputs : outputs).add(prefix + "-" + index);
    }
  }

  void startWorkers(int workersPerGroup) {
    for (String output : outputs) {
      int[] receivedCounts = new int[KEY_COUNT];
      startTask(
          () ->
              driver.runReader(
                  output,
                  (value, receiveNanos) -> checkOutput(value, receiveNanos, receivedCounts),
                  () -> stopped));
      for (String input : inputs) {
        for (int count = 0; count < workersPerGroup; count++) {
          startTask(() -> driver.runWorker(input, output, output, () -> stopped));
        }
      }
    }
  }

  void sendBacklog(int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      sendRecord(System.nanoTime());
    }
    driver.flushRecords();
  }

  /** Sends on a schedule, and returns the nanoseconds from each scheduled time to its outputs. */
  Histogram measureLatency(int recordsPerSecond, int seconds) {
    latencies.reset();
    long startNanos = System.nanoTime();
    for (long index = 0; index < (long) recordsPerSecond * seconds; index++) {
      long scheduledNanos = startNanos + index * 1_000_000_000 / recordsPerSecond;
      while (scheduledNanos > System.nanoTime()) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      sendRecord(scheduledNanos);
    }
    awaitOutputs(0);
    return latencies.getIntervalHistogram();
  }

  /** Waits until at most {@code maxMissingCount} outputs have not arrived. */
  void awaitOutputs(long maxMissingCount) {
    long startNanos = System.nanoTime();
    while (missingCount.get() > maxMissingCount) {
      tasks.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
      if (System.nanoTime() - startNanos > OUTPUT_TIMEOUT.toNanos()) {
        throw new IllegalStateException(missingCount + " outputs have not arrived");
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public void close() {
    stopped = true;
    try (driver) {
      tasks.forEach(CompletableFuture::join);
    }
  }

  private void startTask(Runnable task) {
    tasks.add(CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start));
  }

  /** Half of the records have one eighth of the keys. */
  private void sendRecord(long scheduledNanos) {
    int key = (int) (KEY_COUNT * Math.pow(random.nextDouble(), 3));
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putLong(scheduledNanos).putInt(key).putInt(sentCounts[key]++);
    missingCount.addAndGet(outputs.size());
    driver.sendRecord(
        inputs.get(key % inputs.size()),
        ByteBuffer.allocate(Integer.BYTES).putInt(key).array(),
        value);
  }

  private void checkOutput(ByteBuffer value, long receiveNanos, int[] receivedCounts) {
    long scheduledNanos = value.getLong();
    int key = value.getInt();
    if (value.getInt() != receivedCounts[key]++) {
      throw new IllegalStateException(
          "an output of key " + key + " is missing, repeated or out of order");
    }
    latencies.recordValue(Math.max(0, receiveNanos - scheduledNanos));
    missingCount.decrementAndGet();
  }
}
