package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.proto.BackupExtent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads each extent once for a restore. Consecutive points share most extents, and a check that the
 * store has interrupted need not start again. Only the loop of the backups uses this.
 */
final class ExtentChecks {
  private static final int MAX_CONCURRENT_OBJECT_COUNT = 8;

  private final Map<BackupExtent, CompletableFuture<?>> checksByExtent = new HashMap<>();

  /** Returns the error of each of {@code extents} that is damaged or missing. */
  CompletableFuture<Map<BackupExtent, String>> findDamage(
      BackupStore store, Stream<BackupExtent> extents) {
    Map<BackupExtent, String> errorsByExtent = new HashMap<>();
    Function<BackupExtent, CompletableFuture<?>> check =
        extent ->
            checkExtent(store, extent)
                .thenApply(_ -> true)
                .exceptionallyCompose(
                    failure -> {
                      if (!ArchiveStore.isDamage(failure)) {
                        return failedFuture(failure);
                      }
                      errorsByExtent.put(extent, ArchiveStore.describeFailure(failure));
                      return completedFuture(false);
                    });
    return AsyncSteps.runForEach(
            ExtentAudit.groupByObject(extents).values(),
            MAX_CONCURRENT_OBJECT_COUNT,
            group -> {
              Supplier<CompletableFuture<Void>> read =
                  () ->
                      checkNewExtents(store, group)
                          .thenCompose(_ -> AsyncSteps.runForEach(group, 1, check));
              return group.stream().allMatch(checksByExtent::containsKey)
                  ? read.get()
                  : store.runWithinBudget(computeReadBytes(group), read);
            })
        .thenApply(_ -> errorsByExtent);
  }

  /** A read holds all compressed extents, and decompresses one at a time. */
  private static long computeReadBytes(List<BackupExtent> group) {
    return group.stream().mapToLong(each -> each.getExtent().getSizeBytes()).sum()
        + group.stream().mapToLong(each -> each.getExtent().getUncompressedBytes()).max().orElse(0);
  }

  /** Reads the extents of one object together. If one is damaged, each is read alone later. */
  private CompletableFuture<?> checkNewExtents(BackupStore store, List<BackupExtent> group) {
    List<BackupExtent> newExtents =
        group.stream().filter(extent -> !checksByExtent.containsKey(extent)).toList();
    if (newExtents.size() < 2) {
      return completedFuture(true);
    }
    return store
        .checkExtents(newExtents)
        .thenRun(
            () -> newExtents.forEach(extent -> checksByExtent.put(extent, completedFuture(true))))
        .exceptionallyCompose(
            failure ->
                ArchiveStore.isDamage(failure) ? completedFuture(null) : failedFuture(failure));
  }

  private CompletableFuture<?> checkExtent(BackupStore store, BackupExtent extent) {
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
