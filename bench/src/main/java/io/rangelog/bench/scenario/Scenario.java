package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One run.
 *
 * @param duration how long records are scheduled, the warm-up included
 * @param warmUp records scheduled before this time are checked but left out of the totals
 * @param window the length of the report's time windows
 * @param p99Limit if above zero, the load ends once delivery p99 stays above it
 * @param stallThreshold if above zero, a slower delivery marks its keys as stalled
 * @param allowsFailedSends whether a quorum loss, injected or external, excuses failed sends
 */
public record Scenario(
    String name,
    String description,
    long seed,
    Duration duration,
    Duration warmUp,
    Duration window,
    Duration drainTimeout,
    Duration p99Limit,
    Duration stallThreshold,
    List<NamedPeriod> namedPeriods,
    boolean allowsFailedSends,
    ClusterSpec cluster,
    LoadSpec load,
    List<TopicSpec> topics,
    ConsumersSpec consumers,
    EventSchedule schedule) {

  private static final int FORMAT_VERSION = 1;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /**
   * Parses a scenario file.
   *
   * @throws IllegalArgumentException with {@code sourceName} and the JSON path or line of the error
   */
  public static Scenario parse(String json, String sourceName) {
    return parse(readTree(json, sourceName), sourceName);
  }

  public static Scenario parse(JsonNode root, String sourceName) {
    return JsonFields.parseObject(root, sourceName + ": $", Scenario::parse);
  }

  /** Returns the count of a topic's producer IDs, over all generator processes. */
  public int getProducerIdCount(TopicSpec topic) {
    return Objects.requireNonNullElse(topic.producerIdCount(), load.producerIdCount());
  }

  static JsonNode readTree(String json, String sourceName) {
    try {
      return MAPPER.readTree(json);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " in line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(
          sourceName + ": invalid JSON" + line + ": " + e.getOriginalMessage(), e);
    }
  }

  private static Scenario parse(JsonFields fields) {
    fields.readInt("version", FORMAT_VERSION, FORMAT_VERSION, FORMAT_VERSION);
    // Only bin/compare reads this section.
    fields.hasField("kafka");
    Duration duration = fields.readPositiveDuration("duration", null);
    Duration warmUp = fields.readDuration("warmUp", Duration.ZERO);
    fields.check(warmUp.compareTo(duration) < 0, "warmUp", "must be shorter than duration");
    ClusterSpec cluster = fields.readObject("cluster", ClusterSpec::parse);
    List<TopicSpec> topics =
        fields.readObjects("topics", null, TopicSpec::parse).stream()
            .flatMap(List::stream)
            .toList();
    fields.check(
        topics.stream().map(TopicSpec::name).distinct().count() == topics.size(),
        "topics",
        "names must be unique");
    EventSchedule schedule = EventSchedule.parse(fields, topics, cluster, duration);
    Duration stallThreshold = fields.readDuration("stallThreshold", Duration.ZERO);
    List<NamedPeriod> namedPeriods =
        fields.readObjects(
            "namedPeriods", List.of(), entry -> NamedPeriod.parse(entry, warmUp, duration));
    fields.check(
        namedPeriods.isEmpty() || stallThreshold.isPositive(),
        "namedPeriods",
        "requires stallThreshold");
    return new Scenario(
        fields.readString("name", null),
        fields.readString("description", ""),
        fields.readLong("seed", 1),
        duration,
        warmUp,
        fields.readPositiveDuration("window", Duration.ofSeconds(1)),
        fields.readPositiveDuration("drainTimeout", Duration.ofSeconds(60)),
        fields.readDuration("p99Limit", Duration.ZERO),
        stallThreshold,
        namedPeriods,
        fields.readBoolean("externalQuorumLoss", false) || schedule.injectsQuorumLoss(),
        cluster,
        fields.readObject("load", LoadSpec::parse),
        topics,
        fields.readObject("consumers", entry -> ConsumersSpec.parse(entry, topics, duration)),
        schedule);
  }
}
