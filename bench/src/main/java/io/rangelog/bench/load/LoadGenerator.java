package io.rangelog.bench.load;

import io.rangelog.bench.check.TopicLedger;
import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.measure.LatencySeries;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.GeneratorShare;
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
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The threads that send a scenario's records. */
public final class LoadGenerator {
  private static final long MAX_PARK_NANOS = 50_000_000;

  private final Scenario scenario;
  private final GeneratorShare share;
  private final RunClock clock;
  private final Violations violations;
  private final FailedSendCounter failedSends = new FailedSendCounter();
  private final WeightedChoice topicChoice;
  private final Map<KeySpec.Zipf, WeightedChoice> zipfDistributions = new HashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder sentBytes = new LongAdder();
  private long endNanos;
  private volatile boolean isStopped;

  /** Creates every producer. {@code topics} and {@code ledgers} follow the scenario's order. */
  public LoadGenerator(
      Scenario scenario,
      GeneratorShare share,
      Driver driver,
      List<Driver.Topic> topics,
      List<TopicLedger> ledgers,
      RunClock clock,
      Timeline timeline,
      Violations violations) {
    this.scenario = scenario;
    this.share = share;
    this.clock = clock;
    this.violations = violations;
    endNanos = scenario.duration().toNanos();
    topicChoice = new WeightedChoice(topics.size(), index -> scenario.topics().get(index).weight());
    List<SendTracker> trackers =
        Stream.generate(timeline.getAcknowledgement()::createRecorder)
            .limit(share.divideCount(scenario.load().clientCount()))
            .map(
                recorder ->
                    new SendTracker(
                        clock, recorder, violations, failedSends, scenario.allowsFailedSends()))
            .toList();
    SplittableRandom seeds = new SplittableRandom(scenario.seed() + ((long) share.index() << 32));
    for (int threadIndex = 0; threadIndex < scenario.load().threadCount(); threadIndex++) {
      List<TopicLoadSender> senders = new ArrayList<>();
      for (int i = 0; i < topics.size(); i++) {
        TopicSpec spec = scenario.topics().get(i);
        senders.add(
            new TopicLoadSender(
                spec,
                share,
                share.index() * scenario.load().threadCount() + threadIndex,
                ledgers.get(i),
                driver::hashKey,
                createProducers(topics.get(i), i, threadIndex, trackers),
                createKeySources(spec, threadIndex)));
      }
      addThread(
          scenario.load(), random -> senders.get(topicChoice.drawIndex(random)), seeds, timeline);
      for (int i = 0; i < topics.size(); i++) {
        TopicLoadSender sender = senders.get(i);
        Double rate = scenario.topics().get(i).recordsPerSecond();
        if (rate != null) {
          addThread(scenario.load().withConstantRate(rate), _ -> sender, seeds, timeline);
        }
      }
    }
  }

  private void addThread(
      LoadSpec load,
      Function<SplittableRandom, TopicLoadSender> senderChoice,
      SplittableRandom seeds,
      Timeline timeline) {
    SplittableRandom random = seeds.split();
    LatencySeries.Recorder delays = timeline.getSchedulingDelay().createRecorder();
    threads.add(
        Thread.ofPlatform()
            .name("bench-generator-" + threads.size())
            .daemon()
            .uncaughtExceptionHandler((thread, e) -> violations.addFailure(thread.getName(), e))
            .unstarted(() -> sendRecords(load, senderChoice, random, delays)));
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

  public Map<String, Long> getFailedSendCounts() {
    return failedSends.getCounts();
  }

  /** Returns the key and value bytes that the finished threads sent. */
  public long getSentBytes() {
    return sentBytes.sum();
  }

  private void sendRecords(
      LoadSpec load,
      Function<SplittableRandom, TopicLoadSender> senderChoice,
      SplittableRandom random,
      LatencySeries.Recorder delays) {
    ArrivalSchedule schedule =
        new ArrivalSchedule(
            load,
            scenario.load().threadCount() * share.count(),
            scenario.duration().toNanos(),
            random.split());
    long sizeBytes = 0;
    long scheduledNanos = schedule.drawNextNanos();
    while (scheduledNanos != ArrivalSchedule.END && !isStopped) {
      long nowNanos = clock.getNanos();
      if (nowNanos < scheduledNanos) {
        LockSupport.parkNanos(Math.min(MAX_PARK_NANOS, scheduledNanos - nowNanos));
        continue;
      }
      if (load.dropsBacklog() && nowNanos > scenario.duration().toNanos()) {
        break;
      }
      delays.recordLatency(nowNanos, scheduledNanos);
      sizeBytes += senderChoice.apply(random).sendRecord(scheduledNanos, random);
      scheduledNanos = schedule.drawNextNanos();
    }
    sentBytes.add(sizeBytes);
  }

  /** Deals this process's producer IDs, at least one per thread, to its threads and clients. */
  private List<TopicLoadSender.Sender> createProducers(
      Driver.Topic topic, int topicIndex, int threadIndex, List<SendTracker> trackers) {
    int threadCount = scenario.load().threadCount();
    int totalCount = scenario.getProducerIdCount(scenario.topics().get(topicIndex));
    int producerCount = Math.max(threadCount, share.divideCount(totalCount));
    // Topics with few producers would otherwise all use the first clients.
    int firstClientIndex = producerCount < trackers.size() ? topicIndex * producerCount : 0;
    int[] clientIndexes = selectClients(scenario.topics().get(topicIndex), trackers.size());
    // Only a burst of creations on one client shares its lookups of the topic, so they are sorted.
    return IntStream.range(0, producerCount)
        .parallel()
        .filter(id -> id % threadCount == threadIndex)
        .map(id -> clientIndexes[(firstClientIndex + id) % clientIndexes.length])
        .sorted()
        .mapToObj(
            index -> new TopicLoadSender.Sender(topic.createProducer(index), trackers.get(index)))
        .toList();
  }

  /** Of several clients, the last is reserved for the topics with their own rate, if any exist. */
  private int[] selectClients(TopicSpec topic, int clientCount) {
    if (topic.recordsPerSecond() != null) {
      return new int[] {clientCount - 1};
    }
    boolean isLastReserved =
        clientCount > 1
            && scenario.topics().stream().anyMatch(other -> other.recordsPerSecond() != null);
    return IntStream.range(0, isLastReserved ? clientCount - 1 : clientCount).toArray();
  }

  private List<KeySource> createKeySources(TopicSpec topic, int threadIndex) {
    int threadCount = scenario.load().threadCount();
    return topic.keys().stream()
        .map(this::divideKeys)
        .map(spec -> KeySource.create(spec, threadIndex, threadCount, this::getZipfDistribution))
        .toList();
  }

  private KeySpec divideKeys(KeySpec spec) {
    return spec instanceof KeySpec.SlidingWindow(double weight, int keyCount, int recordsPerKey)
        ? new KeySpec.SlidingWindow(weight, share.divideCount(keyCount), recordsPerKey)
        : spec;
  }

  private WeightedChoice getZipfDistribution(KeySpec.Zipf spec) {
    return zipfDistributions.computeIfAbsent(
        spec, _ -> WeightedChoice.createZipf(spec.keyCount(), spec.exponent()));
  }
}
