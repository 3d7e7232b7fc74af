package io.rangelog.client.common;

import io.rangelog.client.ClientConfig;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;

/** What the state machines of one client on one event loop share. */
public record LoopContext(
    ClientConfig config,
    EventLoop loop,
    ClientNetwork network,
    Ticker ticker,
    SharedConnectionPool consumeConnections,
    BrokerAddressCache brokers,
    ClusterBinding cluster) {
  /** In a burst of TLS handshakes, each one that is abandoned and repeated delays the rest. */
  private static final int TLS_HANDSHAKE_SILENCE_FACTOR = 6;

  public static LoopContext create(ClientConfig config, EventLoop loop, Network network) {
    if (config.security().tls() && !network.usesTls()) {
      throw new IllegalArgumentException("config requires TLS, but network is plaintext");
    }
    ClusterBinding cluster = new ClusterBinding(config);
    return new LoopContext(
        config,
        loop,
        new ClientNetwork(network, config.security().token(), cluster),
        new BrokerAddressCache(loop, config.bootstrapAddresses()),
        cluster);
  }

  private LoopContext(
      ClientConfig config,
      EventLoop loop,
      ClientNetwork network,
      BrokerAddressCache brokers,
      ClusterBinding cluster) {
    this(
        config,
        loop,
        network,
        new Ticker(loop),
        new SharedConnectionPool(loop, network),
        brokers,
        cluster);
  }

  /** Returns the context of the same client on {@code otherLoop}. */
  public LoopContext createForLoop(EventLoop otherLoop) {
    return new LoopContext(config, otherLoop, network, brokers.createForLoop(otherLoop), cluster);
  }

  /**
   * Returns whether a connection that received nothing for {@code silentTickCount} ticks has timed
   * out. Counting ticks instead of time ignores silence that this process's own pause caused.
   */
  public boolean exceedsSilenceTimeout(int silentTickCount, boolean open) {
    int factor = !open && network.usesTls() ? TLS_HANDSHAKE_SILENCE_FACTOR : 1;
    long timeoutNanos =
        factor * config.silenceTimeout().toNanos() + loop.getTimeoutExtensionNanos();
    return silentTickCount * Ticker.INTERVAL_NANOS
        > Math.max(timeoutNanos, open ? 0 : network.getMaxUsualHandshakeNanos());
  }
}
