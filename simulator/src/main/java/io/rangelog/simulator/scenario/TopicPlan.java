package io.rangelog.simulator.scenario;

import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.HistoryTopic;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The settings of one topic, and the number of distinct keys that its writers use. */
public record TopicPlan(
    HistoryTopic topic,
    int rangeCount,
    boolean autoscale,
    double splitRecordsPerSecond,
    int keyCount) {

  static TopicPlan draw(RandomGenerator random, String name, int minRangeCount) {
    long retentionMillis =
        Draws.drawChance(random, 0.3)
            ? Draws.drawLogUniform(random, 5_000, 40_000)
            : TimeUnit.DAYS.toMillis(7);
    return new TopicPlan(
        new HistoryTopic(name, TimeUnit.MILLISECONDS.toNanos(retentionMillis)),
        Draws.drawCount(random, minRangeCount, 12),
        Draws.drawChance(random, 0.7),
        Draws.drawLogUniform(random, 2, 100),
        Draws.drawCount(random, 2, 300));
  }

  TopicPlan limitRetention(long maxRetentionNanos) {
    return new TopicPlan(
        new HistoryTopic(topic.name(), Math.min(topic.retentionNanos(), maxRetentionNanos)),
        rangeCount,
        autoscale,
        splitRecordsPerSecond,
        keyCount);
  }

  /** Adds the local retention of the run with {@code seed}, if that has an archive. */
  public TopicSettings createSettings(long seed) {
    TopicSettings.Builder settings = createSettings().toBuilder();
    ArchivePlan.draw(seed)
        .ifPresent(plan -> settings.setLocalRetentionMillis(plan.localRetentionMillis()));
    return settings.build();
  }

  public TopicSettings createSettings() {
    return TopicSettings.newBuilder()
        .setRetentionMillis(TimeUnit.NANOSECONDS.toMillis(topic.retentionNanos()))
        .setAutoscale(autoscale)
        .setSplitRecordsPerSecond(splitRecordsPerSecond)
        .build();
  }
}
