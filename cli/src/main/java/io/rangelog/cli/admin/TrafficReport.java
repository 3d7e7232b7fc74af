package io.rangelog.cli.admin;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.proto.ClusterStatus;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Adds each live broker's peer traffic to a cluster report. A broker knows only its own. */
final class TrafficReport {
  private TrafficReport() {}

  /** Asks the brokers of {@code status}, and omits those that do not answer. */
  static void addTraffic(
      ObjectNode report,
      ClusterStatus status,
      Function<String, ClientConfig.Builder> configFactory) {
    List<ObjectNode> rows =
        BrokerStatuses.fetchStatuses(status, configFactory, ErrorCode.TIMEOUT::equals)
            .entrySet()
            .stream()
            .map(entry -> createRow(entry.getKey(), entry.getValue().getPeerTraffic()))
            .toList();
    report.put("reportingBrokerCount", rows.size());
    for (String field : List.of("controlBytes", "replicationBytes", "transferBytes")) {
      report.put(field, rows.stream().mapToLong(row -> row.get(field).asLong()).sum());
    }
    report.putArray("traffic").addAll(rows);
  }

  private static ObjectNode createRow(int brokerId, ClusterStatus.PeerTraffic traffic) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("id", brokerId)
        .put("controlBytes", traffic.getControlBytes())
        .put("replicationBytes", traffic.getReplicationBytes())
        .put("transferBytes", traffic.getTransferBytes());
  }
}
