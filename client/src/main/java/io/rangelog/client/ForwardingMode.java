package io.rangelog.client;

/**
 * How many forwarders a client's producers use at a time, in a cluster of at least 9 brokers. One
 * forwarder saves packets in clients and brokers, but adds a hop for most records. See
 * journal/one-link.md.
 */
public enum ForwardingMode {
  /** One forwarder if the cluster has very many clients, and otherwise one per group of brokers. */
  AUTO,

  /** Always one forwarder. Use it if the clients' CPU time matters more than a hop. */
  ONE_LINK,

  /** At least one forwarder per rack. Use it if a hop between brokers is slow. */
  LINK_PER_RACK
}
