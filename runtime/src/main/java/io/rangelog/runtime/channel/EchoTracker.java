package io.rangelog.runtime.channel;

import io.rangelog.protocol.ChannelBatch;

/**
 * The timestamps of one link. Each side echoes the other's latest timestamp in its next batch. An
 * echo proves that both directions work, and measures the round trip without the peer's pacing.
 */
public final class EchoTracker {
  private static final long NANOS_PER_MICRO = 1_000;

  /** The latest timestamp sent, or 0 once it was echoed. */
  private int sentMicros;

  /** The latest timestamp received, or 0 once it was echoed. */
  private int receivedMicros;

  private long receivedNanos;
  private long echoOwedSinceNanos;
  private long awaitedSinceNanos;
  private long lastEchoNanos;
  private long roundTripNanos;

  EchoTracker(long nowNanos) {
    lastEchoNanos = nowNanos;
  }

  public boolean isAwaitingEcho() {
    return sentMicros != 0;
  }

  /** Estimates the age of the oldest batch that was not echoed; 0 if there is none. */
  public long getWaitNanos(long nowNanos) {
    return isAwaitingEcho() ? nowNanos - awaitedSinceNanos : 0;
  }

  /** Returns the latest round trip, without the time for which the peer held the echo. */
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getLastEchoNanos() {
    return lastEchoNanos;
  }

  /** The link carries bytes, so the wait so far is transmission time. */
  void restartWait(long nowNanos) {
    awaitedSinceNanos = nowNanos;
  }

  /** Returns for how long the peer has been owed an echo, or 0. */
  long getEchoOwedNanos(long nowNanos) {
    return receivedMicros == 0 ? 0 : nowNanos - echoOwedSinceNanos;
  }

  ChannelBatch.Header createHeader(
      boolean requestsEcho,
      long flushIntervalNanos,
      int clientCount,
      long peerIntervalNanos,
      long nowNanos) {
    if (requestsEcho) {
      if (!isAwaitingEcho()) {
        awaitedSinceNanos = nowNanos;
      }
      sentMicros = toMicros(nowNanos) | 1;
    }
    int echoMicros = receivedMicros;
    receivedMicros = 0;
    return new ChannelBatch.Header(
        requestsEcho ? sentMicros : 0,
        echoMicros,
        echoMicros == 0 ? 0 : toMicros(nowNanos - receivedNanos),
        toMicros(flushIntervalNanos),
        clientCount,
        toMicros(peerIntervalNanos));
  }

  /** Returns whether {@code header} contains an echo. */
  boolean applyHeader(ChannelBatch.Header header, long nowNanos) {
    if (header.timestampMicros() != 0) {
      if (receivedMicros == 0) {
        echoOwedSinceNanos = nowNanos;
      }
      receivedMicros = header.timestampMicros();
      receivedNanos = nowNanos;
    }
    if (header.echoMicros() == 0) {
      return false;
    }
    long ageNanos = Math.max(0, toMicros(nowNanos) - header.echoMicros()) * NANOS_PER_MICRO;
    roundTripNanos = Math.max(0, ageNanos - header.echoDelayMicros() * NANOS_PER_MICRO);
    lastEchoNanos = nowNanos;
    // A batch that was sent earlier than this would have been the one echoed.
    awaitedSinceNanos = nowNanos - roundTripNanos;
    if (header.echoMicros() == sentMicros) {
      sentMicros = 0;
    }
    return true;
  }

  private static int toMicros(long nanos) {
    return (int) (nanos / NANOS_PER_MICRO);
  }
}
