package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Compares the archived streams of a shard with the manifests in the store, at the start of a term,
 * after an acceptance of damage, and periodically. Metadata from restored directories, or a store
 * that is an older copy, can name objects that are gone.
 */
final class ManifestAudit {
  /** An audit says nothing about another generation or store. */
  private record Subject(int generation, int storeChangeCount) {}

  private final CoordinatorContext services;
  private final Backups backups;
  private final Consumer<ClosedStream> onManifestMissing;
  private Optional<Subject> auditedSubject = Optional.empty();
  private Backoff backoff = Backoff.NONE;
  private long nextAuditNanos;

  /** The number of accepted damages when the latest successful audit began. */
  private int auditedAcceptanceCount;

  /** The result of that audit. */
  private List<ArchiveRef> missingArchives = List.of();

  private boolean running;

  ManifestAudit(
      CoordinatorContext services, Backups backups, Consumer<ClosedStream> onManifestMissing) {
    this.services = services;
    this.backups = backups;
    this.onManifestMissing = onManifestMissing;
  }

  /** Returns whether the present store has not been compared with the present generation yet. */
  boolean isPending() {
    return !auditedSubject.equals(Optional.of(getSubject()));
  }

  /**
   * Returns whether an operator has accepted some damage, and the store may have lost further
   * streams of this shard with it. Any shard may have found that damage, in any term. An audit
   * covers the loss if it follows the acceptance, or has seen missing manifests itself.
   */
  boolean missesAcceptedLoss() {
    return getAcceptanceCount() > 0
        && (isPending()
            || (missingArchives.isEmpty() && auditedAcceptanceCount != getAcceptanceCount()));
  }

  boolean hasOwnArchivedStreams() {
    return !listOwnArchivedStreams().isEmpty();
  }

  /** Returns the archives that had no manifest in the latest audit. */
  List<ArchiveRef> getMissingArchives() {
    return missingArchives;
  }

  Optional<String> findError() {
    return Optional.of(backoff).filter(Backoff::isRepeated).map(Backoff::error);
  }

  void onInterval() {
    long nowNanos = services.getElapsedNanos();
    if (running
        || !backups.getArchive().permitsDeletions()
        || nowNanos < backoff.retryNanos()
        || (!isPending() && !missesAcceptedLoss() && nowNanos < nextAuditNanos)) {
      return;
    }
    running = true;
    Subject subject = getSubject();
    int acceptanceCount = getAcceptanceCount();
    List<ClosedStream> streams = listOwnArchivedStreams();
    ArchiveStore.deliverOutcome(
        backups.runTask(
            services.metadata().getShard(), store -> findMissingStreams(store, streams)),
        services.loop(),
        missingStreams -> {
          running = false;
          backoff = Backoff.NONE;
          auditedSubject = Optional.of(subject);
          auditedAcceptanceCount = acceptanceCount;
          missingArchives = missingStreams.stream().map(ClosedStream::getArchive).toList();
          nextAuditNanos = nowNanos + backups.getSeriesNanos();
          missingStreams.stream().filter(each -> !each.isReleased()).forEach(onManifestMissing);
          missingStreams.stream().filter(ClosedStream::isReleased).forEach(onManifestMissing);
        },
        failure -> {
          running = false;
          backoff =
              backoff.addFailure(
                  Backoff.NONE.brokerId(),
                  "the manifests cannot be listed: " + ArchiveStore.describeFailure(failure),
                  services.getElapsedNanos());
        });
  }

  private int getAcceptanceCount() {
    return services.brokers().getLosses().declarations().getAcceptedDamageIdsCount();
  }

  private Subject getSubject() {
    return new Subject(
        services.metadata().getArchiveLedger().getGeneration(),
        backups.getArchive().getStoreChangeCount());
  }

  /** Omits the streams in the store of a restore's source, which have no local copies. */
  private List<ClosedStream> listOwnArchivedStreams() {
    ArchiveGenerations generations = services.metadata().getArchiveLedger().getGenerations();
    return services.metadata().getTopics().stream()
        .flatMap(topic -> topic.getClosedStreams().stream())
        .filter(ClosedStream::isArchived)
        .collect(Collectors.groupingBy(stream -> stream.getArchive().getGeneration()))
        .entrySet()
        .stream()
        .filter(entry -> generations.findWriter(entry.getKey()).isEmpty())
        .flatMap(entry -> entry.getValue().stream())
        .toList();
  }

  private static CompletableFuture<List<ClosedStream>> findMissingStreams(
      BackupStore store, List<ClosedStream> streams) {
    Set<ArchiveRef> listedArchives = new HashSet<>();
    return AsyncSteps.runForEach(
            streams.stream().map(stream -> stream.getArchive().getGeneration()).distinct().toList(),
            1,
            generation ->
                store
                    .archive()
                    .listArchives(store.loop(), store.shard(), generation)
                    .thenAccept(listedArchives::addAll))
        .thenApply(
            _ ->
                streams.stream()
                    .filter(stream -> !listedArchives.contains(stream.getArchive()))
                    .toList());
  }
}
