package io.rangelog.broker.cluster;

import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.List;

/** The broker's data plane as the control plane sees it. Called on the control loop. */
public interface DataPlane {
  /**
   * Called once, when the broker has joined the cluster and its disk is registered. Until then the
   * data plane writes nothing and refuses connections.
   */
  void start(long clusterId, BrokerIdentity identity, ControlPlane controlPlane);

  /** Called only after {@link #start}. */
  void onCommands(StreamCommands commands);

  /** Returns the load, and reports it to the placement planner. Called twice a second. */
  BrokerLoad getLoad(int failedBandwidthCheckCount);

  /** Returns whether records have lately waited for their admission or commit. */
  boolean hasBacklog();

  /** Returns whether the copies of the streams are loaded, and none has known damage. */
  boolean areCopiesIntact();

  /** Receives the registered brokers periodically. Called only after {@link #start}. */
  void onBrokers(List<BrokerInfo> brokers);
}
