package io.rangelog.protocol;

import java.util.concurrent.TimeUnit;

/** Size limits of the protocol, which clients and brokers both enforce. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1 << 10;

  /** Bounds the sum of a record's key, value and encoded headers. */
  public static final int MAX_RECORD_BYTES = 1 << 20;

  public static final long MAX_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(36_500);
  public static final int MAX_KAFKA_PARTITION_COUNT = 4096;

  /** Bounds the payload of any frame after the handshake. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** Bounds the payload of a PRODUCE frame. */
  public static final int MAX_PRODUCE_REQUEST_BYTES = 2 << 20;

  /** Bounds the credit that a consumer has granted to one broker, and that is still unused. */
  public static final long MAX_CREDIT_BYTES = 1L << 40;

  /** Bounds the subscribed intervals of a consumer at one broker, plus the gaps between them. */
  public static final int MAX_SUBSCRIPTION_STEP_COUNT = 1 << 16;

  /** A broker stops reading a control connection while this many requests are unanswered. */
  public static final int MAX_UNANSWERED_CONTROL_REQUESTS = 256;

  /** A broker sends HEARTBEAT on a produce or consume connection that was idle for this long. */
  public static final long CLIENT_HEARTBEAT_INTERVAL_NANOS = 250_000_000;

  /**
   * How long after sending a lookup a client may reuse the topic ID in its answer. A coordinator
   * waits longer than this before it gives a deleted topic's name to a new topic.
   */
  public static final long NAME_LEASE_NANOS = 200_000_000;

  /** The lookups that a broker has not answered yet. A client queues further ones. */
  public static final int MAX_LOOKUPS_PER_CONNECTION = 256;

  /** The sealed runs of one lookup request. */
  public static final int MAX_RUNS_PER_LOOKUP = 16;

  private Limits() {}
}
