package io.rangelog.broker.cluster;

import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.List;

/**
 * What this broker currently believes about a registered broker. All of it is a hint.
 *
 * @param incarnation of the latest known process, or 0 if none is known
 * @param alive whether it is believed to run, with its registered disk
 * @param downNanos how long it has not been alive, or 0; may include what peers observed before
 *     this process started
 * @param losses the declarations about all brokers. Unlike the other fields, they are no hint.
 * @param replicaSets those of the whole cluster
 */
public record BrokerInfo(
    BrokerEndpoint endpoint,
    long diskId,
    long incarnation,
    boolean alive,
    long downNanos,
    BrokerLoad load,
    BrokerMode mode,
    DeclaredLosses losses,
    List<Long> retiredDiskIds,
    BrokerLocation location,
    ReplicaSets replicaSets) {
  /** Describes a broker that has a machine to itself, in a cluster without replica sets. */
  public BrokerInfo(
      BrokerEndpoint endpoint,
      long diskId,
      long incarnation,
      boolean alive,
      long downNanos,
      BrokerLoad load,
      BrokerMode mode,
      DeclaredLosses losses,
      List<Long> retiredDiskIds) {
    this(
        endpoint,
        diskId,
        incarnation,
        alive,
        downNanos,
        load,
        mode,
        losses,
        retiredDiskIds,
        new BrokerLocation(endpoint.getBrokerId(), endpoint.getRack()),
        ReplicaSets.NONE);
  }

  public int getBrokerId() {
    return endpoint.getBrokerId();
  }
}
