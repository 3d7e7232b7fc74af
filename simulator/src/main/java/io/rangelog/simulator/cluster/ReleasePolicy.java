package io.rangelog.simulator.cluster;

import io.rangelog.broker.Broker;
import io.rangelog.protocol.WireVersion;
import io.rangelog.storage.Storage;

/** Selects the release of each broker process. */
public interface ReleasePolicy {
  /** Every process runs this release. */
  ReleasePolicy CURRENT = new ReleasePolicy() {};

  /** Returns the highest wire version of the process that is about to start. */
  default int selectWireVersion(int brokerId) {
    return WireVersion.CURRENT;
  }

  /** Returns the storage that the process uses in place of {@code storage}. */
  default Storage observeStorage(int brokerId, Storage storage) {
    return storage;
  }

  default void onBrokerStarted(Broker broker) {}
}
