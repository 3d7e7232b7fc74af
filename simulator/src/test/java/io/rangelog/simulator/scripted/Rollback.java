package io.rangelog.simulator.scripted;

import io.rangelog.runtime.MachineMemory;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** The ways in which a stopped broker's disk can lose its latest writes and still look intact. */
enum Rollback {
  RESTORE,
  TRUNCATED_LOG,
  FLIPPED_LAST_GROUP;

  /** Returns the action that rolls the state directory back, so that it reveals no later loss. */
  static Runnable prepareStateDirectoryLoss(BrokerHost broker) {
    MachineMemory memory =
        Objects.requireNonNull(broker.getRunningBroker()).storage().getPersistentMemory();
    long[] values =
        IntStream.range(0, MachineMemory.SLOT_COUNT).mapToLong(memory::getValue).toArray();
    return () ->
        IntStream.range(0, values.length).forEach(index -> memory.setValue(index, values[index]));
  }

  /** Marks the current state of the disk, and returns the action that destroys later writes. */
  Runnable prepareLoss(ScriptedRun run, BrokerHost broker) {
    SimulatedDisk disk = broker.getDisk();
    SimulatedDisk.Snapshot backup = disk.takeSnapshot();
    return () -> {
      String name =
          disk.listRecentSyncs().stream()
              .flatMap(List::stream)
              .filter(each -> each.startsWith("wal-"))
              .findFirst()
              .orElseThrow();
      long offset = disk.getLastSyncedOffset(name);
      switch (this) {
        case RESTORE -> disk.loadSnapshot(backup);
        case TRUNCATED_LOG -> disk.truncateFile(name, Math.toIntExact(offset));
        case FLIPPED_LAST_GROUP -> disk.flipBurst(name, offset * Byte.SIZE);
      }
      run.getModel().recordDiskLoss(broker.getBrokerId());
    };
  }
}
