package io.rangelog.bench.scenario;

import io.rangelog.client.ForwardingMode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When records are sent, and by how many threads, clients and producer IDs.
 *
 * @param producerIdCount the count of producer IDs per topic
 * @param dropsBacklog whether records that are still unsent at the end of the load are dropped
 * @param alwaysLinger the clients' setting of that name
 * @param forwarding the clients' {@code forwardingMode}
 */
public record LoadSpec(
    List<RatePoint> ratePoints,
    List<Burst> bursts,
    Arrivals arrivals,
    int threadCount,
    int clientCount,
    int producerIdCount,
    Duration sendTimeout,
    int sendBufferBytes,
    boolean dropsBacklog,
    boolean alwaysLinger,
    ForwardingMode forwarding) {

  public static final int MAX_PRODUCER_ID_COUNT = 1 << 22;

  /** The distribution of the time between two records. */
  public enum Arrivals {
    POISSON,
    UNIFORM
  }

  /** A point of the rate curve, which is linear between points and constant outside them. */
  public record RatePoint(Duration time, double recordsPerSecond) {
    static final class Json {
      Duration at = Duration.ZERO;
      @Nullable Double recordsPerSecond;

      RatePoint createPoint(FieldChecker fields) {
        return new RatePoint(
            at, fields.requireNumber("recordsPerSecond", recordsPerSecond, 0, 1e8));
      }
    }
  }

  /** Multiplies the rate for {@code duration}; a zero {@code period} makes it happen once. */
  public record Burst(Duration time, Duration duration, Duration period, double multiplier) {
    static final class Json {
      @Nullable Duration at;
      @Nullable Duration duration;
      Duration every = Duration.ZERO;
      @Nullable Double multiplier;

      Burst createBurst(FieldChecker fields) {
        return new Burst(
            fields.requireValue("at", at),
            fields.requirePositive("duration", duration),
            every,
            fields.requireNumber("multiplier", multiplier, 0, 1000));
      }
    }

    boolean isActive(long timeNanos) {
      long elapsedNanos = timeNanos - time.toNanos();
      return elapsedNanos >= 0
          && (period.isZero() ? elapsedNanos : elapsedNanos % period.toNanos())
              < duration.toNanos();
    }
  }

  /** Returns the end of the last burst that happens only once, or zero. */
  public Duration getLastBurstEnd() {
    return bursts.stream()
        .filter(burst -> burst.period().isZero())
        .map(burst -> burst.time().plus(burst.duration()))
        .max(Duration::compareTo)
        .orElse(Duration.ZERO);
  }

  static final class Json {
    List<RatePoint.Json> rate = List.of();
    List<Burst.Json> bursts = List.of();
    Arrivals arrivals = Arrivals.POISSON;
    int threads = 1;
    @Nullable Integer clients;
    @Nullable Integer producerIds;
    Duration sendTimeout = Duration.ofSeconds(60);
    int sendBufferBytes = 64 << 20;
    boolean dropBacklog;
    boolean alwaysLinger;
    ForwardingMode forwarding = ForwardingMode.LINK_PER_RACK;

    LoadSpec createSpec(FieldChecker fields) {
      List<RatePoint> points = fields.requireElements("rate", rate, RatePoint.Json::createPoint);
      for (int i = 1; i < points.size(); i++) {
        fields.check(
            points.get(i).time().compareTo(points.get(i - 1).time()) >= 0,
            "rate[" + i + "].at",
            "must not be before the previous point");
      }
      int threadCount = fields.requireInteger("threads", threads, 1, 64);
      int clientCount =
          clients == null ? threadCount : fields.requireInteger("clients", clients, 1, 10_000);
      int minIdCount = Math.max(threadCount, clientCount);
      return new LoadSpec(
          points,
          fields.convertElements("bursts", bursts, Burst.Json::createBurst),
          arrivals,
          threadCount,
          clientCount,
          producerIds == null
              ? minIdCount
              : fields.requireInteger(
                  "producerIds", producerIds, minIdCount, MAX_PRODUCER_ID_COUNT),
          fields.requirePositive("sendTimeout", sendTimeout),
          fields.requireInteger("sendBufferBytes", sendBufferBytes, 1, Integer.MAX_VALUE),
          dropBacklog,
          alwaysLinger,
          forwarding);
    }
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
        sendBufferBytes,
        dropsBacklog,
        alwaysLinger,
        forwarding);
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
