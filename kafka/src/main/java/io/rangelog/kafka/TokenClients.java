package io.rangelog.kafka;

import io.rangelog.client.RangelogClient;
import io.rangelog.client.assembly.SharedClientThreads;
import java.util.HashMap;
import java.util.Map;

/** One client for each token that has a connection. Thread-safe. */
final class TokenClients implements AutoCloseable {
  /** A full buffer stops the reading of requests, before the memory budget refuses any. */
  private static final long SEND_BUFFER_BYTES = 16 << 20;

  record TokenClient(RangelogClient client, MetadataCache metadata) {}

  private final KafkaServerConfig config;
  private final SharedClientThreads threads;
  private final Map<String, TokenClient> clientsByToken = new HashMap<>();
  private final Map<TokenClient, Integer> referenceCounts = new HashMap<>();

  TokenClients(KafkaServerConfig config) {
    this.config = config;
    this.threads = new SharedClientThreads("kafka", config.tls(), this::abortClients);
  }

  synchronized TokenClient acquireClient(String token) {
    TokenClient client = clientsByToken.computeIfAbsent(token, this::createClient);
    referenceCounts.merge(client, 1, Integer::sum);
    return client;
  }

  synchronized void releaseClient(String token, TokenClient client) {
    if (referenceCounts.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1)
        == null) {
      clientsByToken.remove(token, client);
      // Closing waits for the client's sends.
      Thread.startVirtualThread(client.client()::close);
    }
  }

  @Override
  public void close() {
    threads.close();
  }

  private TokenClient createClient(String token) {
    RangelogClient client =
        threads.createClient(
            config.clientConfigFactory().apply(token).setSendBufferBytes(SEND_BUFFER_BYTES).build(),
            this::discardClient);
    return new TokenClient(client, new MetadataCache(client.getAdmin()));
  }

  private synchronized void discardClient(RangelogClient client) {
    clientsByToken.values().removeIf(entry -> entry.client().equals(client));
  }

  private synchronized void abortClients(Throwable error) {
    clientsByToken.values().forEach(entry -> entry.client().abortAfterFatalError(error));
    clientsByToken.clear();
  }
}
