package io.rangelog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One run.
 *
 * @param duration how long records are scheduled, the warm-up included
 * @param warmUp records scheduled before this time are checked but left out of the totals
 * @param window the length of the report's time windows
 * @param p99Limit if above zero, the load ends once delivery p99 stays above it
 * @param stallThreshold if above zero, a slower delivery marks its keys as stalled
 * @param allowsFailedSends whether a quorum loss, injected or external, excuses failed sends
 * @param ioThreadCount the threads that a process's clients share, or 0 for one per client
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
    int ioThreadCount,
    ClusterSpec cluster,
    LoadSpec load,
    List<TopicSpec> topics,
    ConsumersSpec consumers,
    EventSchedule schedule) {

  private static final int FORMAT_VERSION = 1;

  /**
   * Parses a scenario file.
   *
   * @throws IllegalArgumentException with {@code sourceName} and the JSON path or line of the error
   */
  public static Scenario parse(String json, String sourceName) {
    return parse(ScenarioMapper.readTree(json, sourceName), sourceName);
  }

  public static Scenario parse(JsonNode root, String sourceName) {
    String path = sourceName + ": $";
    return ScenarioMapper.bindObject(root, Json.class, path).createScenario(new FieldChecker(path));
  }

  /** Returns the count of a topic's producer IDs, over all generator processes. */
  public int getProducerIdCount(TopicSpec topic) {
    return Objects.requireNonNullElse(topic.producerIdCount(), load.producerIdCount());
  }

  // Only bin/compare reads the ignored section.
  @JsonIgnoreProperties("kafka")
  static final class Json {
    int version = FORMAT_VERSION;
    @Nullable String name;
    String description = "";
    long seed = 1;
    @Nullable Duration duration;
    Duration warmUp = Duration.ZERO;
    Duration window = Duration.ofSeconds(1);
    Duration drainTimeout = Duration.ofSeconds(60);
    Duration p99Limit = Duration.ZERO;
    Duration stallThreshold = Duration.ZERO;
    List<NamedPeriod.Json> namedPeriods = List.of();
    boolean externalQuorumLoss;
    int ioThreads;
    ClusterSpec.Json cluster = new ClusterSpec.Json();
    LoadSpec.Json load = new LoadSpec.Json();
    List<TopicSpec.Json> topics = List.of();
    ConsumersSpec.Json consumers = new ConsumersSpec.Json();
    List<EventJson> events = List.of();

    Scenario createScenario(FieldChecker fields) {
      fields.requireInteger("version", version, FORMAT_VERSION, FORMAT_VERSION);
      Duration runDuration = fields.requirePositive("duration", duration);
      fields.check(warmUp.compareTo(runDuration) < 0, "warmUp", "must be shorter than duration");
      ClusterSpec clusterSpec = cluster.createSpec(fields.enterField("cluster"));
      List<TopicSpec> topicSpecs =
          fields.requireElements("topics", topics, TopicSpec.Json::createSpecs).stream()
              .flatMap(List::stream)
              .toList();
      fields.check(
          topicSpecs.stream().map(TopicSpec::name).distinct().count() == topicSpecs.size(),
          "topics",
          "names must be unique");
      fields.check(
          topicSpecs.stream().anyMatch(topic -> topic.recordsPerSecond() == null),
          "topics",
          "must include one without recordsPerSecond, which takes load.rate");
      EventSchedule schedule =
          EventSchedule.create(fields, events, topicSpecs, clusterSpec, runDuration);
      fields.check(
          namedPeriods.isEmpty() || stallThreshold.isPositive(),
          "namedPeriods",
          "requires stallThreshold");
      return new Scenario(
          fields.requireValue("name", name),
          description,
          seed,
          runDuration,
          warmUp,
          fields.requirePositive("window", window),
          fields.requirePositive("drainTimeout", drainTimeout),
          p99Limit,
          stallThreshold,
          fields.convertElements(
              "namedPeriods",
              namedPeriods,
              (json, entry) -> json.createPeriod(entry, warmUp, runDuration)),
          externalQuorumLoss || schedule.injectsQuorumLoss(),
          fields.requireInteger("ioThreads", ioThreads, 0, 256),
          clusterSpec,
          load.createSpec(fields.enterField("load")),
          topicSpecs,
          consumers.createSpec(fields.enterField("consumers"), topicSpecs, runDuration),
          schedule);
    }
  }
}
