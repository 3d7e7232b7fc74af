package io.rangelog.bench.measure;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * One thread's pass over a whole topic.
 *
 * @param recordsPerSecond by the wall clock, so the brokers and the network may limit it
 * @param recordsPerThreadCpuSecond by the CPU time of the thread that polls and iterates
 * @param checksum the sum of the last byte of each key and value, which makes the loop read them
 */
public record IterationRate(
    long recordCount, long recordsPerSecond, long recordsPerThreadCpuSecond, long checksum) {

  /** Reads the records that {@code topic} has now, on the calling thread. */
  public static IterationRate measureTopic(RangelogClient client, String topic) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    try (Consumer consumer = client.createConsumer(topic, StartPosition.earliest(), options)) {
      long startNanos = System.nanoTime();
      long startCpuNanos = threads.getCurrentThreadCpuTime();
      long recordCount = 0;
      long checksum = 0;
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          recordCount++;
          checksum += readLastByte(record.getArray(), record.getKeyOffset(), record.getKeyLength());
          checksum +=
              readLastByte(record.getArray(), record.getValueOffset(), record.getValueLength());
        }
      }
      return new IterationRate(
          recordCount,
          Timeline.computeRate(recordCount, System.nanoTime() - startNanos),
          Timeline.computeRate(recordCount, threads.getCurrentThreadCpuTime() - startCpuNanos),
          checksum);
    }
  }

  private static int readLastByte(byte[] array, int offset, int length) {
    return length == 0 ? 0 : Byte.toUnsignedInt(array[offset + length - 1]);
  }
}
