package io.rangelog.bench.kafka.pipelines;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.Outputs;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Runs Rangelog's workers, which take turns among {@code workerClientCount} clients. */
final class RangelogPipelineDriver implements PipelineDriver {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  enum Mode {
    /** At least once: it flushes its sends, and then commits. */
    FLUSH,
    /** At least once: as {@link #FLUSH}, but it does not wait for the commit. */
    FLUSH_ASYNC,
    OUTPUTS,
    OUTPUTS_ASYNC
  }

  private final Mode mode;
  private final RangelogClient inputClient;
  private final RangelogClient outputClient;
  private final List<RangelogClient> workerClients;
  private final AtomicInteger workerCount = new AtomicInteger();
  private final Map<String, Producer> producersByTopic = new HashMap<>();

  RangelogPipelineDriver(String bootstrap, Mode mode, int workerClientCount) {
    this.mode = mode;
    this.inputClient = RangelogClient.connect(bootstrap);
    this.outputClient = RangelogClient.connect(bootstrap);
    this.workerClients =
        Stream.generate(() -> RangelogClient.connect(bootstrap)).limit(workerClientCount).toList();
  }

  @Override
  public void createTopic(String topic) {
    inputClient.getAdmin().createTopic(topic);
  }

  @Override
  public void sendRecord(String topic, byte[] key, byte[] value) {
    var _ = producersByTopic.computeIfAbsent(topic, inputClient::createProducer).send(key, value);
  }

  @Override
  public void flushRecords() {
    producersByTopic.values().forEach(Producer::flush);
  }

  @Override
  public void runWorker(String input, String group, String output, BooleanSupplier isStopped) {
    RangelogClient client = workerClients.get(workerCount.getAndIncrement() % workerClients.size());
    try (Producer producer = client.createProducer(output);
        GroupConsumer worker = client.joinGroup(input, group)) {
      while (!isStopped.getAsBoolean()) {
        GroupBatch batch = worker.poll(POLL_TIMEOUT);
        CompletableFuture<Boolean> commit;
        if (mode == Mode.FLUSH || mode == Mode.FLUSH_ASYNC) {
          for (ConsumerRecord record : batch) {
            var _ = producer.send(record.getKey(), record.getValue());
          }
          producer.flush();
          commit = worker.commitAsync(batch);
        } else {
          Outputs outputs = Outputs.create();
          batch.forEach(record -> outputs.add(output, record.getKey(), record.getValue()));
          commit = worker.commitAsync(batch, outputs);
        }
        if (mode == Mode.FLUSH || mode == Mode.OUTPUTS) {
          commit.join();
        }
      }
    }
  }

  @Override
  public void runReader(String topic, ValueHandler handler, BooleanSupplier isStopped) {
    try (Consumer reader = outputClient.createConsumer(topic, StartPosition.earliest())) {
      while (!isStopped.getAsBoolean()) {
        RecordBatch batch = reader.poll(POLL_TIMEOUT);
        long nowNanos = System.nanoTime();
        batch.forEach(record -> handler.handleValue(record.getValueBuffer(), nowNanos));
      }
    }
  }

  @Override
  public void close() {
    workerClients.forEach(RangelogClient::close);
    inputClient.close();
    outputClient.close();
  }
}
