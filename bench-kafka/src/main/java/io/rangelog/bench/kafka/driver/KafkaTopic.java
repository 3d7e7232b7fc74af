package io.rangelog.bench.kafka.driver;

import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.Driver.Seal;
import io.rangelog.bench.driver.Driver.StartPoint;
import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.driver.DriverConsumer;
import io.rangelog.bench.driver.DriverProducer;
import io.rangelog.bench.driver.KeySlice;
import io.rangelog.bench.driver.SendOutcome;
import io.rangelog.bench.scenario.Event;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * One Kafka topic. Consumers assign their partitions themselves and commit no offsets, which spares
 * the brokers all group coordination.
 */
final class KafkaTopic implements Driver.Topic {
  private final String name;
  private final PartitionLayout layout;
  private final boolean hasPartitionAffinity;
  private final List<Producer<byte[], byte[]>> producers;
  private final Map<String, Object> consumerProperties;
  private final Set<PrefetchingConsumer> openConsumers = ConcurrentHashMap.newKeySet();

  KafkaTopic(
      String name,
      KafkaSettings settings,
      List<Producer<byte[], byte[]>> producers,
      Map<String, Object> consumerProperties) {
    this.name = name;
    this.layout = new PartitionLayout(settings.partitionCount());
    this.hasPartitionAffinity = settings.hasPartitionAffinity();
    this.producers = producers;
    this.consumerProperties = consumerProperties;
  }

  @Override
  public DriverProducer createProducer(int clientIndex) {
    return (key, value, callback) -> {
      int partition = layout.findPartition(Hashes.hashKey(key));
      // The send copies both arrays into a batch before it returns.
      Future<?> _ =
          producers
              .get(hasPartitionAffinity ? partition % producers.size() : clientIndex)
              .send(
                  new ProducerRecord<>(name, partition, key, value),
                  (_, failure) ->
                      callback.handleOutcome(
                          failure == null ? SendOutcome.ACKNOWLEDGED : SendOutcome.UNKNOWN,
                          failure));
    };
  }

  @Override
  public IntervalSet getKeyHashes(KeySlice slice) {
    return IntervalSet.of(layout.getKeyHashes(slice));
  }

  @Override
  public DriverConsumer openConsumer(
      int clientIndex, KeySlice slice, StartPoint start, int prefetchBytes) {
    List<TopicPartition> partitions =
        layout.listPartitions(slice).stream()
            .map(index -> new TopicPartition(name, index))
            .toList();
    Consumer<ByteBuffer, ByteBuffer> client =
        new KafkaConsumer<>(
            consumerProperties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    client.assign(partitions);
    long[] offsets = resolveOffsets(client, partitions, start);
    for (int i = 0; i < offsets.length; i++) {
      client.seek(partitions.get(i), offsets[i]);
    }
    PrefetchingConsumer consumer =
        new PrefetchingConsumer(
            client, partitions.getFirst().partition(), offsets, openConsumers::remove);
    openConsumers.add(consumer);
    consumer.start();
    return consumer;
  }

  /** Does nothing: Kafka keeps its partitions, and so is spared this part of the load. */
  @Override
  public void forceOperations(Event.Operation operation, int count) {}

  @Override
  public TopicCounts getCounts() {
    return new TopicCounts(layout.partitionCount(), layout.partitionCount(), 0, 0, 0, 0);
  }

  @Override
  public List<Seal> listSeals(long afterSealNumber) {
    return List.of();
  }

  void closeConsumers() {
    openConsumers.forEach(PrefetchingConsumer::close);
  }

  private static long[] resolveOffsets(
      Consumer<?, ?> client, List<TopicPartition> partitions, StartPoint start) {
    return switch (start) {
      case StartPoint.Earliest _ -> orderOffsets(partitions, client.beginningOffsets(partitions));
      case StartPoint.Latest _ -> orderOffsets(partitions, client.endOffsets(partitions));
      case StartPoint.AtTime(long epochNanos) -> {
        // The end is read first, so that no record arrives between it and an empty search.
        long[] offsets = orderOffsets(partitions, client.endOffsets(partitions));
        Map<TopicPartition, OffsetAndTimestamp> matches =
            client.offsetsForTimes(
                partitions.stream()
                    .collect(
                        Collectors.toMap(partition -> partition, _ -> epochNanos / 1_000_000)));
        for (int i = 0; i < offsets.length; i++) {
          OffsetAndTimestamp match = matches.get(partitions.get(i));
          offsets[i] = match == null ? offsets[i] : match.offset();
        }
        yield offsets;
      }
      case StartPoint.AfterCursor(String text) ->
          Stream.of(text.split(",", -1)).mapToLong(Long::parseLong).toArray();
    };
  }

  private static long[] orderOffsets(
      List<TopicPartition> partitions, Map<TopicPartition, Long> offsets) {
    return partitions.stream().mapToLong(offsets::get).toArray();
  }
}
