package io.rangelog.client;

/**
 * Whether a live consumer with a filter gets its deliveries through one broker, its relay. That
 * adds a hop of up to about 10 ms, but saves the brokers most of their socket writes, so that they
 * can send more often. See journal/delivery-relay.md.
 */
public enum RelayMode {
  /** Only a consumer that reads from at least 8 brokers uses a relay. */
  AUTO,

  /** Every such consumer uses a relay. It gains only if each broker has hundreds of consumers. */
  ALWAYS,

  /** All consumers read directly, which is faster if the brokers have few of them. */
  NEVER
}
