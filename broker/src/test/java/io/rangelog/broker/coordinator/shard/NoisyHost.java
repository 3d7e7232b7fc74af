package io.rangelog.broker.coordinator.shard;

import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.protocol.proto.Placement;
import java.util.random.RandomGenerator;

/**
 * Makes a {@link FakeBroker} report like one of the fleet's machines, whose host withholds 0.3 to
 * 2.6 of its 4 cores for 2 to 60 s at a time (journal/planner-stability.md).
 */
final class NoisyHost {
  private static final double CORE_COUNT = 4;
  private static final double FULL_CAPACITY = 75_000;
  private static final double MEAN_QUIET_SECONDS = 40;
  private static final double SYNC_MILLIS = 3;
  private static final double COMMIT_MILLIS = 14;

  /** Sockets and wake-ups keep a loop this busy at any load. */
  private static final int MIN_BUSY_PERCENT = 25;

  // The cores that sockets, deliveries and the tunnel take at any load, and those of the records.
  private static final double FIXED_CORE_COUNT = 1.9;
  private static final double CORES_AT_FULL_CAPACITY = 1.2;

  private final FakeCluster cluster;
  private final FakeBroker broker;
  private final RandomGenerator random;
  private double withheldCoreCount;

  NoisyHost(FakeCluster cluster, FakeBroker broker) {
    this.cluster = cluster;
    this.broker = broker;
    this.random = cluster.scheduler.splitRandom();
    broker.reportModifier = this::addQueueingDelay;
    endEpisode();
  }

  private void startEpisode() {
    setWithheldCoreCount(drawLogUniform(0.3, 2.6));
    cluster.scheduler.schedule((long) (1e9 * drawLogUniform(2, 60)), this::endEpisode);
  }

  private void endEpisode() {
    setWithheldCoreCount(0);
    cluster.scheduler.schedule(
        (long) (1e9 * MEAN_QUIET_SECONDS * random.nextExponential()), this::startEpisode);
  }

  private void setWithheldCoreCount(double count) {
    withheldCoreCount = count;
    broker.capacity = FULL_CAPACITY * (1 - count / CORE_COUNT);
  }

  /** The data loop waits for a core, for 4 ms on a quiet host and for 60 ms on the worst one. */
  private void addQueueingDelay(BrokerReport.Builder report) {
    double work = broker.capacity * report.getUtilizationPercent() / 100;
    double busyFraction =
        (FIXED_CORE_COUNT + CORES_AT_FULL_CAPACITY * work / FULL_CAPACITY)
            / (CORE_COUNT - withheldCoreCount);
    double queueMillis =
        4 * StrictMath.exp(2.7 * (busyFraction - 0.5) + random.nextGaussian(0, 0.4));
    broker.writeDelayNanos = (long) (1e6 * (SYNC_MILLIS + 1.2 * queueMillis));
    int percent =
        report.getDelayNanos() > 0 ? 100 : (int) (100 * queueMillis / (queueMillis + 1.5));
    report
        .setLedLoad(report.getLedLoad() * random.nextGaussian(1, 0.05))
        .setDelayNanos(report.getDelayNanos() + (long) (1e6 * (COMMIT_MILLIS + 2 * queueMillis)))
        .setCommitDelayNanos((long) (1e6 * (COMMIT_MILLIS + queueMillis)))
        .setUtilizationPercent(percent)
        .setBusyPercent(MIN_BUSY_PERCENT + (100 - MIN_BUSY_PERCENT) * report.getBusyPercent() / 100)
        .setBottleneck(
            percent >= BrokerUtilization.SATURATED_PERCENT
                ? Placement.Resource.CPU
                : Placement.Resource.NONE);
  }

  private double drawLogUniform(double min, double max) {
    return min * StrictMath.pow(max / min, random.nextDouble());
  }
}
