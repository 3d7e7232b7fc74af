package io.rangelog.client;

/** How many forwarders a client's producers use at a time, in a cluster of at least 9 brokers. */
public enum ForwardingMode {
  /** At least one forwarder per rack. This is the default. */
  LINK_PER_RACK,

  /**
   * One forwarder for all leaders, which saves packets and some of the client's CPU time. It is off
   * by default, because most records pass one more broker, and on 90 busy machines that raised the
   * p99. Try it with thousands of clients whose brokers have spare CPU time (journal/one-link.md).
   */
  ONE_LINK
}
