package io.rangelog.client.produce;

import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Fails the newest records of unavailable keys, so that they cannot exhaust the send buffer. It
 * starts when the buffer is nearly full, and then limits waiting records to half of it.
 *
 * <p>Under <i>pressure</i>, other clients of the process need the memory, so only a few records
 * wait.
 */
final class RecordShedder {
  private static final int MIN_FREE_DIVISOR = 8;

  /** The records that probe unavailable routes keep at most this part of the buffer. */
  private static final int PROBE_DIVISOR = 4;

  private static final int PRESSURE_PROBE_DIVISOR = 32;

  private static final int PRESSURE_LIMIT_DIVISOR = 64;

  /** The pressure ends once no key has been unavailable for this long. */
  private static final long PRESSURE_NANOS = 10_000_000_000L;

  /** After an outage of all keys, they return one stream at a time within about this long. */
  private static final long OUTAGE_GRACE_NANOS = 10_000_000_000L;

  /** The probes start this long before keys become unavailable, so that they add no delay. */
  private static final long PROBE_LEAD_NANOS = 1_000_000_000;

  private final AvailabilityMonitor availability;
  private final SendTimeoutClock timeoutClock;
  private final SendBuffer buffer;
  private final long capacityBytes;

  /** The topics that had unavailable keys at the last tick, if shedding would help other keys. */
  private List<TopicSender> sheddableTopics = List.of();

  private long remainingGraceNanos;
  private long remainingPressureNanos;
  private boolean shedding;
  private volatile boolean hasSheddableRecords;

  RecordShedder(
      AvailabilityMonitor availability,
      SendTimeoutClock timeoutClock,
      SendBuffer buffer,
      long capacityBytes) {
    this.timeoutClock = timeoutClock;
    this.availability = availability;
    this.buffer = buffer;
    this.capacityBytes = capacityBytes;
  }

  /** Returns whether pressure would have freed memory at the last tick. Thread-safe. */
  boolean hasSheddableRecords() {
    return hasSheddableRecords;
  }

  /** Takes effect at the next tick. */
  void startPressure() {
    remainingPressureNanos = PRESSURE_NANOS;
  }

  /** Only {@code activeTopics}, which are among {@code topics}, can have waiting records. */
  void onTick(Collection<TopicSender> topics, List<TopicSender> activeTopics, long nowNanos) {
    List<TopicSender> unavailableTopics = new ArrayList<>();
    boolean hasAvailableKeys = topics.size() > activeTopics.size();
    long failingBytes = 0;
    for (TopicSender topic : activeTopics) {
      IntervalSet unavailable =
          topic.getWaitingBytes() == 0
              ? IntervalSet.EMPTY
              : topic.findUnavailableIntervals(nowNanos);
      hasAvailableKeys |= !unavailable.equals(IntervalSet.ALL);
      if (!unavailable.isEmpty()) {
        unavailableTopics.add(topic);
      }
      if (topic.getWaitingBytes() > 0
          && !topic.findUnavailableIntervals(nowNanos + PROBE_LEAD_NANOS).isEmpty()) {
        failingBytes += topic.getWaitingBytes();
      }
    }
    // Below half of the buffer, nothing is shed. The margin covers the time for a probe.
    availability.onTick(topics, /* needsEvidence= */ failingBytes > capacityBytes / 4, nowNanos);
    // When every key is unavailable, failing sends would help no other key, so they block.
    boolean isTotalOutage =
        (!hasAvailableKeys || availability.areProbesUnanswered()) && !unavailableTopics.isEmpty();
    remainingGraceNanos =
        isTotalOutage
            ? OUTAGE_GRACE_NANOS
            : Math.max(0, remainingGraceNanos - Ticker.INTERVAL_NANOS);
    if (remainingPressureNanos > 0) {
      remainingPressureNanos =
          unavailableTopics.isEmpty()
              ? remainingPressureNanos - Ticker.INTERVAL_NANOS
              : PRESSURE_NANOS;
    }
    sheddableTopics =
        remainingGraceNanos == 0 || remainingPressureNanos > 0 ? unavailableTopics : List.of();
    shedRecords(nowNanos);
    hasSheddableRecords =
        remainingPressureNanos <= 0
            && sumWaitingBytes(unavailableTopics) > capacityBytes / PRESSURE_LIMIT_DIVISOR;
  }

  void shedRecords(long nowNanos) {
    boolean hasPressure = remainingPressureNanos > 0;
    shedding =
        !sheddableTopics.isEmpty()
            && (hasPressure
                || (availability.hasRecentCommit()
                    && (shedding || buffer.getFreeBytes() < capacityBytes / MIN_FREE_DIVISOR)));
    if (!shedding) {
      return;
    }
    long excessBytes =
        sumWaitingBytes(sheddableTopics)
            - capacityBytes / (hasPressure ? PRESSURE_LIMIT_DIVISOR : 2);
    long maxProbeBytes = capacityBytes / (hasPressure ? PRESSURE_PROBE_DIVISOR : PROBE_DIVISOR);
    for (TopicSender topic : sheddableTopics) {
      excessBytes -=
          topic.shedUnavailableRecords(
              excessBytes,
              maxProbeBytes / sheddableTopics.size(),
              timeoutClock.isStopped(),
              nowNanos);
    }
  }

  private static long sumWaitingBytes(List<TopicSender> topics) {
    return topics.stream().mapToLong(TopicSender::getWaitingBytes).sum();
  }
}
