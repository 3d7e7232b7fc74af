package io.rangelog.server;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.gateway.Gateway;
import io.rangelog.gateway.http.Route;
import io.rangelog.server.monitoring.BrokerMetrics;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The HTTP API, the console and the monitoring routes. */
public record HttpListener(Gateway gateway, String url) implements Listener {
  @Override
  public void replaceTokens(TokenTable tokens) {
    gateway.replaceTokens(tokens::findNamespaceFingerprint);
  }

  @Override
  public void start(List<Route> monitoringRoutes) {
    gateway.start(monitoringRoutes);
    LoggerFactory.getLogger(HttpListener.class).info("HTTP is served at {}", url);
  }

  @Override
  public void addMetrics(BrokerMetrics metrics) {
    gateway
        .getResponseCounts()
        .forEach(
            (status, count) ->
                metrics.addCounter(
                    "http_requests",
                    "Answered HTTP requests.",
                    count,
                    "status",
                    status.toString()));
  }

  @Override
  public void drainRequests() {
    gateway.drainRequests();
  }

  @Override
  public void close() {
    gateway.close();
  }
}
