package io.rangelog.gateway.api;

import io.rangelog.client.RangelogClient;
import io.rangelog.gateway.http.Route;
import java.util.List;
import java.util.function.Function;

/** The routes of the API and the clients behind them. Thread-safe. */
public final class Api implements AutoCloseable {
  private static final int MAX_CLIENT_COUNT = 64;

  private final ClientPool clients;

  /** {@code clientFactory} takes a bearer token, which is empty for a request without one. */
  public Api(Function<String, RangelogClient> clientFactory) {
    this.clients = new ClientPool(clientFactory, MAX_CLIENT_COUNT, System::nanoTime);
  }

  public List<Route> createRoutes() {
    return new TopicEndpoints().createRoutes(clients);
  }

  /** Closes what no request has used for a while. Does not block. */
  public void closeIdleResources() {
    clients.closeIdleClients();
  }

  @Override
  public void close() {
    clients.close();
  }
}
