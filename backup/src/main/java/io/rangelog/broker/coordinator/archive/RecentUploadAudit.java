package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads the manifest of each upload again after the next round of markers. A store that loses the
 * upload later also loses a marker, which starts a {@link ManifestAudit}.
 */
final class RecentUploadAudit {
  /** Exceeds the 30 s between two rounds of {@code ArchiveProbe}. */
  private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(40);

  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  private record PendingCheck(ArchiveRef archive, long dueNanos) {}

  private final CoordinatorContext services;
  private final Backups backups;
  private final Consumer<ClosedStream> onManifestMissing;
  private final ArrayDeque<PendingCheck> pendingChecks = new ArrayDeque<>();
  private boolean running;

  RecentUploadAudit(
      CoordinatorContext services, Backups backups, Consumer<ClosedStream> onManifestMissing) {
    this.services = services;
    this.backups = backups;
    this.onManifestMissing = onManifestMissing;
  }

  void scheduleCheck(ArchiveRef archive) {
    pendingChecks.add(new PendingCheck(archive, services.getElapsedNanos() + DELAY_NANOS));
  }

  void onInterval() {
    if (running) {
      return;
    }
    List<ArchiveRef> archives = new ArrayList<>();
    while (!pendingChecks.isEmpty()
        && pendingChecks.element().dueNanos() <= services.getElapsedNanos()) {
      findStream(pendingChecks.remove().archive())
          .ifPresent(stream -> archives.add(stream.getArchive()));
    }
    if (archives.isEmpty()) {
      return;
    }
    running = true;
    ArchiveStore.deliverOutcome(
        backups.runTask(
            services.metadata().getShard(),
            store ->
                AsyncSteps.mapEach(
                    archives,
                    MAX_CONCURRENT_READ_COUNT,
                    archive -> store.archive().hasManifest(store.loop(), archive))),
        services.loop(),
        results -> {
          running = false;
          for (int index = 0; index < archives.size(); index++) {
            if (!results.get(index)) {
              findStream(archives.get(index)).ifPresent(onManifestMissing);
            }
          }
        },
        _ -> {
          // The probe reports the store's failure.
          running = false;
          archives.forEach(this::scheduleCheck);
        });
  }

  private Optional<ClosedStream> findStream(ArchiveRef archive) {
    return Optional.ofNullable(services.metadata().findClosedStream(archive.streamId()))
        .filter(stream -> stream.getArchive().equals(archive));
  }
}
