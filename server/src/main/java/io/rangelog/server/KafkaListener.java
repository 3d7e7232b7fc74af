package io.rangelog.server;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.gateway.http.Route;
import io.rangelog.kafka.KafkaServer;
import io.rangelog.server.monitoring.BrokerMetrics;
import java.util.List;

/** Takes records from Kafka producers. */
public record KafkaListener(KafkaServer server) implements Listener {
  @Override
  public void replaceTokens(TokenTable tokens) {
    server.replaceTokens(tokens::containsToken, tokens::getProduceRate);
  }

  @Override
  public void start(List<Route> monitoringRoutes) {
    server.start();
  }

  @Override
  public void addMetrics(BrokerMetrics metrics) {
    server
        .getBatchCounts()
        .forEach(
            (error, count) ->
                metrics.addCounter(
                    "kafka_batches",
                    "Answered record batches of Kafka producers.",
                    count,
                    "error",
                    error));
  }

  @Override
  public void drainRequests() {
    server.drainRequests();
  }

  @Override
  public void close() {
    server.close();
  }
}
