package io.rangelog.bench.groups;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.Outputs;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * The load of {@code bin/measure-pipelines}: workers that copy each record to another topic. A
 * value holds its scheduled send time and its number within its key, which the output's reader
 * checks.
 */
public final class PipelineBenchmark {
  private static final int WORKER_COUNT = 4;
  private static final int KEY_COUNT = 4096;
  private static final int VALUE_BYTES = 200;
  private static final int BACKLOG_RECORD_COUNT = 3_000_000;
  private static final int LIVE_RECORDS_PER_SECOND = 50_000;
  private static final int LIVE_SECONDS = 5;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private enum Mode {
    FLUSH_AND_COMMIT,
    COMMIT_OUTPUTS,
    COMMIT_OUTPUTS_ASYNC
  }

  private final String bootstrap;
  private final RangelogClient client;
  private final Mode mode;
  private final String input;
  private final String output;
  private final int[] sentCounts = new int[KEY_COUNT];
  private final int[] receivedCounts = new int[KEY_COUNT];
  private final SplittableRandom random = new SplittableRandom(1);
  private volatile boolean stopped;

  private PipelineBenchmark(String bootstrap, RangelogClient client, Mode mode, String name) {
    this.bootstrap = bootstrap;
    this.client = client;
    this.mode = mode;
    this.input = name + "-input";
    this.output = name + "-output";
  }

  /** Takes the bootstrap addresses. The first pass only warms the processes up. */
  public static void main(String[] arguments) throws Exception {
    try (RangelogClient client = RangelogClient.connect(arguments[0])) {
      new PipelineBenchmark(arguments[0], client, Mode.COMMIT_OUTPUTS_ASYNC, "warm-up").measure();
      for (Mode mode : Mode.values()) {
        System.out.println(
            mode + ": " + new PipelineBenchmark(arguments[0], client, mode, mode.name()).measure());
      }
    }
  }

  private String measure() throws Exception {
    client.getAdmin().createTopic(input);
    client.getAdmin().createTopic(output);
    List<Thread> workers = new ArrayList<>();
    try (Producer producer = client.createProducer(input);
        Consumer reader = client.createConsumer(output, StartPosition.earliest())) {
      for (int count = 0; count < BACKLOG_RECORD_COUNT; count++) {
        sendRecord(producer, 0);
      }
      producer.flush();
      long startNanos = System.nanoTime();
      for (int count = 0; count < WORKER_COUNT; count++) {
        workers.add(Thread.ofPlatform().daemon().start(this::runWorker));
      }
      readOutputs(reader, BACKLOG_RECORD_COUNT);
      double rate = BACKLOG_RECORD_COUNT * 1e9 / (System.nanoTime() - startNanos);
      Thread.ofPlatform().daemon().start(() -> sendLiveRecords(producer));
      Histogram latencies = readOutputs(reader, LIVE_RECORDS_PER_SECOND * LIVE_SECONDS);
      stopped = true;
      for (Thread worker : workers) {
        worker.join();
      }
      return "backlog %.0f records/s; at %d records/s p50 %.1f ms, p99 %.1f ms"
          .formatted(
              rate,
              LIVE_RECORDS_PER_SECOND,
              latencies.getValueAtPercentile(50) / 1e6,
              latencies.getValueAtPercentile(99) / 1e6);
    }
  }

  private void runWorker() {
    try (RangelogClient ownClient = RangelogClient.connect(bootstrap);
        Producer producer = ownClient.createProducer(output);
        GroupConsumer worker = ownClient.joinGroup(input, "copy")) {
      while (!stopped) {
        GroupBatch batch = worker.poll(POLL_TIMEOUT);
        if (mode == Mode.FLUSH_AND_COMMIT) {
          for (ConsumerRecord record : batch) {
            var _ = producer.send(record.getKey(), record.getValue());
          }
          producer.flush();
          worker.commit(batch);
          continue;
        }
        Outputs outputs = Outputs.create();
        batch.forEach(record -> outputs.add(output, record.getKey(), record.getValue()));
        CompletableFuture<Boolean> commit = worker.commitAsync(batch, outputs);
        if (mode == Mode.COMMIT_OUTPUTS) {
          commit.join();
        }
      }
    }
  }

  private void sendLiveRecords(Producer producer) {
    long startNanos = System.nanoTime();
    for (long index = 0; index < LIVE_RECORDS_PER_SECOND * LIVE_SECONDS; index++) {
      long scheduledNanos = startNanos + index * 1_000_000_000 / LIVE_RECORDS_PER_SECOND;
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      sendRecord(producer, scheduledNanos);
    }
  }

  private void sendRecord(Producer producer, long scheduledNanos) {
    int key = random.nextInt(KEY_COUNT);
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putLong(scheduledNanos).putInt(sentCounts[key]++);
    var _ = producer.send(ByteBuffer.allocate(Integer.BYTES).putInt(key).array(), value);
  }

  /** Returns the latencies of the records that have a scheduled time. */
  private Histogram readOutputs(Consumer reader, int recordCount) {
    Histogram latencies = new Histogram(2);
    for (int count = 0; count < recordCount; ) {
      RecordBatch batch = reader.poll(Duration.ofSeconds(30));
      if (batch.isEmpty()) {
        throw new IllegalStateException(
            "only %d of %d outputs have arrived".formatted(count, recordCount));
      }
      long nowNanos = System.nanoTime();
      for (ConsumerRecord record : batch) {
        ByteBuffer value = record.getValueBuffer();
        long scheduledNanos = value.getLong();
        if (value.getInt() != receivedCounts[record.getKeyBuffer().getInt()]++) {
          throw new IllegalStateException("an output is missing, repeated or out of order");
        }
        if (scheduledNanos != 0) {
          latencies.recordValue(Math.max(0, nowNanos - scheduledNanos));
        }
        count++;
      }
    }
    return latencies;
  }
}
