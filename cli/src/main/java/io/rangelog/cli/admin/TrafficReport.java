package io.rangelog.cli.admin;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ClusterStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Adds each live broker's peer traffic to a cluster report. A broker knows only its own. */
final class TrafficReport {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private TrafficReport() {}

  /** Asks the brokers of {@code status}, and omits those that do not answer. */
  static void addTraffic(
      ObjectNode report, ClusterStatus status, Function<String, ClientConfig> configFactory) {
    List<BrokerEndpoint> endpoints =
        status.getBrokersList().stream()
            .filter(ClusterStatus.Broker::getAlive)
            .map(ClusterStatus.Broker::getEndpoint)
            .toList();
    List<ObjectNode> rows =
        endpoints.stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_REQUESTS, endpoint -> fetchRow(endpoint, configFactory)))
            .flatMap(Optional::stream)
            .toList();
    report.put("reportingBrokerCount", rows.size());
    for (String field : List.of("controlBytes", "replicationBytes", "transferBytes")) {
      report.put(field, rows.stream().mapToLong(row -> row.get(field).asLong()).sum());
    }
    report.putArray("traffic").addAll(rows);
  }

  private static Optional<ObjectNode> fetchRow(
      BrokerEndpoint endpoint, Function<String, ClientConfig> configFactory) {
    try (RangelogClient client =
        RangelogClient.connect(configFactory.apply(endpoint.getAddress()))) {
      ClusterStatus.PeerTraffic traffic = client.getAdmin().getClusterStatus().getPeerTraffic();
      return Optional.of(
          JsonNodeFactory.instance
              .objectNode()
              .put("id", endpoint.getBrokerId())
              .put("controlBytes", traffic.getControlBytes())
              .put("replicationBytes", traffic.getReplicationBytes())
              .put("transferBytes", traffic.getTransferBytes()));
    } catch (RangelogException e) {
      if (e.getCode() != ErrorCode.TIMEOUT) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
