package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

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

  /**
   * Lists the other replicas for the copy of a whole stream. Each of the live ones comes first for
   * an equal share of the streams, so that all their disks take part.
   */
  public static List<BrokerEndpoint> listBrokersForRepair(
      RepairTarget replica, int ownBrokerId, Predicate<BrokerEndpoint> isDown) {
    List<BrokerEndpoint> brokers = listBrokers(replica, ownBrokerId);
    List<BrokerEndpoint> sources = new ArrayList<>(brokers);
    sources.removeIf(isDown);
    shuffleSources(sources, replica.getStreamId());
    brokers.stream().filter(isDown).forEach(sources::add);
    return sources;
  }

  /** Reorders {@code sources} in the same way at each call for {@code streamId}. */
  public static void shuffleSources(List<?> sources, long streamId) {
    Collections.shuffle(sources, new SplittableRandom(streamId));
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
