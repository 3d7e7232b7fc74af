package io.rangelog.protocol;

/**
 * Bounds on the <i>send times</i> of an automatic producer's records. A record's send time is the
 * time of the client's {@link SendClock} at its first transmission. Deduplication needs only that
 * it is the same in every transmission that a broker may accept, and not that it is accurate.
 */
public record SendTimes(long minSeconds, long maxSeconds) {
  /** The value for a caller-chosen ID, and for a client that has not learned the time yet. */
  public static final SendTimes NONE = new SendTimes(0, 0);
}
