package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Services that behave alike. Service s reads slice {@code s % sliceCount} of each of its topics,
 * and divides that slice among its workers. Zero turns a limit, lag or restart off.
 *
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
    Start start,
    Duration startTime,
    Duration joinTime,
    double maxRecordsPerSecond,
    Duration lag,
    int prefetchBytes,
    Duration restartInterval,
    Duration restartDowntime) {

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

  static ConsumerClass parse(JsonFields fields, List<TopicSpec> topics, Duration runDuration) {
    List<String> topicNames =
        fields.readStrings("topics", topics.stream().map(TopicSpec::name).toList());
    fields.check(!topicNames.isEmpty(), "topics", "must not be empty");
    for (String name : topicNames) {
      fields.check(
          topics.stream().anyMatch(topic -> topic.matchesName(name)),
          "topics",
          "no topic is named \"" + name + "\"");
    }
    List<Integer> topicIndexes =
        IntStream.range(0, topics.size())
            .filter(index -> topicNames.stream().anyMatch(topics.get(index)::matchesName))
            .boxed()
            .toList();
    Start start = fields.readEnum("start", Start.class, Start.EARLIEST);
    Duration joinTime =
        start == Start.READ_BACK ? runDuration : fields.readDuration("joinAt", Duration.ZERO);
    fields.check(joinTime.compareTo(runDuration) <= 0, "joinAt", "must not be after duration");
    Duration startTime =
        start == Start.TIME ? fields.readDuration("startTime", null) : Duration.ZERO;
    fields.check(startTime.compareTo(joinTime) <= 0, "startTime", "must not be after joinAt");
    for (int index : topicIndexes) {
      Duration retention = topics.get(index).retention();
      fields.check(
          start == Start.LATEST
              || joinTime.isZero()
              || retention == null
              || retention.compareTo(runDuration) > 0,
          "joinAt",
          "a class that replays a backlog needs a topic retention above duration");
    }
    Duration restartInterval = fields.readDuration("restartEvery", Duration.ZERO);
    Duration restartDowntime = fields.readDuration("restartDowntime", Duration.ZERO);
    fields.check(
        restartDowntime.isZero() || restartInterval.isPositive(),
        "restartDowntime",
        "requires restartEvery");
    double maxRecordsPerSecond = fields.readDouble("maxRecordsPerSecond", 0.0, 0, 1e9);
    Duration lag = fields.readDuration("lag", Duration.ZERO);
    boolean isSlow = maxRecordsPerSecond > 0 || lag.isPositive();
    return new ConsumerClass(
        fields.readString("name", null),
        topicIndexes,
        fields.readInt("services", 1, 1, 100_000),
        fields.readInt("slices", 1, 1, 4096),
        fields.readInt("workers", 1, 1, 4096),
        start,
        startTime,
        joinTime,
        maxRecordsPerSecond,
        lag,
        fields.readInt("prefetchBytes", isSlow ? SLOW_PREFETCH_BYTES : 0, 1, Integer.MAX_VALUE),
        restartInterval,
        restartDowntime);
  }

  /** Returns false if the class falls behind by design, which keeps it out of headline latency. */
  public boolean isHeadline() {
    return lag.isZero()
        && maxRecordsPerSecond == 0
        && restartDowntime.isZero()
        && (start == Start.LATEST || (start == Start.EARLIEST && joinTime.isZero()));
  }
}
