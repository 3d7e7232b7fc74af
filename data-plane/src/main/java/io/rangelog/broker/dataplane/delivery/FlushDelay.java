package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.LoopUsage;

/**
 * Computes the pause after a flush of one delivery loop, in which commits accumulate into fewer and
 * larger writes. The {@link FlushPolicy} sets it, above a minimum that bounds the CPU time of the
 * writes (journal/fan-out.md).
 */
final class FlushDelay {
  /** About three times the cost of one socket write, which caps their share of the loop. */
  private static final long NANOS_PER_WRITE = 50_000;

  /**
   * A write also costs a packet and a wake-up of its receiver, which the loop's busy time does not
   * show. This limits a loop with many sockets to about 5,000 writes/s (journal/many-clients.md).
   */
  private static final long RECEIVER_NANOS_PER_WRITE = 250_000;

  /** Up to this many sockets, the loop's own cost gives a similar limit. */
  private static final int FEW_SOCKETS_COUNT = 32;

  /** As {@link #NANOS_PER_WRITE}, for each further session of a socket. */
  private static final long NANOS_PER_SESSION = 10_000;

  /**
   * Relayed sessions cause few writes. They are paced for their batches instead, which compress
   * well only from about ten records (journal/delivery-relay.md).
   */
  private static final long NANOS_PER_RELAYED_SESSION = 150_000;

  private static final long MAX_RELAYED_NANOS = 10_000_000;

  /** About four times the cost of delivering one byte. */
  private static final long NANOS_PER_BYTE = 2;

  /** Blocks pace this many writes well enough, and a second pause would only add latency. */
  private static final int UNPACED_WRITE_COUNT = 8;

  /** Writes cost more than estimated if they take more of the loop, as they do with TLS. */
  private static final double TARGET_BUSY_FRACTION = 1.0 / 3;

  /** Always applies during a backlog, which leaves more of the loop to lagging subscribers. */
  private static final int MAX_FACTOR = 8;

  static final long MAX_EXTENDED_NANOS = 40_000_000;

  private final FlushPolicy policy;
  private final long maxUsualNanos;
  private LoopUsage previousUsage;
  private double writeCostFactor = 1;

  FlushDelay(FlushPolicy policy, long maxUsualNanos, LoopUsage usage) {
    this.policy = policy;
    this.maxUsualNanos = maxUsualNanos;
    this.previousUsage = usage;
  }

  void addSample(LoopUsage usage) {
    double ratio = usage.subtract(previousUsage).getBusyFraction() / TARGET_BUSY_FRACTION;
    previousUsage = usage;
    writeCostFactor = Math.clamp(writeCostFactor * ratio, 1, MAX_FACTOR);
  }

  /**
   * Returns the pause after the flush of {@code streamCount} streams that {@code meter} counted.
   *
   * @param otherSocketCount the sockets that the loop's other {@link FlushGroup} writes to
   */
  long computeNanos(TaskMeter meter, int streamCount, int otherSocketCount, boolean hasBacklog) {
    int socketCount = meter.getSocketCount();
    // Blocks pace one frame per stream. Each further one costs its client as much as a write.
    int writeCount = Math.max(socketCount, meter.getSessionCount() - streamCount);
    // A pause for its bytes would only slow a lone consumer.
    long byteNanos = socketCount > 1 ? meter.getSentBytes() * NANOS_PER_BYTE : 0;
    long usualNanos =
        Math.max(
            Math.min(writeCount * NANOS_PER_WRITE + byteNanos, maxUsualNanos),
            Math.min(byteNanos, 2 * maxUsualNanos));
    long writeNanos =
        socketCount * NANOS_PER_WRITE + (meter.getSessionCount() - socketCount) * NANOS_PER_SESSION;
    long extendedNanos =
        hasBacklog
            ? Math.max(usualNanos, writeNanos) * MAX_FACTOR
            : Math.max(usualNanos, (long) (writeNanos * writeCostFactor));
    long relayedNanos =
        Math.min(meter.getRelayedSessionCount() * NANOS_PER_RELAYED_SESSION, MAX_RELAYED_NANOS);
    return Math.max(
        Math.min(Math.max(extendedNanos, relayedNanos), MAX_EXTENDED_NANOS),
        computePacketNanos(socketCount, socketCount + otherSocketCount));
  }

  /**
   * Returns the pause that limits the packets of a loop with {@code totalCount} sockets. That of
   * the smaller group is shorter, by the square root rule of the {@link FlushPolicy}.
   */
  private long computePacketNanos(int socketCount, int totalCount) {
    long receiverNanos = (totalCount - FEW_SOCKETS_COUNT) * RECEIVER_NANOS_PER_WRITE;
    long totalNanos =
        Math.max(
            Math.min(receiverNanos, MAX_EXTENDED_NANOS),
            policy.getIntervalNanos(Math.max(0, totalCount - UNPACED_WRITE_COUNT)));
    return 2 * socketCount >= totalCount
        ? totalNanos
        : (long) (totalNanos * Math.sqrt(2.0 * socketCount / totalCount));
  }
}
