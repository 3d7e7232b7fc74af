package io.rangelog.bench.load;

import java.util.stream.IntStream;
import io.rangelog.bench.check.TopicLedger;
import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.measure.LatencySeries;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.KeySpec;
import io.rangelog.bench.scenario.LoadSpec;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.TopicSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The threads that send a scenario's records. */
public final class LoadGenerator {
  private static final long MAX_PARK_NANOS = 50_000_000;

  private final Scenario scenario;
  private final RunClock clock;
  private final WeightedChoice topicChoice;
  private final Map<KeySpec.Zipf, WeightedChoice> zipfDistributions = new HashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder sentBytes = new LongAdder();
  private long endNanos;
  private volatile boolean isStopped;

  /** Creates every producer. {@code topics} and {@code ledgers} follow the scenario's order. */
  public LoadGenerator(
      Scenario scenario,
      Driver driver,
      List<Driver.Topic> topics,
      List<TopicLedger> ledgers,
      RunClock clock,
      Timeline timeline,
      Violations violations) {
    this.scenario = scenario;
    this.clock = clock;
    endNanos = scenario.duration().toNanos();
    topicChoice = new WeightedChoice(topics.size(), index -> scenario.topics().get(index).weight());
    List<SendTracker> trackers =
        Stream.generate(timeline.getAcknowledgement()::createRecorder)
            .limit(scenario.load().clientCount())
            .map(
                recorder ->
                    new SendTracker(
                        clock, recorder, violations, scenario.schedule().injectsQuorumLoss()))
            .toList();
    SplittableRandom seeds = new SplittableRandom(scenario.seed());
    for (int threadIndex = 0; threadIndex < scenario.load().threadCount(); threadIndex++) {
      List<TopicSender> senders = new ArrayList<>();
      for (int i = 0; i < topics.size(); i++) {
        TopicSpec spec = scenario.topics().get(i);
        senders.add(
            new TopicSender(
                spec,
                threadIndex,
                ledgers.get(i),
                driver::hashKey,
                createProducers(topics.get(i), threadIndex, trackers),
                createKeySources(spec, threadIndex)));
      }
      SplittableRandom random = seeds.split();
      LatencySeries.Recorder delays = timeline.getSchedulingDelay().createRecorder();
      threads.add(
          Thread.ofPlatform()
              .name("bench-generator-" + threadIndex)
              .daemon()
              .uncaughtExceptionHandler((thread, e) -> violations.addFailure(thread.getName(), e))
              .unstarted(() -> sendRecords(senders, random, delays)));
    }
  }

  public void start() {
    threads.forEach(Thread::start);
  }

  /** Drops the records that are not sent yet. */
  public void stop() {
    endNanos = Math.min(endNanos, clock.getNanos());
    isStopped = true;
  }

  /** Returns the end of the schedule, or the time of {@link #stop} if that is earlier. */
  public long getEndNanos() {
    return endNanos;
  }

  public boolean isFinished() {
    return threads.stream().noneMatch(Thread::isAlive);
  }

  /** Returns the key and value bytes that the finished threads sent. */
  public long getSentBytes() {
    return sentBytes.sum();
  }

  private void sendRecords(
      List<TopicSender> senders, SplittableRandom random, LatencySeries.Recorder delays) {
    ArrivalSchedule schedule =
        new ArrivalSchedule(scenario.load(), scenario.duration().toNanos(), random.split());
    long sizeBytes = 0;
    long scheduledNanos = schedule.drawNextNanos();
    while (scheduledNanos != ArrivalSchedule.END && !isStopped) {
      long nowNanos = clock.getNanos();
      if (nowNanos < scheduledNanos) {
        LockSupport.parkNanos(Math.min(MAX_PARK_NANOS, scheduledNanos - nowNanos));
        continue;
      }
      delays.recordLatency(nowNanos, scheduledNanos);
      sizeBytes += senders.get(topicChoice.drawIndex(random)).sendRecord(scheduledNanos, random);
      scheduledNanos = schedule.drawNextNanos();
    }
    sentBytes.add(sizeBytes);
  }

  /** Gives producer ID p to thread p mod threadCount and to client p mod clientCount. */
  private List<TopicSender.Sender> createProducers(
      Driver.Topic topic, int threadIndex, List<SendTracker> trackers) {
    LoadSpec load = scenario.load();
    // Each creation waits for its client's thread, so 500,000 in sequence take minutes.
    return IntStream.range(0, load.producerIdCount())
        .parallel()
        .filter(id -> id % load.threadCount() == threadIndex)
        .map(id -> id % load.clientCount())
        .mapToObj(index -> new TopicSender.Sender(topic.createProducer(index), trackers.get(index)))
        .toList();
  }

  private List<KeySource> createKeySources(TopicSpec topic, int threadIndex) {
    int threadCount = scenario.load().threadCount();
    return topic.keys().stream()
        .map(spec -> KeySource.create(spec, threadIndex, threadCount, this::getZipfDistribution))
        .toList();
  }

  private WeightedChoice getZipfDistribution(KeySpec.Zipf spec) {
    return zipfDistributions.computeIfAbsent(
        spec, _ -> WeightedChoice.createZipf(spec.keyCount(), spec.exponent()));
  }
}
