package io.rangelog.runtime;

import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Opens framed connections between addresses of the form {@code HOST:PORT}. */
public interface Network {
  /**
   * Starts to connect, and must be called on {@code loop}. A silent peer causes no event for a long
   * time, so callers keep their own timeouts.
   */
  Connection connect(EventLoop loop, String address, Hello hello, ConnectionHandler handler);

  /**
   * Accepts connections on {@code address}. {@code acceptor} may run on any thread.
   *
   * @throws java.io.UncheckedIOException if the address cannot be bound
   */
  void listen(String address, Function<Hello, Admission> acceptor);

  /** Looks up the IP addresses of {@code host}. A failure gives none. Thread-safe. */
  default CompletableFuture<List<String>> resolveHost(String host) {
    return CompletableFuture.completedFuture(List.of(host));
  }

  /**
   * Returns whether all connections use TLS. A listener then admits a peer connection only with a
   * trusted certificate.
   */
  default boolean usesTls() {
    return false;
  }

  /** Returns whether some connections are refused to keep file descriptors free. Thread-safe. */
  default boolean isShortOfDescriptors() {
    return false;
  }

  /** Returns the highest version offered. Only a simulated process of an old release has less. */
  default int getMaxWireVersion() {
    return WireVersion.CURRENT;
  }

  /** The listener's answer to a handshake. */
  sealed interface Admission {}

  /**
   * Serves the connection on {@code loop}, where {@code handlerFactory} is called.
   *
   * @param tokenName client connections with the same name share their limits; if it is empty,
   *     those from the same address do
   */
  record Accept(
      EventLoop loop, Function<Connection, ConnectionHandler> handlerFactory, String tokenName)
      implements Admission {
    public Accept(EventLoop loop, Function<Connection, ConnectionHandler> handlerFactory) {
      this(loop, handlerFactory, "");
    }
  }

  /** Closes the connection, and passes {@code failure} to the peer's handler. */
  record Refuse(Failure failure) implements Admission {}
}
