package io.rangelog.server.monitoring;

import io.rangelog.broker.BrokerProbe;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.runtime.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Times TCP handshakes with other live brokers. The peer's kernel answers a handshake, so the time
 * does not depend on the peer's process, as that of any request would.
 */
final class RoundTripProber {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  /** Shorter than the retransmission of a lost SYN, so that packet loss shows as this delay. */
  private static final int CONNECT_TIMEOUT_MILLIS = 900;

  /** Bounds the age of the list of live brokers. */
  private static final int MAX_PEERS_PER_ROUND = 20;

  private final BrokerProbe probe;
  private final int brokerId;
  private final DelayWindow window;

  RoundTripProber(BrokerProbe probe, int brokerId, DelayWindow window) {
    this.probe = probe;
    this.brokerId = brokerId;
    this.window = window;
  }

  void runProbes() {
    while (true) {
      LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
      for (BrokerEndpoint peer : selectPeers()) {
        measureRoundTrip(peer);
        LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
      }
    }
  }

  private List<BrokerEndpoint> selectPeers() {
    List<BrokerEndpoint> peers = new ArrayList<>();
    for (ClusterStatus.Broker broker : probe.readClusterStatus().join().getBrokersList()) {
      if (broker.getAlive() && broker.getEndpoint().getBrokerId() != brokerId) {
        peers.add(broker.getEndpoint());
      }
    }
    Collections.shuffle(peers);
    return peers.subList(0, Math.min(peers.size(), MAX_PEERS_PER_ROUND));
  }

  private void measureRoundTrip(BrokerEndpoint peer) {
    HostAndPort address = HostAndPort.parse(peer.getAddress());
    InetSocketAddress resolvedAddress = new InetSocketAddress(address.host(), address.port());
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      // Leaves no port in TIME_WAIT.
      socket.setSoLinger(true, 0);
      long startNanos = System.nanoTime();
      try {
        socket.connect(resolvedAddress, CONNECT_TIMEOUT_MILLIS);
      } catch (SocketTimeoutException _) {
        // The timeout is a lower bound of the round trip.
      }
      long nowNanos = System.nanoTime();
      window.addRoundTrip(nowNanos, nowNanos - startNanos, peer.getBrokerId());
    } catch (IOException _) {
      // A refusal or an unknown host is no delay. Failure detection reports such a peer.
    }
  }
}
