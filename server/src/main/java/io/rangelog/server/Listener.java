package io.rangelog.server;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.gateway.http.Route;
import io.rangelog.server.monitoring.MetricSource;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Serves a further protocol in a broker's process, as a client of the cluster. */
public interface Listener extends MetricSource, AutoCloseable {
  /** Called once the process has locked its data directory. */
  interface Factory {
    /** Binds the listener's address. Returns empty if the listener is turned off. */
    Optional<? extends Listener> openListener(LocalClients clients) throws IOException;
  }

  /** Called before {@link #start}, and after each change, if the broker requires tokens. */
  void replaceTokens(TokenTable tokens);

  /** Starts answering requests. A listener for HTTP also serves {@code monitoringRoutes}. */
  void start(List<Route> monitoringRoutes);

  /** Refuses new requests, and waits a bounded time for the running ones. */
  void drainRequests();

  @Override
  void close();
}
