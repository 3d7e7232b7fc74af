package io.rangelog.bench.kafka.pipelines;

import io.rangelog.bench.kafka.driver.KafkaSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Runs Kafka's transactional loop of consuming and producing, with one transaction per interval.
 */
final class KafkaPipelineDriver implements PipelineDriver {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  /** The default of 100 ms would dominate the latency of short transactions. */
  private static final String RETRY_BACKOFF_MILLIS = "1";

  private final String bootstrap;
  private final KafkaSettings settings;
  private final int partitionCount;
  private final Duration commitInterval;
  private final Producer<byte[], byte[]> inputProducer;

  KafkaPipelineDriver(
      String bootstrap, KafkaSettings settings, int partitionCount, Duration commitInterval) {
    this.bootstrap = bootstrap;
    this.settings = settings;
    this.partitionCount = partitionCount;
    this.commitInterval = commitInterval;
    this.inputProducer = createProducer(Map.of());
  }

  @Override
  public void createTopic(String topic) throws InterruptedException, ExecutionException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      admin
          .createTopics(List.of(new NewTopic(topic, Optional.of(partitionCount), Optional.empty())))
          .all()
          .get();
    }
  }

  @Override
  public void sendRecord(String topic, byte[] key, byte[] value) {
    var _ = inputProducer.send(new ProducerRecord<>(topic, key, value));
  }

  @Override
  public void flushRecords() {
    inputProducer.flush();
  }

  @Override
  public void runWorker(String input, String group, String output, BooleanSupplier isStopped) {
    try (Producer<byte[], byte[]> producer =
            createProducer(Map.of("transactional.id", UUID.randomUUID().toString()));
        Consumer<byte[], byte[]> consumer = createConsumer(Map.of("group.id", group))) {
      producer.initTransactions();
      consumer.subscribe(List.of(input));
      while (!isStopped.getAsBoolean()) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        if (!records.isEmpty()) {
          runTransaction(consumer, records, producer, output);
        }
      }
    }
  }

  @Override
  public void runReader(String topic, ValueHandler handler, BooleanSupplier isStopped) {
    try (Consumer<byte[], byte[]> reader = createConsumer(Map.of("group.id", topic))) {
      reader.subscribe(List.of(topic));
      while (!isStopped.getAsBoolean()) {
        ConsumerRecords<byte[], byte[]> records = reader.poll(POLL_TIMEOUT);
        long nowNanos = System.nanoTime();
        records.forEach(record -> handler.handleValue(ByteBuffer.wrap(record.value()), nowNanos));
      }
    }
  }

  @Override
  public void close() {
    inputProducer.close();
  }

  private void runTransaction(
      Consumer<byte[], byte[]> consumer,
      ConsumerRecords<byte[], byte[]> firstRecords,
      Producer<byte[], byte[]> producer,
      String output) {
    long endNanos = System.nanoTime() + commitInterval.toNanos();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    producer.beginTransaction();
    for (ConsumerRecords<byte[], byte[]> records = firstRecords; ; ) {
      for (ConsumerRecord<byte[], byte[]> record : records) {
        var _ = producer.send(new ProducerRecord<>(output, record.key(), record.value()));
      }
      offsets.putAll(records.nextOffsets());
      long remainingNanos = endNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        break;
      }
      records = consumer.poll(Duration.ofNanos(remainingNanos));
    }
    producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
    producer.commitTransaction();
  }

  private Producer<byte[], byte[]> createProducer(Map<String, String> overrides) {
    Map<String, Object> properties = new HashMap<>(settings.producerProperties());
    properties.put("bootstrap.servers", bootstrap);
    properties.put("retry.backoff.ms", RETRY_BACKOFF_MILLIS);
    properties.putAll(overrides);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Consumer<byte[], byte[]> createConsumer(Map<String, String> overrides) {
    Map<String, Object> properties = new HashMap<>(settings.consumerProperties());
    properties.put("bootstrap.servers", bootstrap);
    properties.put("isolation.level", "read_committed");
    properties.put("enable.auto.commit", "false");
    properties.put("auto.offset.reset", "earliest");
    properties.putAll(overrides);
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
