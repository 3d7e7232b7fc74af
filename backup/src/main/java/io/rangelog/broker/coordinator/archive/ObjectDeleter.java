package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.backup.OwnershipGuard;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveLedger;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.protocol.ShardIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes the objects whose abandonment or expiry is committed.
 *
 * <p>The latest restore point pins objects, but a full store takes no later one. While the backup
 * is stalled, retired series and expired records therefore go once the pin has passed by the
 * present time. The manifests stay, so that the latest point still restores all other records.
 */
final class ObjectDeleter {
  /**
   * For each generation, so that the store of a restore's source cannot block the cluster's own.
   */
  private static final int MAX_CONCURRENT_DELETION_COUNT = 4;

  private final CoordinatorContext services;
  private final Backups backups;
  private final LongSupplier unpinnedNanos;
  private final BooleanSupplier isBackupStalled;
  private final Set<ArchiveRef> archivesWithoutRecords = new HashSet<>();
  private final Set<ArchiveRef> runningDeletions = new HashSet<>();
  private final OwnershipGuard ownership;
  private final Map<ArchiveRef, Backoff> backoffsByArchive = new LinkedHashMap<>();

  /**
   * {@code unpinnedNanos} returns the latest elapsed time of a deletion that no restore point pins.
   */
  ObjectDeleter(
      CoordinatorContext services,
      Backups backups,
      LongSupplier unpinnedNanos,
      BooleanSupplier isBackupStalled) {
    this.isBackupStalled = isBackupStalled;
    this.services = services;
    this.backups = backups;
    this.unpinnedNanos = unpinnedNanos;
    this.ownership = new OwnershipGuard(services, backups);
  }

  /** Returns why some deletion has failed. */
  Optional<String> findError() {
    return backoffsByArchive.values().stream().map(Backoff::error).findFirst();
  }

  /**
   * The delay lets an abandoned upload end first. It bears only on whether objects are left over.
   */
  void startDeletions() {
    if (!backups.getArchive().permitsDeletions()) {
      return;
    }
    long nowNanos = services.getElapsedNanos();
    long maxElapsedNanos =
        Math.min(
            isBackupStalled.getAsBoolean()
                ? nowNanos - backups.getPinNanos()
                : unpinnedNanos.getAsLong(),
            nowNanos - services.config().maintenance().repairDelayNanos());
    ArchiveLedger ledger = services.metadata().getArchiveLedger();
    backoffsByArchive.keySet().removeIf(archive -> !ledger.isDiscarded(archive));
    // A failed deletion gets only the slots that the others leave.
    List<ArchiveDeletion> retries = new ArrayList<>();
    for (ArchiveDeletion deletion : ledger.getDeletions()) {
      if (deletion.getElapsedNanos() > maxElapsedNanos || !hasFreeSlot(ledger.getGeneration())) {
        break;
      }
      Backoff backoff = backoffsByArchive.get(getArchive(deletion));
      if (backoff == null) {
        startDeletion(deletion);
      } else if (services.getElapsedNanos() >= backoff.retryNanos()) {
        retries.add(deletion);
      }
    }
    retries.forEach(this::startDeletion);
  }

  private void startDeletion(ArchiveDeletion deletion) {
    ArchiveRef archive = getArchive(deletion);
    boolean isPinned = deletion.getElapsedNanos() > unpinnedNanos.getAsLong();
    boolean keepsManifest = isPinned && !deletion.getTopicName().isEmpty();
    if (!hasFreeSlot(archive.getGeneration())
        || (isPinned && !isDeletableWhilePinned(deletion, archive))
        || isSourceBackupInUse(deletion, archive)
        || !runningDeletions.add(archive)) {
      return;
    }
    CompletableFuture<?> result =
        keepsManifest ? deleteRecords(deletion, archive) : deleteObjects(deletion, archive);
    ArchiveStore.deliverOutcome(
        result,
        services.loop(),
        _ -> {
          if (keepsManifest) {
            archivesWithoutRecords.add(archive);
            backoffsByArchive.remove(archive);
            runningDeletions.remove(archive);
          } else {
            finishDeletion(archive);
          }
        },
        failure -> {
          runningDeletions.remove(archive);
          backoffsByArchive.put(
              archive,
              backoffsByArchive
                  .getOrDefault(archive, Backoff.NONE)
                  .addFailure(
                      Backoff.NONE.brokerId(),
                      "expired objects cannot be deleted: " + ArchiveStore.describeFailure(failure),
                      services.getElapsedNanos()));
        });
  }

  /**
   * The latest point may need the replaced archive of a stream that still exists, and any series
   * that a later loss of log entries has retired. Without a counted point, any series may have the
   * only usable one.
   */
  private boolean isDeletableWhilePinned(ArchiveDeletion deletion, ArchiveRef archive) {
    ArchiveLedger ledger = services.metadata().getArchiveLedger();
    if (archive.getGeneration() != ledger.getGeneration()) {
      return false;
    }
    return deletion.getTopicName().isEmpty()
        ? ledger
            .findBackupTime()
            .map(time -> time.getElapsedNanos() >= deletion.getElapsedNanos())
            .orElse(false)
        : services.metadata().findClosedStream(archive.streamId()) == null
            && !archivesWithoutRecords.contains(archive);
  }

  private boolean hasFreeSlot(int generation) {
    return runningDeletions.stream().filter(each -> each.getGeneration() == generation).count()
        < MAX_CONCURRENT_DELETION_COUNT;
  }

  private static ArchiveRef getArchive(ArchiveDeletion deletion) {
    return new ArchiveRef(deletion.getStreamId(), deletion.getArchiveId());
  }

  /** A source's backup stays until the manifests that read from it are deleted too. */
  private boolean isSourceBackupInUse(ArchiveDeletion deletion, ArchiveRef archive) {
    ArchiveLedger ledger = services.metadata().getArchiveLedger();
    return deletion.getTopicName().isEmpty()
        && archive.getGeneration() != ledger.getGeneration()
        && (services.metadata().getTopics().stream()
                .anyMatch(topic -> !topic.listRestoredTails().isEmpty())
            || !ledger.getProducerImports().isEmpty()
            || ledger.getDeletions().stream()
                .anyMatch(
                    other ->
                        new ArchiveRef(other.getStreamId(), other.getArchiveId())
                            .isRestoredTail()));
  }

  private CompletableFuture<?> deleteRecords(ArchiveDeletion deletion, ArchiveRef archive) {
    return ownership.runIfOwned(
        archive.getGeneration(),
        () ->
            backups.runTask(
                ShardIds.getShard(archive.streamId()),
                store ->
                    store
                        .archive()
                        .deleteRecords(
                            store.loop(),
                            deletion.getTopicName(),
                            deletion.getTopicId(),
                            archive)));
  }

  private CompletableFuture<?> deleteObjects(ArchiveDeletion deletion, ArchiveRef archive) {
    ArchiveGenerations generations = services.metadata().getArchiveLedger().getGenerations();
    ArchiveStore writer = backups.getArchive().selectWriter(generations, archive.getGeneration());
    Optional<RestoreSource> source = generations.findWriter(archive.getGeneration());
    long series = ShardIds.getLocalId(archive.streamId());
    Set<ArchiveRef> retainedArchives =
        deletion.getTopicName().isEmpty() && series == 0 ? listNamedArchives() : Set.of();
    return ownership.runIfOwned(
        archive.getGeneration(),
        () ->
            backups.runTask(
                ShardIds.getShard(archive.streamId()),
                store -> {
                  CompletableFuture<?> result;
                  if (!deletion.getTopicName().isEmpty()) {
                    result =
                        writer.deleteArchive(
                            store.loop(), deletion.getTopicName(), deletion.getTopicId(), archive);
                  } else if (series == 0) {
                    result =
                        OwnershipGuard.deleteBackup(store, source.orElseThrow(), retainedArchives);
                  } else {
                    result = store.withArchive(writer).deleteSeries(series);
                  }
                  return result.thenApply(_ -> true);
                }));
  }

  /** Includes the archives that wait for their deletion, which restore points may still pin. */
  private Set<ArchiveRef> listNamedArchives() {
    return Stream.concat(
            services.metadata().getTopics().stream()
                .flatMap(topic -> topic.getClosedStreams().stream())
                .map(ClosedStream::getArchive),
            services.metadata().getArchiveLedger().getDeletions().stream()
                .map(ObjectDeleter::getArchive))
        .collect(Collectors.toSet());
  }

  private void finishDeletion(ArchiveRef archive) {
    backoffsByArchive.remove(archive);
    archivesWithoutRecords.remove(archive);
    services
        .proposer()
        .propose(
            ArchiveProposals.createChange(
                archive,
                ArchiveChange.newBuilder()
                    .setFinishDeletion(ArchiveChange.FinishDeletion.getDefaultInstance())),
            () -> {
              runningDeletions.remove(archive);
              startDeletions();
            });
  }
}
