package io.rangelog.cli.broker;

import io.rangelog.protocol.Limits;
import io.rangelog.runtime.Durations;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.netty.ClientLimits;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * The values that an operator may give each tuning value. A value without a rule of its own must be
 * positive, so a new setting is never unchecked. The simulator is not bound by these rules.
 */
final class TuningBounds {
  private static final Duration MIN_DURATION = Duration.ofMillis(1);
  private static final Duration MAX_DURATION = Duration.ofDays(3650);

  /** Twice the interval of the messages whose absence these timeouts detect. */
  private static final long MIN_SILENCE_NANOS = Duration.ofMillis(200).toNanos();

  /** A frame holds this much, and the produce request or block that crosses the limit. */
  private static final long MAX_FRAME_PART_BYTES = Limits.MAX_FRAME_BYTES / 4;

  /** Leaves room for the multiples that the broker computes. */
  private static final long MAX_NUMBER = 1L << 50;

  private static final Set<String> ZERO_ALLOWING_SUFFIXES =
      Set.of(
          "DelayNanos",
          "HoldNanos",
          "PenaltyNanos",
          "Percent",
          "Tolerance",
          "HeapBytes",
          "followerChoiceCount");

  private static final Map<String, Long> MINIMUMS =
      Map.of(
          "cluster.timeouts.peerTimeoutNanos", MIN_SILENCE_NANOS,
          "dataPlane.leaderTimeoutNanos", MIN_SILENCE_NANOS,
          "storage.writeBufferBytes", 8L << 10);

  private static final Map<String, Long> MAXIMUMS =
      Map.of(
          "dataPlane.maxBlockBytes", MAX_FRAME_PART_BYTES,
          "dataPlane.maxReadBytes", MAX_FRAME_PART_BYTES,
          "dataPlane.producerPageBytes", MAX_FRAME_PART_BYTES,
          "storage.readThreadCount", 64L);

  private final MemoryBudgets limits;
  private final Map<String, Long> memoryMaximums;

  TuningBounds(MemoryBudgets limits) {
    this.limits = limits;
    this.memoryMaximums =
        Map.of(
            "storage.tailCacheBytes",
                limits.getSharedDirectBytes() - 2L * ClientLimits.MAX_REQUEST_BYTES,
            "storage.tailCacheHeapBytes", limits.heapBytes() / 16,
            "storage.writeBufferBytes", limits.directBytes() / 32,
            "dataPlane.maxBufferedBytes", limits.heapBytes() / 4,
            "dataPlane.maxProducerCount", limits.heapBytes() / 256,
            "dataPlane.maxSpanCount", limits.heapBytes() / 128,
            "cluster.raft.maxPendingBytes", limits.heapBytes() / 4,
            "cluster.raft.maxInFlightBytes", limits.heapBytes() / 32,
            "cluster.raft.snapshotThresholdBytes", limits.heapBytes() / 64);
  }

  /** Throws {@link IllegalArgumentException} unless {@code name} may have {@code value}. */
  void checkValue(String name, Number value, Number defaultValue) {
    double number = value.doubleValue();
    boolean isDuration = name.endsWith("Nanos");
    boolean allowsZero =
        defaultValue.doubleValue() == 0 || ZERO_ALLOWING_SUFFIXES.stream().anyMatch(name::endsWith);
    if (!(number > 0 || (allowsZero && number == 0))) {
      throw createError(name, allowsZero ? "at least 0" : "positive", value, "");
    }
    long minimum =
        MINIMUMS.getOrDefault(name, isDuration && !allowsZero ? MIN_DURATION.toNanos() : 0);
    if (number < minimum) {
      throw createError(name, "at least " + formatValue(name, minimum), value, "");
    }
    long maximum = MAXIMUMS.getOrDefault(name, isDuration ? MAX_DURATION.toNanos() : MAX_NUMBER);
    if (number > maximum) {
      throw createError(name, "at most " + formatValue(name, maximum), value, "");
    }
    Long memoryMaximum = memoryMaximums.get(name);
    if (memoryMaximum != null && number > memoryMaximum) {
      throw createError(name, "at most " + memoryMaximum, value, ": " + limits.describeSizes());
    }
  }

  private static IllegalArgumentException createError(
      String name, String requirement, Number value, String reason) {
    return new IllegalArgumentException(
        name + " must be " + requirement + ", but is " + formatValue(name, value) + reason);
  }

  private static String formatValue(String name, Number value) {
    return name.endsWith("Nanos")
        ? Durations.formatDuration(Duration.ofNanos(value.longValue()))
        : value.toString();
  }
}
