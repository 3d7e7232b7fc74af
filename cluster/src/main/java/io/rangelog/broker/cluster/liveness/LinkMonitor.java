package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.link.BandwidthCheck;
import io.rangelog.broker.cluster.link.ConnectionCheck;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerTrafficMeter;
import io.rangelog.runtime.Backoff;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether this broker's own link is saturated (journal/saturated-leaders.md).
 *
 * <p>Frames that arrive slowly and records that wait are only symptoms: a client's link or a
 * follower may cause them. While they last, the broker exchanges padding with its neighbors in
 * turn. Such a check fails unless the link carries the padding faster than its data.
 */
final class LinkMonitor {
  private static final long INTERVAL_NANOS = 5 * LocalBroker.TICK_NANOS;
  private static final long MIN_TIMEOUT_NANOS = 2 * LocalBroker.TICK_NANOS;

  /** One for the check's handshake, and four for TCP's slow start. */
  private static final int HANDSHAKES_PER_CHECK = 5;

  /** A check waits for a core this often on each side: two handshake steps and two transfers. */
  private static final int CPU_DELAYS_PER_CHECK = 4;

  /** Three checks still end within 1.5 s. */
  private static final long MAX_CPU_ALLOWANCE_NANOS = 300_000_000;

  private static final double PADDING_RATE_FACTOR = 1.5;

  /** Two checks that pass by chance end no verdict. */
  private static final int MAX_FAILED_COUNT = BrokerLoad.SATURATED_LINK_CHECK_COUNT + 2;

  /** A slower link fails the {@link ConnectionCheck}s of its neighbors. */
  private static final long MIN_BYTES_PER_SECOND = ConnectionCheck.REQUIRED_BYTES_PER_SECOND / 2;

  /**
   * A live peer.
   *
   * @param minHandshakeNanos measures its distance
   * @param cpuDelayNanos the recent wait for a core on this broker, plus that on the peer
   */
  record Neighbor(String address, long minHandshakeNanos, long cpuDelayNanos) {}

  private record Sample(
      long timeNanos, long sentBytes, long receivedBytes, long partialFrameNanos) {}

  private final LocalBroker local;
  private final ControlLinks links;
  private final Supplier<List<Neighbor>> neighbors;

  /** Spaces the checks while a symptom has another cause. */
  private final Backoff backoff;

  private Sample oldest;
  private Sample previous;
  private @Nullable BandwidthCheck check;
  private long deadlineNanos;
  private long nextCheckNanos;
  private int checkCount;
  private int failedCount;

  LinkMonitor(LocalBroker local, ControlLinks links, Supplier<List<Neighbor>> neighbors) {
    this.local = local;
    this.links = links;
    this.neighbors = neighbors;
    this.backoff = new Backoff(local.getLoop(), 2 * INTERVAL_NANOS, 20 * INTERVAL_NANOS);
    this.previous = takeSample(local);
    this.oldest = previous;
  }

  /**
   * Returns the count of failed checks, less that of passed checks and of intervals without input.
   */
  int getFailedCount() {
    return failedCount;
  }

  void tick(boolean hasBacklog) {
    pollCheck();
    if (!local.isIntervalDue(INTERVAL_NANOS)) {
      return;
    }
    Sample start = oldest;
    Sample end = takeSample(local);
    // A partition stops the padding too, but says nothing of the bandwidth.
    boolean isReceiving =
        end.receivedBytes() > previous.receivedBytes()
            || end.partialFrameNanos() > previous.partialFrameNanos();
    oldest = previous;
    previous = end;
    if (check != null) {
      return;
    }
    long windowNanos = Math.max(1, end.timeNanos() - start.timeNanos());
    double sentBytesPerSecond = 1e9 * (end.sentBytes() - start.sentBytes()) / windowNanos;
    double receivedBytesPerSecond =
        1e9 * (end.receivedBytes() - start.receivedBytes()) / windowNanos;
    boolean hasSymptom =
        hasBacklog || 4 * (end.partialFrameNanos() - start.partialFrameNanos()) >= windowNanos;
    if ((!hasSymptom && failedCount == 0) || !isReceiving) {
      failedCount = Math.max(0, failedCount - 1);
      backoff.reset();
    } else if (local.getUptimeNanos() >= nextCheckNanos
        && (failedCount > 0
            || Math.max(sentBytesPerSecond, receivedBytesPerSecond) >= MIN_BYTES_PER_SECOND)) {
      startCheck(sentBytesPerSecond, receivedBytesPerSecond);
    }
  }

  private void startCheck(double sentBytesPerSecond, double receivedBytesPerSecond) {
    List<Neighbor> candidates = neighbors.get();
    // The failures of a single neighbor's checks may be its own fault.
    if (candidates.size() < 2) {
      failedCount = 0;
      return;
    }
    Neighbor neighbor = candidates.get(Math.floorMod(checkCount++, candidates.size()));
    long timeoutNanos =
        MIN_TIMEOUT_NANOS
            + HANDSHAKES_PER_CHECK * neighbor.minHandshakeNanos()
            + Math.min(MAX_CPU_ALLOWANCE_NANOS, CPU_DELAYS_PER_CHECK * neighbor.cpuDelayNanos());
    deadlineNanos = local.getUptimeNanos() + timeoutNanos;
    double paddingSeconds = PADDING_RATE_FACTOR * timeoutNanos / 1e9;
    check =
        links.startBandwidthCheck(
            neighbor.address(),
            (long) (sentBytesPerSecond * paddingSeconds),
            (long) (receivedBytesPerSecond * paddingSeconds));
  }

  private void pollCheck() {
    if (check == null) {
      return;
    }
    long nowNanos = local.getUptimeNanos();
    if (!check.isRunning()) {
      check = null;
      failedCount = Math.max(0, failedCount - 1);
      nextCheckNanos = failedCount > 0 ? nowNanos : nowNanos + backoff.computeNextDelayNanos();
    } else if (nowNanos >= deadlineNanos + local.getLoop().getTimeoutExtensionNanos()) {
      check.close();
      check = null;
      failedCount = Math.min(MAX_FAILED_COUNT, failedCount + 1);
      // The padding takes bandwidth from records, so a verdict is renewed rarely.
      nextCheckNanos =
          failedCount < BrokerLoad.SATURATED_LINK_CHECK_COUNT
              ? nowNanos
              : nowNanos + backoff.computeNextDelayNanos();
    }
  }

  private static Sample takeSample(LocalBroker local) {
    PeerTrafficMeter meter = local.getTrafficMeter();
    return new Sample(
        local.getLoop().getMonotonicNanos(),
        meter.getSentDataBytes(),
        meter.getReceivedDataBytes(),
        meter.getPartialFrameNanos());
  }
}
