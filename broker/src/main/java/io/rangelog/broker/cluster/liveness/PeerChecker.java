package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.link.ConnectionCheck;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerLinks;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a {@link ConnectionCheck} of one process of another broker. A small check finds a closed
 * port, a bad certificate or a wrong MTU. If it fails or is slow, large checks decide.
 */
final class PeerChecker {
  private static final long INTERVAL_NANOS = 5_000_000_000L;

  /** Exceeds a jumbo frame. */
  private static final int SMALL_PADDING_BYTES = 12 << 10;

  /** Within the timeout of a check, this takes about 4 Mbit/s. */
  private static final int LARGE_PADDING_BYTES = 1 << 20;

  private static final long SLOW_CHECK_NANOS = 3 * LocalBroker.TICK_NANOS;

  /** Every small check of a distant peer is slow, so it gets a large one only this often. */
  private static final long LARGE_INTERVAL_NANOS = 30_000_000_000L;

  private static final int REPORTED_FAILURE_COUNT = 2;

  private final LocalBroker local;
  private final PeerLinks links;
  private @Nullable ConnectionCheck check;
  private boolean usesLargePadding;
  private int largeFailureCount;
  private ConnectionCheck.@Nullable State lastResult;

  /** Measures the distance of the peer. The latest handshake would include its congestion. */
  private long minHandshakeNanos = Long.MAX_VALUE;

  private long nextCheckNanos;
  private long nextLargeCheckNanos;

  PeerChecker(LocalBroker local, PeerLinks links) {
    this.local = local;
    this.links = links;
    this.nextCheckNanos = local.getUptimeNanos() + INTERVAL_NANOS;
  }

  boolean hasFailed() {
    return largeFailureCount >= REPORTED_FAILURE_COUNT;
  }

  /** Returns {@code PASSED} or {@code FAILED}, or null before the first check has ended. */
  ConnectionCheck.@Nullable State getLastResult() {
    return lastResult;
  }

  /** Returns whether a check is still running, which needs further calls to end. */
  boolean pollCheck() {
    if (check != null) {
      ConnectionCheck.State state = check.pollState();
      switch (state) {
        case PASSED, FAILED -> finishCheck(state, check);
        case CONNECTING, SENDING -> {}
      }
    }
    return check != null;
  }

  /** The registered {@code address} of a process may change. */
  void tick(String address) {
    if (!pollCheck() && local.getUptimeNanos() >= nextCheckNanos) {
      check =
          links.startCheck(
              address,
              usesLargePadding ? LARGE_PADDING_BYTES : SMALL_PADDING_BYTES,
              minHandshakeNanos);
    }
  }

  private void finishCheck(ConnectionCheck.State result, ConnectionCheck finished) {
    lastResult = result;
    boolean passed = result == ConnectionCheck.State.PASSED;
    long durationNanos = finished.getDurationNanos();
    minHandshakeNanos = finished.getMinHandshakeNanos();
    long nowNanos = local.getUptimeNanos();
    check = null;
    if (usesLargePadding) {
      largeFailureCount = passed ? 0 : largeFailureCount + 1;
      nextLargeCheckNanos = nowNanos + LARGE_INTERVAL_NANOS;
    }
    usesLargePadding =
        !passed || (durationNanos >= SLOW_CHECK_NANOS && nowNanos >= nextLargeCheckNanos);
    // A refused connection fails at once, but its fault must last for some time too.
    long intervalNanos = usesLargePadding && !hasFailed() ? INTERVAL_NANOS / 2 : INTERVAL_NANOS;
    nextCheckNanos = nowNanos + (hasFailed() ? intervalNanos : intervalNanos - durationNanos);
  }
}
