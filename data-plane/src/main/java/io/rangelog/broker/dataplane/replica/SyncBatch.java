package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.cluster.MachineWatermarks;
import io.rangelog.broker.dataplane.common.CommitCycle;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the writes of all copies in one loop pass, or one {@link CommitCycle}, durable with one
 * sync, and counts their bytes.
 */
final class SyncBatch {
  private final EventLoop loop;
  private final CommitCycle cycle;
  private final Storage storage;
  private final MachineWatermarks watermarks;
  private final List<StreamReplica> unsyncedReplicas = new ArrayList<>();
  private final CoalescedTask syncTask;
  private EventLoop.@Nullable Timer syncTimer;
  private long appendedBytes;

  SyncBatch(DataContext context, CommitCycle cycle) {
    this.loop = context.loop();
    this.cycle = cycle;
    this.storage = context.storage();
    this.watermarks = new MachineWatermarks(storage);
    this.syncTask = new CoalescedTask(context.loop(), this::syncWhenDue);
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

  private void syncWhenDue() {
    long delayNanos = cycle.getSyncDelayNanos();
    if (delayNanos == 0) {
      if (syncTimer != null) {
        syncTimer.cancel();
      }
      syncReplicas();
    } else if (syncTimer == null) {
      syncTimer = loop.schedule(delayNanos, this::syncReplicas);
    }
  }

  private void syncReplicas() {
    syncTimer = null;
    List<Runnable> completions = new ArrayList<>(unsyncedReplicas.size());
    for (StreamReplica replica : unsyncedReplicas) {
      watermarks.raisePosition(replica.getLastPosition());
      completions.add(replica.prepareSync());
    }
    unsyncedReplicas.clear();
    storage.sync(() -> completions.forEach(Runnable::run));
  }
}
