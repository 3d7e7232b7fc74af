package io.rangelog.bench.measure;

import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.Driver.Seal;
import io.rangelog.bench.driver.Driver.TopicCounts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Follows the topics' counters and seal logs. One thread polls; any thread reads. */
public final class RangeMonitor {
  private static final long SPLIT_WINDOW_NANOS = 120_000_000_000L;

  /** A seal at a time of the run's clock. */
  public record TimedSeal(int topicIndex, long firstHash, long lastHash, long timeNanos) {}

  private record Sample(long startNanos, long splitCount) {}

  private final List<Driver.Topic> topics;
  private final RunClock clock;
  private final Consumer<TimedSeal> sealListener;
  private final List<TopicCounts> countsByTopic;
  private final long[] lastSealNumbers;
  // The counters are 0 when the topics are created, just before time 0.
  private final Queue<Sample> recentSamples = new ArrayDeque<>(List.of(new Sample(0, 0)));
  private TopicCounts counts = TopicCounts.ZERO;
  private int maxRangeCount;
  private long maxSplitsIn120Seconds;
  private long missedSealCount;

  public RangeMonitor(List<Driver.Topic> topics, RunClock clock, Consumer<TimedSeal> sealListener) {
    this.topics = topics;
    this.clock = clock;
    this.sealListener = sealListener;
    countsByTopic = new ArrayList<>(Collections.nCopies(topics.size(), TopicCounts.ZERO));
    lastSealNumbers = new long[topics.size()];
  }

  /** Reads every topic's counters and new seals. It blocks, and passes the driver's errors on. */
  public void pollTopics() {
    long startNanos = clock.getNanos();
    for (int i = 0; i < topics.size(); i++) {
      TopicCounts topicCounts = topics.get(i).getCounts();
      if (!topicCounts.equals(countsByTopic.get(i))) {
        readSeals(i);
        countsByTopic.set(i, topicCounts);
      }
    }
    addSample(
        startNanos,
        clock.getNanos(),
        countsByTopic.stream().reduce(TopicCounts.ZERO, TopicCounts::add));
  }

  public synchronized TopicCounts getCounts() {
    return counts;
  }

  public synchronized int getMaxRangeCount() {
    return maxRangeCount;
  }

  /** Returns a lower bound that is exact to within the polling interval. */
  public synchronized long getMaxSplitsIn120Seconds() {
    return maxSplitsIn120Seconds;
  }

  /** Returns the count of seals that left the brokers' bounded log before they were read. */
  public synchronized long getMissedSealCount() {
    return missedSealCount;
  }

  synchronized void addSample(long startNanos, long endNanos, TopicCounts totals) {
    counts = totals;
    maxRangeCount = Math.max(maxRangeCount, totals.rangeCount());
    recentSamples.removeIf(sample -> sample.startNanos() < endNanos - SPLIT_WINDOW_NANOS);
    recentSamples.add(new Sample(startNanos, totals.splitCount()));
    maxSplitsIn120Seconds =
        Math.max(maxSplitsIn120Seconds, totals.splitCount() - recentSamples.element().splitCount());
  }

  private void readSeals(int topicIndex) {
    Driver.Topic topic = topics.get(topicIndex);
    for (Seal seal : topic.listSeals(lastSealNumbers[topicIndex])) {
      synchronized (this) {
        missedSealCount += seal.number() - lastSealNumbers[topicIndex] - 1;
      }
      lastSealNumbers[topicIndex] = seal.number();
      sealListener.accept(
          new TimedSeal(
              topicIndex,
              seal.interval().first(),
              seal.interval().last(),
              clock.convertEpochNanos(seal.epochNanos())));
    }
  }
}
