package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.List;

/** Where and how a copy asks for blocks. */
public final class ReplicaSources {
  private ReplicaSources() {}

  /**
   * Lists the other replicas. The leader comes last, because its failure causes most recoveries.
   */
  public static List<BrokerEndpoint> listBrokers(RepairTarget replica, int ownBrokerId) {
    return replica.getDescriptor().getReplicasList().reversed().stream()
        .map(Replica::getEndpoint)
        .filter(endpoint -> endpoint.getBrokerId() != ownBrokerId)
        .toList();
  }

  public static TransferRequest.Builder createFetchRequest(
      long streamId, long afterPosition, long throughPosition) {
    TransferRequest.Builder request = TransferRequest.newBuilder();
    request
        .getFetchBlocksBuilder()
        .setStreamId(streamId)
        .setAfterPosition(afterPosition)
        .setThroughPosition(throughPosition);
    return request;
  }
}
