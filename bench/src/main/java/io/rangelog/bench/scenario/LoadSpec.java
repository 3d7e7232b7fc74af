package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;

/**
 * When records are sent, and by how many threads, clients and producer IDs.
 *
 * @param producerIdCount the count of producer IDs per topic
 * @param dropsBacklog whether records that are still unsent at the end of the load are dropped
 */
public record LoadSpec(
    List<RatePoint> ratePoints,
    List<Burst> bursts,
    Arrivals arrivals,
    int threadCount,
    int clientCount,
    int producerIdCount,
    Duration sendTimeout,
    boolean dropsBacklog) {

  public static final int MAX_PRODUCER_ID_COUNT = 1 << 22;

  /** The distribution of the time between two records. */
  public enum Arrivals {
    POISSON,
    UNIFORM
  }

  /** A point of the rate curve, which is linear between points and constant outside them. */
  public record RatePoint(Duration time, double recordsPerSecond) {
    static RatePoint parse(JsonFields fields) {
      return new RatePoint(
          fields.readDuration("at", Duration.ZERO),
          fields.readDouble("recordsPerSecond", null, 0, 1e8));
    }
  }

  /** Multiplies the rate for {@code duration}; a zero {@code period} makes it happen once. */
  public record Burst(Duration time, Duration duration, Duration period, double multiplier) {
    static Burst parse(JsonFields fields) {
      return new Burst(
          fields.readDuration("at", null),
          fields.readPositiveDuration("duration", null),
          fields.readDuration("every", Duration.ZERO),
          fields.readDouble("multiplier", null, 0, 1000));
    }

    boolean isActive(long timeNanos) {
      long elapsedNanos = timeNanos - time.toNanos();
      return elapsedNanos >= 0
          && (period.isZero() ? elapsedNanos : elapsedNanos % period.toNanos())
              < duration.toNanos();
    }
  }

  static LoadSpec parse(JsonFields fields) {
    List<RatePoint> points = fields.readObjects("rate", null, RatePoint::parse);
    for (int i = 1; i < points.size(); i++) {
      fields.check(
          points.get(i).time().compareTo(points.get(i - 1).time()) >= 0,
          "rate[" + i + "].at",
          "must not be before the previous point");
    }
    int threadCount = fields.readInt("threads", 1, 1, 64);
    int clientCount = fields.readInt("clients", threadCount, 1, 10_000);
    int minProducerIdCount = Math.max(threadCount, clientCount);
    return new LoadSpec(
        points,
        fields.readObjects("bursts", List.of(), Burst::parse),
        fields.readEnum("arrivals", Arrivals.class, Arrivals.POISSON),
        threadCount,
        clientCount,
        fields.readInt(
            "producerIds", minProducerIdCount, minProducerIdCount, MAX_PRODUCER_ID_COUNT),
        fields.readPositiveDuration("sendTimeout", Duration.ofSeconds(60)),
        fields.readBoolean("dropBacklog", false));
  }

  public LoadSpec withConstantRate(double recordsPerSecond) {
    return new LoadSpec(
        List.of(new RatePoint(Duration.ZERO, recordsPerSecond)),
        List.of(),
        arrivals,
        threadCount,
        clientCount,
        producerIdCount,
        sendTimeout,
        dropsBacklog);
  }

  /** Returns the rate of all threads together at {@code timeNanos}, bursts included. */
  public double getRecordsPerSecond(long timeNanos) {
    double rate = interpolateRate(timeNanos);
    for (Burst burst : bursts) {
      if (burst.isActive(timeNanos)) {
        rate *= burst.multiplier();
      }
    }
    return rate;
  }

  private double interpolateRate(long timeNanos) {
    RatePoint previous = ratePoints.getFirst();
    for (RatePoint next : ratePoints) {
      long startNanos = previous.time().toNanos();
      if (timeNanos >= startNanos && timeNanos < next.time().toNanos()) {
        double fraction = (double) (timeNanos - startNanos) / (next.time().toNanos() - startNanos);
        return previous.recordsPerSecond()
            + fraction * (next.recordsPerSecond() - previous.recordsPerSecond());
      }
      if (timeNanos >= next.time().toNanos()) {
        previous = next;
      }
    }
    return previous.recordsPerSecond();
  }
}
