package io.rangelog.broker.dataplane.relay;

import io.rangelog.broker.dataplane.forwarding.LinkPacer;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * A broker's role as a relay: its links from clients, and its links to their sources. All run on
 * one loop, so that there is one link per source.
 */
public final class DeliveryRelay {
  /** Even an idle machine writes to a few clients at most about 1,600 times per second. */
  private static final long NANOS_PER_WRITE = 600_000;

  private static final long MAX_USUAL_INTERVAL_NANOS = 8_000_000;

  /** Very many clients lengthen the interval further, as direct ones do that of a delivery loop. */
  private static final long MIN_NANOS_PER_WRITE = 250_000;

  private final EventLoop loop;
  private final Network network;
  private final Hello peerHello;
  private final IntConsumer clientCountListener;
  private final LinkPacer pacer;
  private final Map<String, OutboundRelayLink> linksByAddress = new HashMap<>();
  private volatile Set<String> brokerAddresses = Set.of();
  private int clientCount;

  public DeliveryRelay(
      EventLoop loop,
      Network network,
      FlushPolicy flushPolicy,
      Hello peerHello,
      IntConsumer clientCountListener) {
    this.loop = loop;
    this.network = network;
    this.peerHello = peerHello.toBuilder().setMinVersion(WireVersion.V0_5).build();
    this.clientCountListener = clientCountListener;
    this.pacer =
        new LinkPacer(
            loop,
            writeCount ->
                Math.max(
                    computeMinIntervalNanos(writeCount), flushPolicy.getIntervalNanos(writeCount)));
  }

  private static long computeMinIntervalNanos(double writeCount) {
    double usualNanos = Math.min(writeCount * NANOS_PER_WRITE, MAX_USUAL_INTERVAL_NANOS);
    return (long) Math.max(usualNanos, writeCount * MIN_NANOS_PER_WRITE);
  }

  /** Sets the only destinations that a client may name. Any thread may call this. */
  public void setBrokerAddresses(Set<String> addresses) {
    brokerAddresses = addresses;
  }

  /** Any thread may call this. */
  public Network.Admission admitClient(Hello hello) {
    return new Network.Accept(
        loop,
        connection -> {
          addClients(1);
          return new RelayClientLink(this, hello, connection);
        });
  }

  EventLoop getLoop() {
    return loop;
  }

  LinkPacer getPacer() {
    return pacer;
  }

  Set<String> getBrokerAddresses() {
    return brokerAddresses;
  }

  int getClientCount() {
    return clientCount;
  }

  void addClients(int count) {
    clientCount += count;
    clientCountListener.accept(clientCount);
  }

  /** This broker reaches itself like any other source. */
  OutboundRelayLink getOrConnect(String address) {
    OutboundRelayLink link = linksByAddress.get(address);
    if (link == null) {
      link = new OutboundRelayLink(loop, () -> linksByAddress.remove(address));
      linksByAddress.put(address, link);
      link.connect(network, address, peerHello);
    }
    return link;
  }
}
