package io.rangelog.bench.kafka.pipelines;

import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** The clients of one run, on one system and with one way to commit. */
interface PipelineDriver extends AutoCloseable {
  void createTopic(String topic) throws Exception;

  void sendRecord(String topic, byte[] key, byte[] value);

  void flushRecords();

  /** Copies the records of {@code input} to {@code output} until {@code isStopped}. */
  void runWorker(String input, String group, String output, BooleanSupplier isStopped);

  /** Passes the committed values of {@code topic} to {@code handler} until {@code isStopped}. */
  void runReader(String topic, ValueHandler handler, BooleanSupplier isStopped);

  @Override
  void close();

  /** Receives each output's value. */
  interface ValueHandler {
    void handleValue(ByteBuffer value, long receiveNanos);
  }
}
