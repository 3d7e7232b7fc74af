package io.rangelog.broker.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The timeouts of the seal protocol. None of them bears on safety.
 *
 * @param resendIntervalNanos the time between repetitions of an unanswered command to a stream
 * @param responseTimeoutNanos how long a leader may leave a command unanswered before its stream is
 *     recovered, or three times as long while its followers hear it
 * @param quorumTimeoutNanos how long a leader may lack a quorum while its followers are alive
 * @param prepareTimeoutNanos how long a handoff's Prepare step may take before the handoff is
 *     dropped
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
