package io.rangelog.broker.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The timeouts of the seal protocol. None of them bears on safety.
 *
 * @param resendIntervalNanos between repetitions of an unanswered stream command
 * @param responseTimeoutNanos after which an unanswered Assign starts a recovery; three times as
 *     long while the followers hear the leader
 * @param quorumTimeoutNanos how long a leader may lack a quorum while its followers are alive
 * @param prepareTimeoutNanos after which a handoff whose Prepare is incomplete is dropped
 * @param suspicionPenaltyNanos how long a suspected broker receives no new leaderships
 */
public record SealConfig(
    long resendIntervalNanos,
    long responseTimeoutNanos,
    long quorumTimeoutNanos,
    long prepareTimeoutNanos,
    long suspicionPenaltyNanos) {
  public static SealConfig createDefault() {
    return new SealConfig(
        MILLISECONDS.toNanos(200),
        MILLISECONDS.toNanos(500),
        MILLISECONDS.toNanos(900),
        SECONDS.toNanos(10),
        SECONDS.toNanos(10));
  }
}
