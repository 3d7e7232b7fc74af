package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import java.time.Duration;

/**
 * Records the shard's latest loss of log entries or restore, which may have erased groups. The
 * restarted worker of such a group looks like the first worker of a new one.
 */
final class GroupLoss {
  /** Ends the refusals of a loss from before feature version 0.3. */
  private static final Duration GROUP_TIMEOUT = Duration.ofDays(7);

  private static final long UNKNOWN_TIME_MILLIS = -1;

  private long lossMillis;

  GroupLoss(GroupSnapshot snapshot) {
    lossMillis = snapshot.getLossWallClockMillis();
  }

  long getLossMillis() {
    return lossMillis;
  }

  /** The time of the next command becomes that of the loss. */
  void recordLoss() {
    lossMillis = UNKNOWN_TIME_MILLIS;
  }

  boolean awaitsClock() {
    return lossMillis == UNKNOWN_TIME_MILLIS;
  }

  /** Dates a new loss in the far future, so that no timeout ends it. */
  void requireAcknowledgement() {
    observeClock(Long.MAX_VALUE);
  }

  boolean awaitsAcknowledgement() {
    return lossMillis == Long.MAX_VALUE;
  }

  void acknowledgeLoss() {
    lossMillis = 0;
  }

  void observeClock(long wallClockMillis) {
    if (awaitsClock()) {
      lossMillis = wallClockMillis;
    }
  }

  boolean mayHaveErasedGroups(long nowMillis) {
    return awaitsClock() || (lossMillis > 0 && nowMillis - lossMillis < GROUP_TIMEOUT.toMillis());
  }
}
