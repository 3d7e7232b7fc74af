package io.rangelog.broker.cluster;

import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.BrokerIdentity;

/** The broker's control plane as the data plane sees it. Any thread may call it. */
public interface ControlPlane {
  /** Sends to the coordinator of {@code shard}. Delivery is best effort. */
  void sendReports(int shard, StreamReports reports);

  /** Records a sync counter that a peer sent (I8). Cheap enough to call per acknowledgement. */
  void observeSyncCounter(BrokerIdentity peer, long syncCounter);
}
