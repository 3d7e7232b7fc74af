package io.rangelog.runtime.netty;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Bounds a listener's unauthenticated connections. Only the acceptor loop uses it. */
final class PendingHandshakes {
  private static final int TOTAL_LIMIT_FACTOR = 2;

  private final int maxCountPerHost;
  private final Map<Channel, String> hostsByChannel = new LinkedHashMap<>();
  private final Map<String, Integer> countsByHost = new HashMap<>();

  PendingHandshakes(int maxCountPerHost) {
    this.maxCountPerHost = maxCountPerHost;
  }

  /**
   * Returns false if {@code host} is at its limit. At the total limit the oldest channel is closed,
   * so that idle sockets from many hosts cannot keep brokers and clients out.
   */
  boolean addChannel(Channel channel, String host) {
    if (countsByHost.getOrDefault(host, 0) >= maxCountPerHost) {
      return false;
    }
    if (hostsByChannel.size() >= (long) TOTAL_LIMIT_FACTOR * maxCountPerHost) {
      Channel oldest = hostsByChannel.keySet().iterator().next();
      removeChannel(oldest);
      TlsContext.closeChannel(oldest);
    }
    hostsByChannel.put(channel, host);
    countsByHost.merge(host, 1, Integer::sum);
    return true;
  }

  void removeChannel(Channel channel) {
    String host = hostsByChannel.remove(channel);
    if (host != null) {
      countsByHost.computeIfPresent(host, (unused, count) -> count == 1 ? null : count - 1);
    }
  }
}
