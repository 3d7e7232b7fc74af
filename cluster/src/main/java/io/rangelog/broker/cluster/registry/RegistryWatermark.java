package io.rangelog.broker.cluster.registry;

import io.rangelog.runtime.MachineMemory;

/**
 * The newest cluster state that the data directory has ever held, as its machine remembers it
 * across reboots. It reveals a backup from before a change of the registry or of a group's
 * placement, whose logs may not name the present members.
 */
public final class RegistryWatermark {
  private static final int VERSION_SLOT = 0;
  private static final int DISK_COUNT_SLOT = 1;

  private final MachineMemory memory;

  RegistryWatermark(MachineMemory memory) {
    this.memory = memory;
  }

  public boolean isNewerThan(ClusterView view) {
    return memory.getValue(VERSION_SLOT) > view.getVersion();
  }

  /** Returns whether disks have registered that {@code view} does not name. */
  public boolean hasMoreDisksThan(ClusterView view) {
    return isNewerThan(view) && memory.getValue(DISK_COUNT_SLOT) > countDisks(view);
  }

  private static int countDisks(ClusterView view) {
    return view.getBrokers().stream().mapToInt(broker -> 1 + broker.getRetiredDiskIdsCount()).sum();
  }

  void raise(ClusterView durableView) {
    if (!isNewerThan(durableView)) {
      memory.setValue(DISK_COUNT_SLOT, countDisks(durableView));
      memory.setValue(VERSION_SLOT, durableView.getVersion());
    }
  }

  void lowerVersion(long version) {
    if (version < memory.getValue(VERSION_SLOT)) {
      memory.setValue(VERSION_SLOT, version);
      sync(() -> {});
    }
  }

  /** Runs {@code onDurable} on any thread. */
  void sync(Runnable onDurable) {
    memory.sync(onDurable);
  }
}
