package io.rangelog.broker.cluster.registry;

import io.rangelog.runtime.MachineMemory;

/**
 * The newest cluster state that the data directory has ever held, as its machine remembers it
 * across reboots. It reveals a backup from before a change of the registry or of a group's
 * placement, whose logs may not name the present members.
 */
public final class RegistryWatermark {
  private static final int VERSION_SLOT = 0;
  private static final int BROKER_COUNT_SLOT = 1;

  private final MachineMemory memory;

  RegistryWatermark(MachineMemory memory) {
    this.memory = memory;
  }

  public boolean isNewerThan(ClusterView view) {
    return memory.getValue(VERSION_SLOT) > view.getVersion();
  }

  /** Returns whether brokers have registered that {@code view} does not name. */
  public boolean hasMoreBrokersThan(ClusterView view) {
    return isNewerThan(view) && memory.getValue(BROKER_COUNT_SLOT) > view.getBrokers().size();
  }

  void raise(ClusterView durableView) {
    if (!isNewerThan(durableView)) {
      memory.setValue(BROKER_COUNT_SLOT, durableView.getBrokers().size());
      memory.setValue(VERSION_SLOT, durableView.getVersion());
    }
  }

  void lowerVersion(long version) {
    memory.setValue(VERSION_SLOT, Math.min(version, memory.getValue(VERSION_SLOT)));
  }
}
