package io.rangelog.broker.dataplane.relay;

import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Network;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A broker's role as the source of relayed sessions. Thread-safe. */
public final class RelaySource {
  /** Checks a channel's handshake as that of a direct connection. */
  public interface Authenticator {
    /** {@code acceptor} admits the handshake if it passes. */
    Network.Admission answerHandshake(Hello hello, Function<Hello, Network.Admission> acceptor);
  }

  /**
   * Relayed sessions have no socket here, and so no client's account. A session that finds no room
   * connects directly. This is enough for about 1,000 workers.
   */
  private static final long MAX_STATE_BYTES = 8 << 20;

  private final DeliveryService delivery;
  private final Authenticator authenticator;
  private final AtomicLong stateBytes = new AtomicLong();

  public RelaySource(DeliveryService delivery, Authenticator authenticator) {
    this.delivery = delivery;
    this.authenticator = authenticator;
  }

  /** The link and all of its sessions run on one delivery loop. */
  public Network.Admission admitRelay() {
    DeliveryService.RelaySocket socket = delivery.createRelaySocket();
    return new Network.Accept(
        socket.loop(),
        connection ->
            new InboundRelayLink(
                socket.loop(),
                connection,
                this,
                hello -> authenticator.answerHandshake(hello, socket.acceptor())));
  }

  /** Counts {@code addedBytes}, which may be negative, and returns whether the total fits. */
  boolean addStateBytes(long addedBytes) {
    return stateBytes.addAndGet(addedBytes) <= MAX_STATE_BYTES;
  }
}
