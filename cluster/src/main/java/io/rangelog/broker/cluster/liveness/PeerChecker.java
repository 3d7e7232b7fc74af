package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.link.ConnectionCheck;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a {@link ConnectionCheck} of one process of another broker. A small check finds a closed
 * port, a bad certificate or a wrong MTU. If it fails or is slow, large checks decide. A large
 * check that is only slow counts as passed if load explains that.
 */
final class PeerChecker {
  private static final long INTERVAL_NANOS = 5_000_000_000L;

  private static final long SLOW_CHECK_NANOS = 3 * LocalBroker.TICK_NANOS;

  /** Every small check of a distant peer is slow, so it gets a large one only this often. */
  private static final long LARGE_INTERVAL_NANOS = 30_000_000_000L;

  private static final int REPORTED_FAILURE_COUNT = 2;

  private final LocalBroker local;
  private final ControlLinks links;
  private final BooleanSupplier isSlownessExplained;

  /** A large check would then say nothing about the peer, and take bandwidth from replication. */
  private final BooleanSupplier isOwnLinkFull;

  private @Nullable ConnectionCheck check;
  private boolean usesLargePadding;
  private boolean wasLastCheckLarge;
  private boolean wasLastCheckSlow;
  private boolean wasLastTransferFast;
  private boolean wasLastLargeCheckSlow;

  private int largeFailureCount;
  private ConnectionCheck.@Nullable State lastResult;

  /** Measures the distance of the peer. The latest handshake would include its congestion. */
  private long minHandshakeNanos = Long.MAX_VALUE;

  private long nextCheckNanos;
  private long nextLargeCheckNanos;

  PeerChecker(
      LocalBroker local,
      ControlLinks links,
      BooleanSupplier isSlownessExplained,
      BooleanSupplier isOwnLinkFull) {
    this.isOwnLinkFull = isOwnLinkFull;

    this.isSlownessExplained = isSlownessExplained;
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

  long getMinHandshakeNanos() {
    return minHandshakeNanos;
  }

  boolean wasLastCheckSlow() {
    return wasLastCheckSlow;
  }

  /** Returns whether a recent large check was slow, even if small ones have passed since. */
  boolean hadSlowTransfer() {
    return wasLastLargeCheckSlow && local.getUptimeNanos() < nextLargeCheckNanos;
  }

  boolean wasLastTransferFast() {
    return wasLastTransferFast;
  }

  /** Makes the next check large, and starts it at once unless the last one was large too. */
  void requestLargeCheck() {
    if (check == null) {
      usesLargePadding = true;
      nextCheckNanos = wasLastCheckLarge ? nextCheckNanos : local.getUptimeNanos();
    }
  }

  /** Returns whether a check is still running, which needs further calls to end. */
  boolean pollCheck() {
    if (check != null) {
      ConnectionCheck.State state = check.pollState();
      switch (state) {
        case PASSED, SLOW, FAILED -> finishCheck(state, check);
        case CONNECTING, SENDING -> {}
      }
    }
    return check != null;
  }

  /** The registered {@code address} of a process may change. */
  void tick(String address) {
    if (!pollCheck() && local.getUptimeNanos() >= nextCheckNanos) {
      check = links.startCheck(address, usesLargePadding, minHandshakeNanos);
    }
  }

  private void finishCheck(ConnectionCheck.State result, ConnectionCheck finished) {
    wasLastCheckLarge = usesLargePadding;
    wasLastTransferFast = finished.isFastTransfer();
    wasLastCheckSlow = result == ConnectionCheck.State.SLOW;
    boolean passed =
        wasLastCheckSlow
            ? isSlownessExplained.getAsBoolean()
            : result == ConnectionCheck.State.PASSED;
    lastResult = passed ? ConnectionCheck.State.PASSED : ConnectionCheck.State.FAILED;
    long durationNanos = finished.getDurationNanos();
    minHandshakeNanos = finished.getMinHandshakeNanos();
    long nowNanos = local.getUptimeNanos();
    check = null;
    if (usesLargePadding) {
      wasLastLargeCheckSlow = wasLastCheckSlow;
      largeFailureCount = passed ? 0 : largeFailureCount + 1;
      nextLargeCheckNanos = nowNanos + LARGE_INTERVAL_NANOS;
    }
    // Large checks that outlast the load would saturate a narrow link, and fail each other.
    usesLargePadding =
        !passed
            || (durationNanos >= SLOW_CHECK_NANOS
                && nowNanos >= nextLargeCheckNanos
                && !isOwnLinkFull.getAsBoolean());
    if (hasFailed() || (passed && wasLastCheckSlow)) {
      nextCheckNanos = nowNanos + INTERVAL_NANOS;
    } else {
      // A refused connection fails at once, but its fault must last for some time too.
      long intervalNanos = usesLargePadding ? INTERVAL_NANOS / 2 : INTERVAL_NANOS;
      nextCheckNanos = nowNanos + intervalNanos - durationNanos;
    }
  }
}
