package io.rangelog.broker.dataplane.common;

import io.rangelog.broker.cluster.ControlPlane;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.storage.Storage;
import io.rangelog.storage.proto.WriteLoss;

/** The identity and the services of a started data plane. */
public record DataContext(
    DataPlaneConfig config,
    EventLoop loop,
    Network network,
    Storage storage,
    SharedHeapBudget sharedHeap,
    FeatureGate features,
    long clusterId,
    BrokerIdentity identity,
    ControlPlane controlPlane) {

  public int getBrokerId() {
    return identity.getBrokerId();
  }

  public Hello createHello(ConnectionKind kind) {
    return Hello.newBuilder()
        .setKind(kind)
        .setMinVersion(features.getMinPeerWireVersion())
        .setClusterId(clusterId)
        .setSender(identity)
        .build();
  }

  /** Addresses are reused, so a connection whose answers count for one broker must name it. */
  public Hello createHello(ConnectionKind kind, int recipientBrokerId) {
    return createHello(kind).toBuilder().setRecipientBrokerId(recipientBrokerId).build();
  }

  /** Returns whether this broker, on this disk, counts toward the stream's majority. */
  public boolean isReplicaOf(StreamDescriptor stream) {
    return stream.getReplicasList().stream().anyMatch(replica -> matches(replica, identity));
  }

  /** Another disk generation than the named one may have forgotten a fence of the stream. */
  public boolean mayAcknowledge(StreamDescriptor stream) {
    return stream.getReplicasList().stream()
        .anyMatch(
            replica ->
                matches(replica, identity)
                    && storage.getDiskGeneration().containsIncarnation(replica.getIncarnation()));
  }

  /** Returns what this disk has lost since the incarnation that the open stream names for it. */
  public WriteLoss getWriteLoss(StreamDescriptor stream) {
    return mayAcknowledge(stream)
        ? WriteLoss.NO_KNOWN_LOSS
        : storage.getDiskGeneration().getLossSince(getNamedIncarnation(stream));
  }

  /** Returns the incarnation that the open stream names for this disk, or 0. */
  public long getNamedIncarnation(StreamDescriptor stream) {
    return stream.getReplicasList().stream()
        .filter(replica -> matches(replica, identity))
        .mapToLong(Replica::getIncarnation)
        .findFirst()
        .orElse(0);
  }

  /** Returns whether {@code broker} is the one process that may ever append to the stream. */
  public static boolean isLeaderOf(StreamDescriptor stream, BrokerIdentity broker) {
    return stream.getReplicasCount() > 0
        && matches(stream.getReplicas(0), broker)
        && stream.getLeaderIncarnation() == broker.getIncarnation();
  }

  private static boolean matches(Replica replica, BrokerIdentity broker) {
    return replica.getEndpoint().getBrokerId() == broker.getBrokerId()
        && replica.getDiskId() == broker.getDiskId();
  }
}
