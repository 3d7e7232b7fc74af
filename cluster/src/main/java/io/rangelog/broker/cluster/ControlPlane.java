package io.rangelog.broker.cluster;

import io.rangelog.broker.proto.StreamReports;

/** The broker's control plane as the data plane sees it. Any thread may call it. */
public interface ControlPlane {
  /** Sends to the coordinator of {@code shard}. Delivery is best effort. */
  void sendReports(int shard, StreamReports reports);
}
