package io.rangelog.broker.security;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Counts the bytes of each token name on one broker, and applies its {@link Quotas}. Thread-safe.
 */
public final class TokenTraffic {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** An idle token may use the bytes of this duration at once. */
  private static final long BURST_NANOS = NANOS_PER_SECOND;

  /** Further topics are counted without their names, since deleted ones keep their counters. */
  static final int MAX_FLOW_COUNT = 10_000;

  /** {@code topicName} is empty if it is unknown. {@code right} is produce or consume. */
  public record Flow(String tokenName, Right right, String topicName) {}

  private final Map<Flow, LongAdder> bytesByFlow = new ConcurrentHashMap<>();

  /** Per flow without a topic, the monotonic time by which its rate covers all charged bytes. */
  private final Map<Flow, AtomicLong> coveredNanosByFlow = new ConcurrentHashMap<>();

  record Meter(LongAdder bytes, AtomicLong coveredNanos, long bytesPerSecond) {
    /** Returns how long the caller must pause. Pauses end in the order of their charges. */
    long chargeBytes(int sizeBytes, long nowNanos) {
      bytes.add(sizeBytes);
      if (bytesPerSecond == 0) {
        return 0;
      }
      long costNanos = sizeBytes * NANOS_PER_SECOND / bytesPerSecond;
      long endNanos = coveredNanos.updateAndGet(nanos -> Math.max(nanos, nowNanos) + costNanos);
      return Math.max(0, endNanos - nowNanos - BURST_NANOS);
    }
  }

  Meter createMeter(Grant grant, Right right, String topicName) {
    Flow total = new Flow(grant.name(), right, "");
    Flow flow = new Flow(grant.name(), right, topicName);
    boolean hasRoom = bytesByFlow.size() < MAX_FLOW_COUNT || bytesByFlow.containsKey(flow);
    return new Meter(
        bytesByFlow.computeIfAbsent(hasRoom ? flow : total, _ -> new LongAdder()),
        coveredNanosByFlow.computeIfAbsent(total, _ -> new AtomicLong(Long.MIN_VALUE)),
        getRate(grant, right));
  }

  /** Ends the pause of each flow whose rate differs, because it was computed at the old rate. */
  void clearOutdatedPauses(List<Grant> oldGrants, List<Grant> newGrants) {
    for (Right right : List.of(Right.PRODUCE, Right.CONSUME)) {
      Map<String, Set<Long>> oldRates = groupRatesByName(oldGrants, right);
      groupRatesByName(newGrants, right)
          .forEach(
              (name, rates) -> {
                AtomicLong coveredNanos = coveredNanosByFlow.get(new Flow(name, right, ""));
                if (coveredNanos != null && !rates.equals(oldRates.get(name))) {
                  coveredNanos.set(Long.MIN_VALUE);
                }
              });
    }
  }

  private static Map<String, Set<Long>> groupRatesByName(List<Grant> grants, Right right) {
    return grants.stream()
        .collect(
            Collectors.groupingBy(
                Grant::name,
                Collectors.mapping(grant -> getRate(grant, right), Collectors.toSet())));
  }

  private static long getRate(Grant grant, Right right) {
    return right == Right.PRODUCE ? grant.quotas().produceRate() : grant.quotas().consumeRate();
  }

  Map<Flow, Long> sumBytes(Predicate<String> includesTopic) {
    return bytesByFlow.entrySet().stream()
        .filter(entry -> includesTopic.test(entry.getKey().topicName()))
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().sum()));
  }
}
