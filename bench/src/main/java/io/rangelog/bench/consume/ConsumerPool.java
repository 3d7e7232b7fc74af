package io.rangelog.bench.consume;

import io.rangelog.bench.check.DeliveryChecker;
import io.rangelog.bench.check.RunVerifier;
import io.rangelog.bench.check.Stamp;
import io.rangelog.bench.check.StartBounds;
import io.rangelog.bench.check.TopicLedger;
import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.Driver.StartPoint;
import io.rangelog.bench.driver.DriverConsumer;
import io.rangelog.bench.measure.BoundaryLatency;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.ConsumerClass;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.GroupSpec;
import io.rangelog.bench.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Starts every worker at its join time, and owns their threads. */
public final class ConsumerPool implements AutoCloseable {
  /** The largest difference between this clock and a broker's that a start by time tolerates. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(250);

  /** The consumers of one class in one generator process, and their restarts. */
  public record ClassCounts(int consumerCount, long restartCount, long midBatchRestartCount) {
    public ClassCounts addCounts(ClassCounts other) {
      return new ClassCounts(
          consumerCount + other.consumerCount,
          restartCount + other.restartCount,
          midBatchRestartCount + other.midBatchRestartCount);
    }
  }

  private final Scenario scenario;
  private final GeneratorShare share;
  private final List<Driver.Topic> topics;
  private final List<TopicLedger> ledgers;
  private final RunVerifier verifier;
  private final Timeline timeline;
  private final WorkerContext context;
  private final ExecutorService executor;
  private final ThreadLocal<BatchProcessor.ThreadState> threadStates;
  private final Queue<ConsumerPoller> workers = new ConcurrentLinkedQueue<>();
  private final Map<Integer, DeliveryChecker> checkersByIndex = new ConcurrentHashMap<>();
  private final CountDownLatch clockStarted = new CountDownLatch(1);
  private final CountDownLatch readBackStarted = new CountDownLatch(1);

  /** Creates the threads. {@code topics} and {@code ledgers} follow the scenario's order. */
  public ConsumerPool(
      Scenario scenario,
      GeneratorShare share,
      List<Driver.Topic> topics,
      List<TopicLedger> ledgers,
      RunVerifier verifier,
      RunClock clock,
      Timeline timeline,
      BoundaryLatency boundaryLatency,
      Violations violations) {
    this.scenario = scenario;
    this.share = share;
    this.topics = topics;
    this.ledgers = ledgers;
    this.verifier = verifier;
    this.timeline = timeline;
    context = new WorkerContext(clock, violations);
    int threadCount = scenario.consumers().threadCount();
    // Any thread serves any worker, so one that waits for a core holds up only its current batch.
    // The queue holds at most one task per worker. A callback after close is discarded.
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("bench-consumer-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    threadStates =
        ThreadLocal.withInitial(
            () -> new BatchProcessor.ThreadState(boundaryLatency.createLog(), timeline));
  }

  /**
   * Returns when this process's workers that join at time 0 have consumers. None polls before
   * start.
   */
  public void openWorkers(List<WorkerPlan> allPlans) throws InterruptedException {
    List<WorkerPlan> plans =
        allPlans.stream().filter(plan -> share.ownsItem(plan.checkerIndex())).toList();
    CountDownLatch initialWorkers =
        new CountDownLatch((int) plans.stream().filter(ConsumerPool::isInitial).count());
    context.absentWorkerCount.set(plans.size());
    for (int i = 0; i < plans.size(); i++) {
      int workerIndex = i;
      WorkerPlan plan = plans.get(i);
      context.runBlocking(
          "start of " + plan.name(),
          () -> {
            ConsumerPoller worker;
            try {
              worker = joinWorker(plan, workerIndex);
            } finally {
              if (isInitial(plan)) {
                initialWorkers.countDown();
              }
            }
            workers.add(worker);
            clockStarted.await();
            worker.activate();
            context.absentWorkerCount.decrementAndGet();
          });
    }
    initialWorkers.await();
  }

  /** Lets the workers poll. The run's clock must have started. */
  public void start() {
    clockStarted.countDown();
  }

  /** Lifts every lag, rate limit and restart. */
  public void startDrain() {
    context.isDraining = true;
  }

  /** Lets the read-back classes join. */
  public void startReadBack() {
    readBackStarted.countDown();
  }

  /** Returns the count of workers that have not joined yet or are restarting. */
  public int getAbsentWorkerCount() {
    return context.absentWorkerCount.get();
  }

  public int getCursorMaxBytes() {
    return context.cursorMaxBytes.intValue();
  }

  public ClassCounts countClassMembers(ConsumerClass spec) {
    List<ConsumerPoller> members =
        workers.stream().filter(worker -> worker.getConsumerClass().equals(spec)).toList();
    return new ClassCounts(
        members.size(),
        members.stream().mapToLong(ConsumerPoller::getRestartCount).sum(),
        members.stream().mapToLong(ConsumerPoller::getMidBatchRestartCount).sum());
  }

  /** Returns when no worker is running. The consumers close with the driver. */
  @Override
  public void close() {
    context.stop();
    executor.close();
  }

  private static boolean isInitial(WorkerPlan plan) {
    ConsumerClass spec = plan.consumerClass();
    return spec.joinTime().isZero() && spec.start() != ConsumerClass.Start.TIME;
  }

  /**
   * Opens a worker's consumer between two copies of the ledger. The start time is read from the
   * clock between them, so that a late wake-up widens the bounds instead of falsifying them.
   */
  private ConsumerPoller joinWorker(WorkerPlan plan, int workerIndex) throws InterruptedException {
    ConsumerClass spec = plan.consumerClass();
    TopicLedger ledger = ledgers.get(plan.topicIndex());
    ProcessedStamps processed =
        new ProcessedStamps(() -> Objects.requireNonNull(checkersByIndex.get(plan.checkerIndex())));
    Function<StartPoint, DriverConsumer> opener = createOpener(plan, workerIndex, processed);
    if (spec.start() == ConsumerClass.Start.READ_BACK) {
      readBackStarted.await();
    } else if (!isInitial(plan)) {
      clockStarted.await();
      context.clock.sleepUntil(
          spec.start() == ConsumerClass.Start.TIME
              ? spec.startTime().minus(CLOCK_TOLERANCE)
              : spec.joinTime());
    }
    long[] resolvedBeforeStart = ledger.copyResolvedPrefixLengths();
    record Opened(DriverConsumer consumer, StartBounds bounds) {}
    Opened opened =
        switch (spec.start()) {
          case EARLIEST, READ_BACK ->
              new Opened(
                  opener.apply(new StartPoint.Earliest()), StartBounds.createEarliest(ledger));
          case LATEST -> {
            DriverConsumer consumer = opener.apply(new StartPoint.Latest());
            yield new Opened(
                consumer, new StartBounds(resolvedBeforeStart, ledger.copySentCounts()));
          }
          case TIME -> {
            long epochNanos = RunClock.getEpochNanos() + CLOCK_TOLERANCE.toNanos();
            Thread.sleep(CLOCK_TOLERANCE.multipliedBy(2));
            StartBounds bounds = new StartBounds(resolvedBeforeStart, ledger.copySentCounts());
            context.clock.sleepUntil(spec.joinTime());
            yield new Opened(opener.apply(new StartPoint.AtTime(epochNanos)), bounds);
          }
        };
    return new ConsumerPoller(
        plan,
        context,
        executor,
        opened.consumer(),
        opener,
        createProcessor(plan, opened.bounds(), processed),
        new SplittableRandom(
            scenario.seed() + 1 + (long) workerIndex * share.count() + share.index()));
  }

  private Function<StartPoint, DriverConsumer> createOpener(
      WorkerPlan plan, int workerIndex, ProcessedStamps processed) {
    Driver.Topic topic = topics.get(plan.topicIndex());
    int clientIndex = workerIndex % share.divideCount(scenario.consumers().clientCount());
    int prefetchBytes = plan.consumerClass().prefetchBytes();
    GroupSpec group = plan.consumerClass().group();
    if (group == null) {
      return start -> topic.openConsumer(clientIndex, plan.slice(), start, prefetchBytes);
    }
    Driver.GroupMember member =
        new Driver.GroupMember(
            "service-" + plan.checkerIndex(),
            group.hasStableNames() ? "worker-" + workerIndex : "",
            group.commitInterval(),
            processed::takeRefusalHandler);
    return _ -> topic.joinGroup(clientIndex, plan.slice(), member, prefetchBytes);
  }

  private DeliveryChecker createChecker(WorkerPlan plan, StartBounds bounds) {
    boolean isGroup = plan.consumerClass().group() != null;
    DeliveryChecker checker =
        new DeliveryChecker(
            isGroup ? "the group of " + plan.name() : plan.name(),
            ledgers.get(plan.topicIndex()),
            plan.keyHashes(),
            plan.slice().filterValues(),
            bounds,
            context.violations);
    if (isGroup) {
      checker.deferDuplicateCheck();
    }
    verifier.addChecker(checker);
    return checker;
  }

  private BatchProcessor createProcessor(
      WorkerPlan plan, StartBounds bounds, ProcessedStamps processed) {
    TopicLedger ledger = ledgers.get(plan.topicIndex());
    DeliveryChecker checker =
        checkersByIndex.computeIfAbsent(plan.checkerIndex(), _ -> createChecker(plan, bounds));
    Stamp stamp = new Stamp(scenario.topics().get(plan.topicIndex()).valueFormat());
    int threadCount = scenario.load().threadCount();
    IntPredicate isOwnLane =
        share.count() == 1
            ? _ -> false
            : laneId -> ledger.findGeneratorIndex(laneId) / threadCount == share.index();
    return new BatchProcessor(
        plan,
        stamp,
        checker,
        timeline.getReplay(plan.consumerClass()),
        isOwnLane,
        threadStates::get,
        plan.consumerClass().group() == null ? null : processed);
  }
}
