package io.rangelog.simulator.workload;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.Isolation;
import io.rangelog.broker.security.Quotas;
import io.rangelog.broker.security.Right;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.ClientSecurity;
import io.rangelog.protocol.Tokens;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Two tokens per client host, as during a rotation. Each host has its own producer namespace. */
final class WorkloadTokens {
  private static final String HEADER = Tokens.VERSION_2_HEADER_PREFIX + "5a".repeat(32);

  private static final String LIMITED_HOST = "client0";

  private WorkloadTokens() {}

  static ClientSecurity createSecurity(String host, boolean isRotated) {
    return ClientSecurity.createTls(null).withToken(host + (isRotated ? "-new" : "-old"));
  }

  /** The tokens of {@link Workload#PROBE_HOST} are from before the namespaces. */
  static TokenTable createTable(List<String> hosts) {
    List<String> allTopics = List.of("*");
    StringJoiner lines = new StringJoiner("\n").add(HEADER);
    for (String host : hosts) {
      Grant grant =
          new Grant(
              host,
              Map.of(Right.PRODUCE, allTopics, Right.CONSUME, allTopics, Right.ADMIN, allTopics),
              /* clusterAdmin= */ true,
              host.equals(Workload.PROBE_HOST)
                  ? Isolation.NONE
                  : new Isolation(
                      List.of("group*"), TokenTable.parse(HEADER).deriveNamespace(host)),
              host.equals(LIMITED_HOST) ? new Quotas(100_000, 300_000) : Quotas.NONE);
      for (boolean isRotated : List.of(false, true)) {
        lines.add(TokenTable.formatLine(createSecurity(host, isRotated).token(), grant));
      }
    }
    return TokenTable.parse(lines.toString());
  }
}
