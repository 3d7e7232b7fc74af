package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.proto.BackupExtent;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads each extent once for a restore. Consecutive points share most extents, and a check that the
 * store has interrupted need not start again. Only the loop of the backups uses this.
 */
final class ExtentChecks {
  private final Map<BackupExtent, CompletableFuture<?>> checksByExtent = new HashMap<>();

  /** Fails unless {@code extent} is intact. */
  CompletableFuture<?> checkExtent(BackupStore store, BackupExtent extent) {
    return checksByExtent.compute(
        extent,
        (_, check) ->
            check == null
                    || (check.isCompletedExceptionally()
                        && !ArchiveStore.isDamage(check.exceptionNow()))
                ? store.readExtent(extent).thenAccept(_ -> {})
                : check);
  }
}
