package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.rangelog.archive.ArchiveReader;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.backup.RecordedHistory;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds, for a shard that has lost log entries, the archives that its metadata does not name. Their
 * streams' local copies may have been released, so the rebuild waits until the store has answered.
 */
public final class ArchiveInventory {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveInventory.class);
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 32;

  /**
   * An archive of the shard's history.
   *
   * @param copy its stream as that history has it
   * @param closure what the objects hold
   */
  private record Finding(ArchiveRef archive, CopyList.Copy copy, StreamClosure closure) {}

  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final @Nullable Backups backups;
  private final ArrayDeque<Integer> unlistedGenerations = new ArrayDeque<>();
  private final ArrayDeque<ArchiveRef> unreadArchives = new ArrayDeque<>();
  private final Set<Long> confirmedStreamIds = new HashSet<>();
  private final Map<Long, Finding> findingsByStreamId = new TreeMap<>();
  private final Map<ArchiveRef, Long> sizesByArchive = new LinkedHashMap<>();
  private ArchiveGenerations allGenerations = new ArchiveGenerations(List.of());
  private Optional<RecordedHistory> recorded = Optional.empty();
  private boolean isOwnPointRead;
  private @Nullable HistoryFilter filter;
  private int requestCount;
  private @Nullable String error;

  /** {@code backups} is null if the coordinator's own broker has no archive. */
  public ArchiveInventory(
      CoordinatorContext services, ShardContext<?> context, @Nullable Backups backups) {
    this.services = services;
    this.context = context;
    this.backups = backups;
  }

  /**
   * Starts or repeats the search for the shard's latest restore point. Returns a stream number that
   * the lost log entries had reached, once the store has answered.
   */
  public OptionalLong findLastStreamNumber() {
    if (backups == null) {
      return OptionalLong.of(0);
    }
    if (isOwnPointRead) {
      return OptionalLong.of(recorded.map(RecordedHistory::getLastStreamNumber).orElse(0L));
    }
    if (requestCount == 0) {
      long restoreId = context.getRestoreId();
      List<BrokerInfo> brokers = context.getBrokers();
      trackRequest(
          readFromOwnStore(
              backups, store -> RecordedHistory.loadOwnPoint(store, restoreId, brokers)),
          found -> {
            ArchiveGenerations known = services.metadata().getArchiveLedger().getGenerations();
            recorded = found.filter(history -> history.getGenerations().startsWith(known));
            isOwnPointRead = true;
          },
          () -> {});
    }
    return OptionalLong.empty();
  }

  /**
   * Starts or repeats the missing requests, and returns whether the inventory is complete. It
   * follows a result of {@link #findLastStreamNumber}.
   *
   * @param localCopies may name generations that the metadata has forgotten
   */
  public boolean advanceInventory(ListedCopies localCopies) {
    if (backups == null) {
      boolean isInUse = new ArchiveBrokers(services).isArchiveInUse();
      error = isInUse ? "the coordinator's broker was started without --archive" : null;
      return !isInUse;
    }
    if (filter == null && requestCount == 0) {
      findGenerations(backups, localCopies);
    }
    sendRequests();
    return requestCount == 0;
  }

  /** Returns the latest restore point of this history, once the inventory is complete. */
  public Optional<RecordedHistory> findRecordedHistory() {
    return recorded;
  }

  /** Returns the rest of a sentence about the topics, if a request has failed. */
  public Optional<String> describeWait() {
    return Optional.ofNullable(error).map(text -> "wait for the archive: " + text);
  }

  /**
   * Describes each archive that the metadata does not name as a closed copy of its stream. An
   * earlier generation does not change what the metadata knows of a closed stream.
   */
  public Collection<CopyList.Copy> getCopies() {
    return findingsByStreamId.values().stream()
        .filter(
            finding ->
                requireNonNull(filter).isPresent(finding.archive())
                    || services.metadata().findClosedStream(finding.archive().streamId()) == null)
        .map(Finding::copy)
        .toList();
  }

  /**
   * Returns the losses of the released streams whose manifests are gone, which lost log entries may
   * have expired. They precede the rebuild of the topics. Their objects, if any, are kept.
   */
  public List<Change.Builder> planLosses(int brokerId) {
    Set<Long> presentIds = new HashSet<>(confirmedStreamIds);
    presentIds.addAll(findingsByStreamId.keySet());
    return listArchivedStreams()
        .filter(stream -> stream.isReleased() && !presentIds.contains(stream.streamId()))
        .map(
            stream ->
                ArchiveProposals.createLoss(services, stream, brokerId, /* keepsObjects= */ true))
        .toList();
  }

  /** Returns the changes that follow the rebuild of the topics. */
  public List<Change.Builder> planAdoptions() {
    List<Change.Builder> changes = new ArrayList<>();
    if (filter == null) {
      return changes;
    }
    Snapshot.Archive.Builder generations =
        Snapshot.Archive.newBuilder().addAllLaterGenerations(allGenerations.laterGenerations());
    if (recorded.isEmpty() && context.getRestoreId() != 0 && allGenerations.getPresentId() == 0) {
      // Nothing names the generation of the cluster's restore, and generation 0 is the original's.
      generations
          .addLaterGenerationsBuilder()
          .setId(services.loop().getRandom().nextInt() | 1)
          .setRestorePosition(Long.MAX_VALUE);
    }
    if (!generations
        .getLaterGenerationsList()
        .equals(services.metadata().getArchiveLedger().getLaterGenerations())) {
      changes.add(
          Change.newBuilder()
              .setBackup(BackupChange.newBuilder().setRestoreGenerations(generations)));
    }
    for (Finding finding : findingsByStreamId.values()) {
      long streamId = finding.archive().streamId();
      if (filter.isPresent(finding.archive()) || !confirmedStreamIds.contains(streamId)) {
        changes.add(createAdoption(finding, !filter.mayHaveLocalCopy(streamId)));
      }
    }
    changes.addAll(planSizes(filter));
    for (ArchiveDeletion deletion : filter.listForgottenExpiries()) {
      changes.add(
          Change.newBuilder().setBackup(BackupChange.newBuilder().setImportDeletion(deletion)));
    }
    return changes;
  }

  /** Only a local copy reports the size of its stream. */
  private List<Change.Builder> planSizes(HistoryFilter present) {
    List<Change.Builder> changes = new ArrayList<>();
    sizesByArchive.forEach(
        (archive, sizeBytes) -> {
          long streamId = archive.streamId();
          Finding finding = findingsByStreamId.get(streamId);
          if (isConfirmed(archive)
              || (finding != null
                  && finding.archive().equals(archive)
                  && !present.mayHaveLocalCopy(streamId))) {
            changes.add(
                Change.newBuilder()
                    .setSetStreamSize(
                        Change.SetStreamSize.newBuilder()
                            .setStreamId(streamId)
                            .setSizeBytes(sizeBytes)));
          }
        });
    return changes;
  }

  private static Change.Builder createAdoption(Finding finding, boolean isOnlyCopy) {
    ArchiveChange.Adopt.Builder adoption =
        ArchiveChange.Adopt.newBuilder()
            .setEndPosition(finding.closure().getEndPosition())
            .setOnlyCopy(isOnlyCopy);
    for (SealedRun run : finding.closure().getRunsList()) {
      if (run.getLost()) {
        adoption
            .addLostRunsBuilder()
            .setInterval(run.getInterval())
            .setStartPosition(run.getStartPosition())
            .setEndPosition(run.getEndPosition());
      }
    }
    return ArchiveProposals.createChange(
        finding.archive(), ArchiveChange.newBuilder().setAdopt(adoption));
  }

  private Stream<ClosedStream> listArchivedStreams() {
    return services.metadata().getTopics().stream()
        .flatMap(topic -> topic.getClosedStreams().stream())
        .filter(ClosedStream::isArchived);
  }

  private void findGenerations(Backups present, ListedCopies localCopies) {
    ArchiveGenerations known =
        new ArchiveGenerations(
            // Each list is in order, and only that of the metadata can have a generation that no
            // copy has.
            Stream.concat(
                    localCopies.copies().stream()
                        .flatMap(copy -> copy.getStream().getArchiveGenerationsList().stream()),
                    services.metadata().getArchiveLedger().getLaterGenerations().stream())
                .distinct()
                .toList());
    recorded = recorded.filter(history -> history.getGenerations().startsWith(known));
    allGenerations = recorded.map(RecordedHistory::getGenerations).orElse(known);
    if (recorded.isPresent()) {
      startListings(localCopies);
      return;
    }
    trackRequest(
        present.runTask(
            services.metadata().getShard(),
            store -> RecordedHistory.loadImportedPoint(store, known)),
        found -> {
          recorded = found;
          startListings(localCopies);
        },
        () -> {});
  }

  /** The archive of a source may be removed once none of its streams is needed. */
  private void startListings(ListedCopies localCopies) {
    HistoryFilter created =
        new HistoryFilter(services.metadata(), allGenerations, recorded, localCopies);
    filter = created;
    Set<Integer> generations = new LinkedHashSet<>();
    Stream.concat(
            Stream.of(0), allGenerations.laterGenerations().stream().map(ArchiveGeneration::getId))
        .filter(id -> allGenerations.findWriter(id).isEmpty() || created.lacksRecordOfRestore())
        .forEach(generations::add);
    listArchivedStreams().forEach(stream -> generations.add(stream.getArchive().getGeneration()));
    recorded.stream()
        .flatMap(history -> history.getEntries().stream())
        .map(entry -> new ArchiveRef(entry.stream().getStreamId(), entry.stream().getArchiveId()))
        .filter(archive -> archive.archiveId() != 0 && created.needsManifest(archive))
        .forEach(archive -> generations.add(archive.getGeneration()));
    unlistedGenerations.addAll(generations);
  }

  private void sendRequests() {
    Backups present = requireNonNull(backups);
    ArchiveStore archiveStore = present.getArchive();
    while (!unlistedGenerations.isEmpty()) {
      int generation = unlistedGenerations.remove();
      ArchiveStore writer = archiveStore.selectWriter(allGenerations, generation);
      trackRequest(
          readFromOwnStore(
              present, store -> writer.listArchives(store.loop(), store.shard(), generation)),
          this::addListing,
          () -> onListingFailed(generation));
    }
    while (requestCount < MAX_CONCURRENT_REQUEST_COUNT && !unreadArchives.isEmpty()) {
      ArchiveRef archive = unreadArchives.remove();
      trackRequest(
          archiveStore
              .openStream(services.loop(), allGenerations, archive)
              .thenApply(ArchiveReader::getManifest)
              .thenApply(ManifestSummary::fromManifest),
          manifest -> addManifest(archive, manifest),
          () -> {
            // No rebuild waits for a size.
            if (!isConfirmed(archive)) {
              unreadArchives.add(archive);
            }
          });
    }
  }

  /** An empty listing proves something only in the store that all brokers use. */
  private <T> CompletableFuture<T> readFromOwnStore(
      Backups present, Function<BackupStore, CompletableFuture<T>> read) {
    List<Integer> aliveIds = new ArchiveBrokers(services).listAliveIds();
    return present.runTask(
        services.metadata().getShard(),
        store ->
            store
                .archive()
                .requireMarkers(store.loop(), aliveIds)
                .thenCompose(_ -> read.apply(store)));
  }

  /**
   * A backup may name streams of a source that have expired since. They stay in the metadata until
   * retention deletes them.
   */
  private void onListingFailed(int generation) {
    List<ClosedStream> streams =
        listArchivedStreams()
            .filter(stream -> stream.getArchive().getGeneration() == generation)
            .toList();
    if (recorded.isEmpty()
        && allGenerations.findWriter(generation).isPresent()
        && !streams.isEmpty()
        && streams.stream().allMatch(this::isExpired)) {
      streams.forEach(stream -> confirmedStreamIds.add(stream.streamId()));
    } else {
      unlistedGenerations.add(generation);
    }
  }

  private boolean isExpired(ClosedStream stream) {
    return services.loop().getWallClockNanos() - stream.closeWallClockNanos()
        > requireNonNull(services.metadata().findTopic(stream.topicId())).getRetentionNanos();
  }

  private void addListing(List<ArchiveRef> archives) {
    for (ArchiveRef archive : archives) {
      if (isConfirmed(archive)) {
        confirmedStreamIds.add(archive.streamId());
        if (lacksSize(archive.streamId())) {
          unreadArchives.add(archive);
        }
      } else if (requireNonNull(filter).needsManifest(archive)) {
        unreadArchives.add(archive);
      }
    }
  }

  private boolean isConfirmed(ArchiveRef archive) {
    ClosedStream stream = services.metadata().findClosedStream(archive.streamId());
    return stream != null && stream.archiveId() == archive.archiveId();
  }

  /** Before feature version 0.4, a loss of log entries clears the sizes of all closed streams. */
  private boolean lacksSize(long streamId) {
    ClosedStream stream = requireNonNull(services.metadata().findClosedStream(streamId));
    return stream.sizeBytes() == 0 && stream.isReleased() && stream.computeLastRecordPosition() > 0;
  }

  private void addManifest(ArchiveRef archive, ManifestSummary summary) {
    HistoryFilter present = requireNonNull(filter);
    sizesByArchive.put(archive, present.findSizeBytes(archive).orElse(summary.sizeBytes()));
    if (isConfirmed(archive)) {
      return;
    }
    CopyList.Copy manifest = summary.copy();
    // Of several uploads of a stream, the one after the latest loss counts. A replaced one may be
    // damaged.
    Comparator<Finding> order =
        Comparator.<Finding>comparingLong(finding -> finding.closure().getLossEpoch())
            .thenComparing(finding -> present.isPresent(finding.archive()))
            .thenComparing(finding -> !finding.archive().isRestoredTail())
            .thenComparing(finding -> present.isRecorded(finding.archive()))
            .thenComparingLong(finding -> finding.archive().archiveId());
    present
        .describeCopy(archive, manifest)
        .map(
            copy ->
                new Finding(archive, copy, (manifest.hasClosure() ? manifest : copy).getClosure()))
        .ifPresent(
            finding ->
                findingsByStreamId.merge(archive.streamId(), finding, BinaryOperator.maxBy(order)));
  }

  /** A damaged manifest is no evidence, so the records of its stream are reported as lost. */
  private <T> void trackRequest(
      CompletableFuture<T> request, Consumer<T> onResult, Runnable requeue) {
    requestCount++;
    ArchiveStore.deliverOutcome(
        request,
        services.loop(),
        result -> {
          requestCount--;
          onResult.accept(result);
          sendRequests();
        },
        failure -> {
          requestCount--;
          if (ArchiveStore.isDamage(failure)) {
            LOG.warn("The rebuild ignores a manifest: {}", ArchiveStore.describeFailure(failure));
          } else {
            error = ArchiveStore.describeFailure(failure);
            requeue.run();
          }
        });
  }
}
