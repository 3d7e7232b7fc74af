package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Services that behave alike. Service s reads slice {@code s % sliceCount} of each of its topics,
 * and divides that slice among its workers. Zero turns a limit, lag or restart off.
 *
 * @param filterCount service s has filter {@code s % filterCount}; 0 for no filter
 * @param filterValueCount how many header values each filter passes
 * @param startTime the time that {@link Start#TIME} seeks to
 * @param maxRecordsPerSecond the rate limit of each worker
 * @param lag how far each worker stays behind the records' scheduled times
 * @param prefetchBytes each worker's prefetch limit, or 0 for the client's default
 */
public record ConsumerClass(
    String name,
    List<Integer> topicIndexes,
    int serviceCount,
    int sliceCount,
    int workerCount,
    int filterCount,
    int filterValueCount,
    Start start,
    Duration startTime,
    Duration joinTime,
    double maxRecordsPerSecond,
    Duration lag,
    int prefetchBytes,
    Duration restartInterval,
    Duration restartDowntime,
    @Nullable Downtime downtime,
    @Nullable GroupSpec group) {

  /** Keeps the backlog of a slow worker on the brokers instead of in its client. */
  private static final int SLOW_PREFETCH_BYTES = 64 << 10;

  /** Where a worker starts when it joins. */
  public enum Start {
    EARLIEST,
    LATEST,
    TIME,
    /** At the earliest record, once every send and event has completed. */
    READ_BACK
  }

  static final class Json {
    @Nullable String name;
    @Nullable List<String> topics;
    int services = 1;
    int slices = 1;
    int workers = 1;
    int filters;
    int filterValues = 1;
    Start start = Start.EARLIEST;
    @Nullable Duration startTime;
    Duration joinAt = Duration.ZERO;
    double maxRecordsPerSecond;
    Duration lag = Duration.ZERO;
    @Nullable Integer prefetchBytes;
    Duration restartEvery = Duration.ZERO;
    Duration restartDowntime = Duration.ZERO;
    Downtime.@Nullable Json downtime;
    GroupSpec.@Nullable Json group;

    ConsumerClass createClass(
        FieldChecker fields, List<TopicSpec> allTopics, Duration runDuration) {
      List<Integer> topicIndexes = findTopicIndexes(fields, allTopics);
      fields.check(
          start != Start.READ_BACK || joinAt.isZero(), "joinAt", "does not apply to \"read-back\"");
      Duration joinTime = start == Start.READ_BACK ? runDuration : joinAt;
      fields.check(joinTime.compareTo(runDuration) <= 0, "joinAt", "must not be after duration");
      fields.check(
          start == Start.TIME || startTime == null, "startTime", "requires start \"time\"");
      Duration seekTime =
          start == Start.TIME ? fields.requireValue("startTime", startTime) : Duration.ZERO;
      fields.check(seekTime.compareTo(joinTime) <= 0, "startTime", "must not be after joinAt");
      fields.requireInteger("filterValues", filterValues, 1, 100);
      for (int index : topicIndexes) {
        int maxFilterCount = allTopics.get(index).header().countFilters(filterValues);
        fields.check(
            filters <= maxFilterCount,
            "filters",
            "the topic's headerValues allow at most " + maxFilterCount);
        Duration retention = allTopics.get(index).retention();
        fields.check(
            start == Start.LATEST
                || joinTime.isZero()
                || retention == null
                || retention.compareTo(runDuration) > 0,
            "joinAt",
            "a class that replays a backlog needs a topic retention above duration");
      }
      fields.check(
          restartDowntime.isZero() || restartEvery.isPositive(),
          "restartDowntime",
          "requires restartEvery");
      fields.check(
          downtime == null || restartEvery.isZero(),
          "downtime",
          "cannot be combined with restartEvery");
      fields.check(
          group == null || (slices == 1 && (start == Start.EARLIEST || start == Start.READ_BACK)),
          "group",
          "requires slices 1, and start \"earliest\" or \"read-back\"");
      int defaultPrefetchBytes =
          maxRecordsPerSecond > 0 || lag.isPositive() ? SLOW_PREFETCH_BYTES : 0;
      return new ConsumerClass(
          fields.requireValue("name", name),
          topicIndexes,
          fields.requireInteger("services", services, 1, 100_000),
          fields.requireInteger("slices", slices, 1, 4096),
          fields.requireInteger("workers", workers, 1, 4096),
          fields.requireInteger("filters", filters, 0, Integer.MAX_VALUE),
          filterValues,
          start,
          seekTime,
          joinTime,
          fields.requireNumber("maxRecordsPerSecond", maxRecordsPerSecond, 0, 1e9),
          lag,
          prefetchBytes == null
              ? defaultPrefetchBytes
              : fields.requireInteger("prefetchBytes", prefetchBytes, 1, Integer.MAX_VALUE),
          restartEvery,
          restartDowntime,
          downtime == null
              ? null
              : downtime.createDowntime(fields.enterField("downtime"), joinTime, runDuration),
          group == null ? null : group.createSpec(fields.enterField("group")));
    }

    private List<Integer> findTopicIndexes(FieldChecker fields, List<TopicSpec> allTopics) {
      List<String> topicNames =
          topics != null ? topics : allTopics.stream().map(TopicSpec::name).toList();
      fields.check(!topicNames.isEmpty(), "topics", "must not be empty");
      for (String topicName : topicNames) {
        fields.check(
            allTopics.stream().anyMatch(topic -> topic.matchesName(topicName)),
            "topics",
            "no topic is named \"" + topicName + "\"");
      }
      return IntStream.range(0, allTopics.size())
          .filter(index -> topicNames.stream().anyMatch(allTopics.get(index)::matchesName))
          .boxed()
          .toList();
    }
  }

  /** Returns false if the class stays behind by design until the load has ended. */
  public boolean shouldCatchUp() {
    return lag.isZero()
        && maxRecordsPerSecond == 0
        && start != Start.READ_BACK
        && restartDowntime.isZero();
  }

  /** Returns the time at which the class joins or, after a downtime, resumes. */
  public Duration getBacklogEnd() {
    return downtime == null ? joinTime : downtime.resumeTime();
  }

  /** Returns false if the class falls behind by design, which keeps it out of headline latency. */
  public boolean isHeadline() {
    return shouldCatchUp()
        && downtime == null
        && (start == Start.LATEST || (start == Start.EARLIEST && joinTime.isZero()));
  }
}
