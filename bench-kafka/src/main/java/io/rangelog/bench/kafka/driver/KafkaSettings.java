package io.rangelog.bench.kafka.driver;

import static java.util.Map.entry;

import io.rangelog.bench.scenario.FieldChecker;
import io.rangelog.bench.scenario.ScenarioMapper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Kafka's tuning: the best known defaults, then the scenario's {@code kafka} section, then that
 * section's {@code fsync} section if the run uses fsync.
 *
 * @param partitionCount per topic
 * @param hasPartitionAffinity whether each partition is written by only one producer client
 * @param assignments overrides of the scenario that apply only to Kafka
 */
public record KafkaSettings(
    int partitionCount,
    boolean hasPartitionAffinity,
    Map<String, String> brokerProperties,
    Map<String, String> producerProperties,
    Map<String, String> consumerProperties,
    List<String> jvmOptions,
    List<String> assignments) {

  private static final int DEFAULT_PARTITION_COUNT = 48;

  /** From here on, a batch holds too few records without a long linger and partition affinity. */
  private static final int HIGH_PARTITION_COUNT = 1000;

  /** The options of kafka-server-start.sh, with a production heap that is touched in advance. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms4g",
          "-Xmx4g",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:InitiatingHeapOccupancyPercent=35",
          "-XX:+ExplicitGCInvokesConcurrent",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+PerfDisableSharedMem",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  static class SectionJson {
    @Nullable Integer partitions;
    @Nullable Boolean partitionAffinity;
    @Nullable JsonNode broker;
    @Nullable JsonNode producer;
    @Nullable JsonNode consumer;
    List<String> jvmOptions = List.of();
    List<String> set = List.of();
  }

  static final class RootJson extends SectionJson {
    SectionJson fsync = new SectionJson();
  }

  /** Reads the settings from the JSON of a whole scenario. */
  public static KafkaSettings parse(JsonNode scenario, String sourceName, boolean usesFsync) {
    FieldChecker fields = new FieldChecker(sourceName + ": $.kafka");
    RootJson root =
        scenario.has("kafka")
            ? ScenarioMapper.bindObject(scenario.get("kafka"), RootJson.class, fields.path())
            : new RootJson();
    int count = Objects.requireNonNullElse(root.partitions, DEFAULT_PARTITION_COUNT);
    KafkaSettings common = createDefault(count, usesFsync).applySection(root, fields);
    KafkaSettings withFsync = common.applySection(root.fsync, fields.enterField("fsync"));
    return usesFsync ? withFsync : common;
  }

  private static KafkaSettings createDefault(int partitionCount, boolean usesFsync) {
    boolean hasManyPartitions = partitionCount >= HIGH_PARTITION_COUNT;
    // A socket buffer size of -1 leaves it to the kernel's automatic tuning.
    Map<String, String> broker =
        Map.ofEntries(
            entry("log.flush.interval.messages", usesFsync ? "1" : Long.toString(Long.MAX_VALUE)),
            entry("num.replica.fetchers", usesFsync ? "4" : "1"),
            entry("log.index.size.max.bytes", hasManyPartitions ? "262144" : "10485760"),
            entry("socket.send.buffer.bytes", "-1"),
            entry("socket.receive.buffer.bytes", "-1"),
            entry("replica.socket.receive.buffer.bytes", "-1"));
    Map<String, String> producer =
        Map.ofEntries(
            entry("acks", "all"),
            entry("enable.idempotence", "true"),
            entry("max.in.flight.requests.per.connection", "1"),
            entry("linger.ms", hasManyPartitions ? "100" : usesFsync ? "10" : "1"),
            entry("batch.size", hasManyPartitions ? "65536" : "262144"),
            entry("buffer.memory", "268435456"),
            entry("max.request.size", "8388608"),
            entry("send.buffer.bytes", "-1"));
    Map<String, String> consumer = Map.of("max.poll.records", "4096", "receive.buffer.bytes", "-1");
    return new KafkaSettings(
        partitionCount, hasManyPartitions, broker, producer, consumer, JVM_OPTIONS, List.of());
  }

  private KafkaSettings applySection(SectionJson json, FieldChecker fields) {
    return new KafkaSettings(
        fields.requireInteger(
            "partitions", Objects.requireNonNullElse(json.partitions, partitionCount), 1, 100_000),
        Objects.requireNonNullElse(json.partitionAffinity, hasPartitionAffinity),
        mergeProperties(brokerProperties, fields.flattenProperties("broker", json.broker)),
        mergeProperties(producerProperties, fields.flattenProperties("producer", json.producer)),
        mergeProperties(consumerProperties, fields.flattenProperties("consumer", json.consumer)),
        concatenateLists(jvmOptions, json.jvmOptions),
        concatenateLists(assignments, json.set));
  }

  private static Map<String, String> mergeProperties(
      Map<String, String> defaults, Map<String, String> overrides) {
    Map<String, String> properties = new HashMap<>(defaults);
    properties.putAll(overrides);
    return properties;
  }

  private static List<String> concatenateLists(List<String> first, List<String> second) {
    List<String> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }
}
