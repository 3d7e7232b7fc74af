package io.rangelog.bench.kafka.driver;

import io.rangelog.bench.driver.SharedClusterDriver;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.protocol.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Drives Kafka through its Java clients. The producer IDs of one client share a {@link
 * KafkaProducer}, as a Kafka application's would, because each has its own thread and connections.
 */
public final class KafkaDriver implements SharedClusterDriver {
  private final KafkaSettings settings;
  private final String topicSuffix;
  private final Admin admin;
  private final List<Producer<byte[], byte[]>> producers = new ArrayList<>();
  private final Map<String, Object> consumerProperties;
  private final List<String> createdTopicNames = new CopyOnWriteArrayList<>();
  private final List<KafkaTopic> topics = new CopyOnWriteArrayList<>();

  public KafkaDriver(
      String bootstrap,
      Scenario scenario,
      KafkaSettings settings,
      GeneratorShare share,
      String topicSuffix) {
    this.topicSuffix = topicSuffix;
    this.settings = settings;
    Map<String, Object> common =
        Map.of("bootstrap.servers", bootstrap, "enable.metrics.push", false);
    admin = Admin.create(common);

    int timeoutMillis = Math.toIntExact(scenario.load().sendTimeout().toMillis());
    Map<String, Object> producerProperties = new HashMap<>(common);
    producerProperties.put("delivery.timeout.ms", timeoutMillis);
    producerProperties.put("max.block.ms", timeoutMillis);
    producerProperties.put("request.timeout.ms", timeoutMillis / 2);
    producerProperties.putAll(settings.producerProperties());
    for (int i = 0; i < share.divideCount(scenario.load().clientCount()); i++) {
      producers.add(
          new KafkaProducer<>(
              producerProperties, new ByteArraySerializer(), new ByteArraySerializer()));
    }

    consumerProperties = new HashMap<>(common);
    consumerProperties.put("auto.offset.reset", "none");
    consumerProperties.putAll(settings.consumerProperties());
  }

  @Override
  public Topic createTopic(TopicSpec spec) {
    int partitionCount = settings.partitionCount();
    NewTopic request =
        new NewTopic(
            spec.name() + topicSuffix,
            ReplicaAssignment.assignReplicas(
                listBrokerIds(), partitionCount, createdTopicNames.size() * partitionCount));
    if (spec.retention() != null) {
      request.configs(Map.of("retention.ms", Long.toString(spec.retention().toMillis())));
    }
    admin.createTopics(List.of(request)).all().toCompletionStage().toCompletableFuture().join();
    createdTopicNames.add(request.name());
    return openTopic(spec);
  }

  @Override
  public Topic openTopic(TopicSpec spec) {
    String name = spec.name() + topicSuffix;
    // The first send would otherwise block on the topic's metadata.
    producers.forEach(producer -> producer.partitionsFor(name));
    KafkaTopic topic = new KafkaTopic(name, settings, producers, consumerProperties);
    topics.add(topic);
    return topic;
  }

  @Override
  public synchronized void deleteTopics(Consumer<String> failureListener) {
    try {
      admin.deleteTopics(createdTopicNames).all().toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException e) {
      failureListener.accept("Not all of " + createdTopicNames + " were deleted: " + e.getCause());
    }
    createdTopicNames.clear();
  }

  @Override
  public long hashKey(byte[] key) {
    return Hashes.hashKey(key);
  }

  @Override
  public int getBrokerCount() {
    return listBrokerIds().size();
  }

  private List<Integer> listBrokerIds() {
    return admin.describeCluster().nodes().toCompletionStage().toCompletableFuture().join().stream()
        .map(Node::id)
        .sorted()
        .toList();
  }

  @Override
  public void close() {
    topics.forEach(KafkaTopic::closeConsumers);
    producers.forEach(producer -> producer.close(Duration.ZERO));
    admin.close(Duration.ZERO);
  }
}
