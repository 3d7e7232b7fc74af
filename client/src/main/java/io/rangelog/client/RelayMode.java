package io.rangelog.client;

/**
 * Whether a live consumer with a filter gets its deliveries through one broker, its relay. That
 * saves the brokers socket writes, so that they can send more often. It is off by default, because
 * the added hop costs CPU time and bytes, and was slower on brokers that were short of CPU. Try it
 * if each broker has hundreds of such consumers, and idle cores. See journal/delivery-relay.md.
 */
public enum RelayMode {
  /** Only a consumer that reads from at least 8 brokers uses a relay. */
  AUTO,

  /** Every such consumer uses a relay. It gains only if each broker has hundreds of consumers. */
  ALWAYS,

  /** All consumers read directly. This is the default. */
  NEVER
}
