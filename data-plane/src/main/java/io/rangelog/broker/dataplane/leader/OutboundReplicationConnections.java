package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One replication connection per follower broker, for as long as a stream needs it. */
public final class OutboundReplicationConnections {
  private final DataContext context;
  private final LeaderTotals totals;
  private final Map<BrokerEndpoint, OutboundReplicationConnection> linksByEndpoint =
      new LinkedHashMap<>();

  public OutboundReplicationConnections(DataContext context, LeaderTotals totals) {
    this.context = context;
    this.totals = totals;
  }

  public void onTick() {
    List.copyOf(linksByEndpoint.values()).forEach(OutboundReplicationConnection::onTick);
    linksByEndpoint.values().removeIf(OutboundReplicationConnection::closeIfUnused);
    totals.catchUpBytesPerSecond =
        linksByEndpoint.values().stream()
            .mapToLong(OutboundReplicationConnection::getCatchUpBytesPerSecond)
            .max()
            .orElse(0);
    totals.diskCommitNanos =
        linksByEndpoint.values().stream()
            .mapToLong(OutboundReplicationConnection::getDiskCommitNanos)
            .reduce(context.storage().getLastCommitNanos(), Math::max);
  }

  /** A descriptor keeps the address that its follower had when the stream was created. */
  public void setBrokers(List<BrokerInfo> brokers) {
    Map<Integer, String> addressesByBrokerId = new HashMap<>();
    for (BrokerInfo broker : brokers) {
      addressesByBrokerId.put(broker.endpoint().getBrokerId(), broker.endpoint().getAddress());
    }
    linksByEndpoint.forEach(
        (endpoint, link) ->
            link.setRegisteredAddress(
                addressesByBrokerId.getOrDefault(endpoint.getBrokerId(), endpoint.getAddress())));
  }

  OutboundReplicationConnection getLink(BrokerEndpoint endpoint) {
    return linksByEndpoint.computeIfAbsent(
        endpoint, _ -> new OutboundReplicationConnection(context, endpoint));
  }
}
