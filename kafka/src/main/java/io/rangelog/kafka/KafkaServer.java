package io.rangelog.kafka;

import io.netty.channel.socket.SocketChannel;
import io.rangelog.runtime.netty.ListenerSocket;
import io.rangelog.runtime.netty.TlsContext;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Accepts Kafka connections, and runs each on a virtual thread. Thread-safe. */
public final class KafkaServer implements AutoCloseable {
  private static final long DRAIN_TIMEOUT_SECONDS = 5;

  private final KafkaServerConfig config;
  private final ListenerContext context;
  private final TokenClients clients;
  private final ListenerSocket socket;
  private final Set<KafkaConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> batchCountsByError = new ConcurrentHashMap<>();
  private volatile @Nullable Predicate<String> isKnownToken;

  /** Binds the address, and answers no request before {@link #start}. */
  public KafkaServer(KafkaServerConfig config) throws IOException {
    this.config = config;
    this.context =
        new ListenerContext(
            config,
            new SequenceConflicts(SequenceConflicts.DEFAULT_TIMEOUT),
            error -> batchCountsByError.merge(error.name(), 1L, Long::sum));
    this.clients = new TokenClients(config);
    this.socket =
        new ListenerSocket("Kafka", "kafka", config.listenAddress(), this::openConnection);
  }

  public void start() {
    socket.startAccepting();
  }

  /**
   * Requires SASL from now on, and closes the connections whose token is no longer known.
   *
   * @param getProduceRate returns a token's quota in bytes per second, or 0 if it has none
   */
  public void replaceTokens(Predicate<String> isKnown, ToLongFunction<String> getProduceRate) {
    context.quotaBacklog().setRates(getProduceRate);
    isKnownToken = isKnown;
    connections.forEach(KafkaConnection::closeIfRevoked);
  }

  /** Returns how many record batches were answered with each error name, or with NONE. */
  public Map<String, Long> getBatchCounts() {
    return Map.copyOf(batchCountsByError);
  }

  /** Answers the running requests, and then closes all connections. */
  public void drainRequests() {
    CompletableFuture.allOf(
            connections.stream()
                .map(KafkaConnection::startDrain)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    socket.close();
  }

  @Override
  public void close() {
    socket.close();
    clients.close();
  }

  private void openConnection(SocketChannel channel) {
    TlsContext tls = config.tls();
    if (tls != null) {
      channel.pipeline().addLast(tls.createServerHandler(channel.alloc()));
    }
    KafkaConnection connection =
        new KafkaConnection(
            channel, context, clients, new SaslExchange(() -> Optional.ofNullable(isKnownToken)));
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    Thread.ofVirtual().name("kafka-connection").start(connection::serveRequests);
  }
}
