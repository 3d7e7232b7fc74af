package io.rangelog.simulator.scale;

import io.rangelog.simulated.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The scenarios of the scale measurements. An instance runs one of them, once. */
final class ScaleRun {
  private static final double BASE_PEAK_FRACTION = 0.1;
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

  /** Rolls each stream every 30 s, and keeps the simulated disks small. */
  private static final Duration CHURN_RETENTION = Duration.ofMinutes(2);

  private static final int DAYS_PER_WEEK = 7;

  private final ClusterShape shape;
  private final ScaleCluster cluster;
  private final ClusterLoad load;
  private final PeriodMeter meter;
  private final RandomGenerator random;

  ScaleRun(ClusterShape shape, Consumer<PeriodReport> listener) {
    this.shape = shape;
    cluster = new ScaleCluster(shape);
    load = new ClusterLoad(shape, cluster);
    meter = new PeriodMeter(shape.brokerCount(), cluster, load, listener);
    random = cluster.getScheduler().splitRandom();
  }

  /** What a rack loss affected, and the count of records that were verified. */
  record RackLossResult(long lostRaftLeaderCount, long recordCount) {}

  /** Measures a cluster that has topics but no clients. */
  void runIdle() {
    startCluster(DEFAULT_RETENTION);
    runPeriod("settle", 60);
    runPeriod("idle", 60);
  }

  /**
   * Raises the load tenfold within 30 s, cuts off the rack with the most Raft leaders at the peak,
   * and reconnects it after {@code outageSeconds}.
   */
  RackLossResult runRackLoss(int forcedSplitCount, int outageSeconds) {
    runSurge();
    if (forcedSplitCount > 0) {
      load.forceSplits(forcedSplitCount);
      meter.endPeriod("forced-split");
    }
    runPeriod("peak", 10);

    long[] raftLeaderCounts = new long[ClusterShape.RACK_COUNT];
    cluster
        .getLeaderIdsByGroup()
        .values()
        .forEach(id -> raftLeaderCounts[ScaleCluster.getRack(id)]++);
    int rack =
        IntStream.range(0, raftLeaderCounts.length)
            .boxed()
            .max(Comparator.comparingLong(index -> raftLeaderCounts[index]))
            .orElseThrow();
    cluster.isolateRack(rack, List.of(ClusterLoad.CLIENT_HOST));
    runPeriod("rack-loss", 5);
    runPeriod("replacement", outageSeconds - 15);
    runPeriod("two-racks", 10);
    cluster.getNetwork().heal();
    runPeriod("rack-return", 5);
    runPeriod("rebalance", 55);
    runPeriod("three-racks", 10);
    return new RackLossResult(raftLeaderCounts[rack], load.finishLoad());
  }

  /**
   * Runs days of about four minutes. Each has a swing to a random peak and back, a graceful restart
   * and a crash, and each seventh a rack outage. Returns the count of records that were verified.
   */
  long runChurn(int dayCount) {
    startCluster(CHURN_RETENTION);
    load.startLoad();
    for (int day = 1; day <= dayCount; day++) {
      double peakFraction = random.nextDouble(0.5, 1);
      rampLoad(BASE_PEAK_FRACTION, peakFraction, 30);
      restartBroker(random.nextInt(shape.brokerCount()), cluster::stopBroker);
      restartBroker(random.nextInt(shape.brokerCount()), cluster::killBroker);
      if (day % DAYS_PER_WEEK == 0) {
        cluster.isolateRack(
            random.nextInt(ClusterShape.RACK_COUNT), List.of(ClusterLoad.CLIENT_HOST));
        runSeconds(20);
        cluster.getNetwork().heal();
      }
      runPeriod("peak-" + day, 20);
      rampLoad(peakFraction, BASE_PEAK_FRACTION, 30);
      runPeriod("night-" + day, 120);
    }
    return load.finishLoad();
  }

  /**
   * Slows the CPUs of the last {@code slowCount} brokers to {@code speed} for 70 s at the peak.
   * Returns the count of records that were verified.
   */
  long runSlowBrokers(int slowCount, double speed) {
    runSurge();
    runPeriod("peak", 10);
    int firstSlowId = shape.brokerCount() - slowCount;
    IntStream.range(firstSlowId, shape.brokerCount()).forEach(id -> cluster.setCpuSpeed(id, speed));
    runPeriod("slowdown", 10);
    runPeriod("slow", 10);
    runPeriod("still-slow", 50);
    return load.finishLoad();
  }

  /**
   * Gives each broker a random speed from {@code minSpeed} to 1. It runs the peak, {@code
   * overloadFactor} times the peak for 20 s, and the peak again. Returns the count of verified
   * records.
   */
  long runOverload(double minSpeed, double overloadFactor) {
    startCluster(DEFAULT_RETENTION);
    IntStream.range(0, shape.brokerCount())
        .forEach(id -> cluster.setCpuSpeed(id, minSpeed + (1 - minSpeed) * random.nextDouble()));
    load.startLoad();
    rampLoad(BASE_PEAK_FRACTION, 1, 10);
    meter.endPeriod("surge");
    runPeriod("settle", 30);
    runPeriod("peak", 60);
    load.setPeakFraction(overloadFactor);
    runPeriod("overload-1", 10);
    runPeriod("overload-2", 10);
    load.setPeakFraction(BASE_PEAK_FRACTION);
    for (int index = 1; index <= 6; index++) {
      runPeriod("drain-" + index, 5);
    }
    load.setPeakFraction(1);
    runPeriod("peak-again", 30);
    return load.finishLoad();
  }

  /** Restarts each broker gracefully at the peak. Returns the count of verified records. */
  long runRollingRestart(int restartCount) {
    runSurge();
    runPeriod("peak", 10);
    for (int index = 0; index < restartCount; index++) {
      restartBroker(index % shape.brokerCount(), cluster::stopBroker);
    }
    meter.endPeriod("restarts");
    runPeriod("restarted", 20);
    return load.finishLoad();
  }

  /** Cuts the power of all brokers at the peak. Returns the count of verified records. */
  long runPowerLoss(int outageSeconds) {
    runSurge();
    IntStream.range(0, shape.brokerCount()).forEach(cluster::losePower);
    runSeconds(outageSeconds);
    IntStream.range(0, shape.brokerCount()).forEach(cluster::startBroker);
    runPeriod("power-loss", 5);
    runPeriod("catch-up", 15);
    runPeriod("restarted", 10);
    return load.finishLoad();
  }

  /**
   * Cuts the power of all brokers at the peak, and starts two thirds of them after {@code
   * outageSeconds}. The others follow within {@code startSeconds}. Returns the count of verified
   * records.
   */
  long runUnevenRestart(int outageSeconds, int startSeconds) {
    startCluster(DEFAULT_RETENTION);
    load.startLoad();
    load.setPeakFraction(1);
    runPeriod("peak", 2);
    List<Integer> brokerIds =
        new ArrayList<>(IntStream.range(0, shape.brokerCount()).boxed().toList());
    brokerIds.forEach(cluster::losePower);
    runSeconds(outageSeconds);
    Collections.shuffle(brokerIds, random);
    int lateCount = brokerIds.size() / 3;
    brokerIds.subList(lateCount, brokerIds.size()).forEach(cluster::startBroker);
    for (int brokerId : brokerIds.subList(0, lateCount)) {
      cluster.getScheduler().runFor(TimeUnit.SECONDS.toNanos(startSeconds) / lateCount);
      cluster.startBroker(brokerId);
    }
    meter.endPeriod("restart");
    runPeriod("reopening", 4);
    runPeriod("drain", 32);
    return load.finishLoad();
  }

  /** Raises the load tenfold within 30 s. Returns the count of verified records. */
  long runSurgeAndPeak() {
    runSurge();
    runPeriod("peak", 10);
    return load.finishLoad();
  }

  private void runSurge() {
    startCluster(DEFAULT_RETENTION);
    load.startLoad();
    load.setPeakFraction(BASE_PEAK_FRACTION);
    runPeriod("base", 20);
    rampLoad(BASE_PEAK_FRACTION, 1, 30);
    meter.endPeriod("surge");
  }

  /** Returns the virtual time in milliseconds and the running event loop, for a log line. */
  String formatContext() {
    Scheduler scheduler = cluster.getScheduler();
    return scheduler.getNowNanos() / 1_000_000 + " " + scheduler.getCurrentLoop();
  }

  private void startCluster(Duration retention) {
    cluster.formCluster();
    meter.endPeriod("formation");
    runPeriod("placement", 15);
    load.createTopics(retention);
    runPeriod("creation", 1);
  }

  private void restartBroker(int brokerId, IntConsumer stopAction) {
    stopAction.accept(brokerId);
    runSeconds(10);
    cluster.startBroker(brokerId);
    runSeconds(5);
  }

  private void rampLoad(double startFraction, double endFraction, int seconds) {
    for (int second = 1; second <= seconds; second++) {
      load.setPeakFraction(startFraction + (endFraction - startFraction) * second / seconds);
      runSeconds(1);
    }
  }

  private void runPeriod(String name, int seconds) {
    runSeconds(seconds);
    meter.endPeriod(name);
  }

  private void runSeconds(int seconds) {
    cluster.getScheduler().runFor(TimeUnit.SECONDS.toNanos(seconds));
  }
}
