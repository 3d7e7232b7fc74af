package io.rangelog.broker.cluster;

import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.List;

/** The broker's data plane as the control plane sees it. Called on the control loop. */
public interface DataPlane {
  /**
   * Called once, when the broker has joined the cluster and its disk is confirmed (I8). Until then
   * the data plane writes nothing and refuses connections.
   */
  void start(long clusterId, BrokerIdentity identity, ControlPlane controlPlane);

  /** Called only after {@link #start}. */
  void onCommands(StreamCommands commands);

  /**
   * Discards the acknowledgements that are in flight from a broker that has restarted, then runs
   * {@code onDone} on the control loop. May be called before {@link #start}.
   */
  void discardAcknowledgements(int brokerId, Runnable onDone);

  BrokerLoad getLoad();

  /** Receives the gossiped loads of the live brokers. Called only after {@link #start}. */
  void onClusterLoads(List<BrokerLoad> loads);
}
