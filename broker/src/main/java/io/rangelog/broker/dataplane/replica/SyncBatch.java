package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.cluster.MachineWatermarks;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.storage.Storage;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the writes of all copies in one loop pass durable with one sync, and counts their bytes.
 */
final class SyncBatch {
  private final Storage storage;
  private final MachineWatermarks watermarks;
  private final List<StreamReplica> unsyncedReplicas = new ArrayList<>();
  private final CoalescedTask syncTask;
  private long appendedBytes;

  SyncBatch(DataContext context) {
    this.storage = context.storage();
    this.watermarks = new MachineWatermarks(storage);
    this.syncTask = new CoalescedTask(context.loop(), this::syncReplicas);
  }

  void requestSync() {
    syncTask.request();
  }

  /** Calls {@link StreamReplica#prepareSync} once. The replica must not be waiting already. */
  void requestSync(StreamReplica replica) {
    unsyncedReplicas.add(replica);
    requestSync();
  }

  void addAppendedBytes(int sizeBytes) {
    appendedBytes += sizeBytes;
  }

  long getAppendedBytes() {
    return appendedBytes;
  }

  private void syncReplicas() {
    List<Runnable> completions = new ArrayList<>(unsyncedReplicas.size());
    for (StreamReplica replica : unsyncedReplicas) {
      watermarks.raisePosition(replica.getLastPosition());
      completions.add(replica.prepareSync());
    }
    unsyncedReplicas.clear();
    storage.sync(() -> completions.forEach(Runnable::run));
  }
}
