package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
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
    return new Scenario(
        fields.readString("name", null),
        fields.readString("description", ""),
        fields.readLong("seed", 1),
        duration,
        warmUp,
        fields.readPositiveDuration("window", Duration.ofSeconds(1)),
        fields.readPositiveDuration("drainTimeout", Duration.ofSeconds(60)),
        fields.readDuration("p99Limit", Duration.ZERO),
        cluster,
        fields.readObject("load", LoadSpec::parse),
        topics,
        fields.readObject("consumers", entry -> ConsumersSpec.parse(entry, topics, duration)),
        EventSchedule.parse(fields, topics, cluster, duration));
  }
}
