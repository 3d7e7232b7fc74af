package io.rangelog.simulator.workload;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.TopicPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Draws the bursts of one writer: pipelined records, a few hot keys, surges and idle periods. */
final class Traffic {
  private final RandomGenerator random;
  private final History history;
  private final TopicPlan plan;
  private final int maxBurstSize;
  private final int maxValueBytes;
  private final long meanRecordGapNanos;
  private double rateFactor = 1;
  private long rateChangeNanos;

  Traffic(RandomGenerator random, History history, TopicPlan plan) {
    this.random = random;
    this.history = history;
    this.plan = plan;
    this.maxBurstSize = Draws.drawCount(random, 1, 40);
    this.maxValueBytes = Draws.drawCount(random, 8, 4096);
    this.meanRecordGapNanos = Draws.drawNanos(random, 30, 300);
  }

  /** Draws a log-uniform key index, which approximates a Zipf distribution. */
  static String drawKey(RandomGenerator random, TopicPlan plan) {
    return formatKey(Draws.drawCount(random, 1, plan.keyCount()));
  }

  static String formatKey(int keyIndex) {
    return "key-" + keyIndex;
  }

  HistoryTopic getTopic() {
    return plan.topic();
  }

  String drawKey() {
    return drawKey(random, plan);
  }

  SentRecord createRecord(String producerName) {
    int valueBytes = Draws.drawCount(random, Integer.BYTES, maxValueBytes);
    SentRecord record = history.createRecord(plan.topic(), producerName, drawKey(), valueBytes);
    // Three of four writers have compressible values.
    if (maxValueBytes % 4 != 0) {
      record.markCompressible();
    }
    return record;
  }

  SentRecord createRecord(String producerName, String key) {
    return history.createRecord(plan.topic(), producerName, key, Integer.BYTES);
  }

  List<SentRecord> createBurst(String producerName) {
    List<SentRecord> records = new ArrayList<>();
    for (int count = 1 + random.nextInt(maxBurstSize); count > 0; count--) {
      records.add(createRecord(producerName));
    }
    return records;
  }

  /** Returns the time until the next burst. Some are short, so that requests overlap in flight. */
  long drawGapNanos(long nowNanos) {
    if (nowNanos >= rateChangeNanos) {
      rateFactor = Draws.drawElement(random, List.of(0.1, 1.0, 1.0, 4.0));
      rateChangeNanos = nowNanos + Draws.drawNanos(random, 2_000, 20_000);
    }
    if (Draws.drawChance(random, 0.4)) {
      return Draws.drawLogUniform(random, 10_000, 5_000_000);
    }
    long maxGapNanos = (long) (meanRecordGapNanos * (maxBurstSize + 1) * 1.6 / rateFactor);
    return random.nextLong(Math.min(maxGapNanos, TimeUnit.SECONDS.toNanos(10)));
  }
}
