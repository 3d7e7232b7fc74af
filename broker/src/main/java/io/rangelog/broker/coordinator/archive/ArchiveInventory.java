package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.protocol.Messages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  private final CoordinatorContext services;
  private final @Nullable ArchiveStore store;

  /** A restore has abandoned what a generation holds above its position here. */
  private final Map<Integer, Long> endPositionsByGeneration = new LinkedHashMap<>();

  private final ArrayDeque<Integer> unlistedGenerations = new ArrayDeque<>();
  private final ArrayDeque<ArchiveRef> unreadArchives = new ArrayDeque<>();
  private final Set<Long> confirmedStreamIds = new HashSet<>();
  private final Map<ArchiveRef, CopyList.Copy> copiesByArchive = new LinkedHashMap<>();
  private ArchiveGenerations allGenerations = new ArchiveGenerations(List.of());
  private int requestCount;
  private @Nullable String error;

  /** {@code store} is null if the coordinator's own broker has no archive. */
  public ArchiveInventory(CoordinatorContext services, @Nullable ArchiveStore store) {
    this.services = services;
    this.store = store;
  }

  /**
   * Starts or repeats the missing requests, and returns whether the inventory is complete.
   *
   * @param localCopies may name generations that the metadata has forgotten
   */
  public boolean advanceInventory(List<CopyList.Copy> localCopies) {
    if (store == null) {
      boolean isInUse = new ArchiveBrokers(services).isArchiveInUse();
      error = isInUse ? "the coordinator's broker was started without --archive" : null;
      return !isInUse;
    }
    if (endPositionsByGeneration.isEmpty()) {
      findGenerations(localCopies);
    }
    sendRequests(store);
    if (requestCount > 0) {
      return false;
    }
    dropAbandonedTopics(localCopies);
    return true;
  }

  /** Returns the rest of a sentence about the topics, if a request has failed. */
  public Optional<String> describeWait() {
    return Optional.ofNullable(error).map(text -> "wait for the archive: " + text);
  }

  /** Describes each archive that the metadata does not name as a closed copy of its stream. */
  public Collection<CopyList.Copy> getCopies() {
    return copiesByArchive.values();
  }

  /**
   * Returns the losses of the released streams whose manifests are gone, which lost log entries may
   * have expired. They precede the rebuild of the topics. Their objects, if any, are kept.
   */
  public List<Change.Builder> planLosses(int brokerId) {
    Set<Long> presentIds = new HashSet<>(confirmedStreamIds);
    copiesByArchive.keySet().forEach(archive -> presentIds.add(archive.streamId()));
    return listArchivedStreams()
        .filter(stream -> stream.isReleased() && !presentIds.contains(stream.streamId()))
        .map(
            stream ->
                ArchiveProposals.createLoss(services, stream, brokerId, /* keepsObjects= */ true))
        .toList();
  }

  /** Returns the changes that follow the rebuild of the topics. */
  public List<Change.Builder> planAdoptions(List<CopyList.Copy> localCopies) {
    Set<Long> localIds = new HashSet<>();
    localCopies.stream()
        .filter(copy -> copy.getLastPosition() > 0)
        .forEach(copy -> localIds.add(copy.getStream().getStreamId()));
    List<Change.Builder> changes = new ArrayList<>();
    if (!allGenerations.equals(services.metadata().getArchiveLedger().getGenerations())) {
      changes.add(
          Change.newBuilder()
              .setBackup(
                  BackupChange.newBuilder()
                      .setRestoreGenerations(
                          Snapshot.Archive.newBuilder()
                              .addAllLaterGenerations(allGenerations.laterGenerations()))));
    }
    copiesByArchive.forEach(
        (archive, copy) -> {
          // The brokers do not list their copies of the streams that the metadata knows as closed.
          ArchiveChange.Adopt.Builder adoption =
              ArchiveChange.Adopt.newBuilder()
                  .setEndPosition(copy.getLastPosition())
                  .setOnlyCopy(
                      !localIds.contains(archive.streamId())
                          && services.metadata().findClosedStream(archive.streamId()) == null);
          for (SealedRun run : copy.getClosure().getRunsList()) {
            if (run.getLost()) {
              adoption
                  .addLostRunsBuilder()
                  .setInterval(run.getInterval())
                  .setStartPosition(run.getStartPosition())
                  .setEndPosition(run.getEndPosition());
            }
          }
          changes.add(
              ArchiveProposals.createChange(
                  archive, ArchiveChange.newBuilder().setAdopt(adoption)));
        });
    return changes;
  }

  /** A topic that only earlier generations know was created after the backup of a restore. */
  private void dropAbandonedTopics(List<CopyList.Copy> localCopies) {
    Set<Long> topicIds = new HashSet<>();
    services.metadata().getTopics().forEach(topic -> topicIds.add(topic.getTopicId()));
    localCopies.forEach(copy -> topicIds.add(copy.getStream().getTopicId()));
    copiesByArchive.forEach(
        (archive, copy) -> {
          if (archive.getGeneration() == allGenerations.getPresentId()) {
            topicIds.add(copy.getStream().getTopicId());
          }
        });
    copiesByArchive.values().removeIf(copy -> !topicIds.contains(copy.getStream().getTopicId()));
  }

  private Stream<ClosedStream> listArchivedStreams() {
    return services.metadata().getTopics().stream()
        .flatMap(topic -> topic.getClosedStreams().stream())
        .filter(ClosedStream::isArchived);
  }

  private void findGenerations(List<CopyList.Copy> localCopies) {
    List<ArchiveGeneration> generations =
        // Each list is in order, and only that of the metadata can have a generation that no copy
        // has.
        Stream.concat(
                localCopies.stream()
                    .flatMap(copy -> copy.getStream().getArchiveGenerationsList().stream()),
                services.metadata().getArchiveLedger().getLaterGenerations().stream())
            .distinct()
            .toList();
    allGenerations = new ArchiveGenerations(generations);
    int previousId = 0;
    for (ArchiveGeneration generation : generations) {
      endPositionsByGeneration.put(previousId, generation.getRestorePosition());
      previousId = generation.getId();
    }
    endPositionsByGeneration.put(previousId, Long.MAX_VALUE);
    listArchivedStreams()
        .forEach(
            stream ->
                endPositionsByGeneration.putIfAbsent(stream.getArchive().getGeneration(), 0L));
    unlistedGenerations.addAll(endPositionsByGeneration.keySet());
  }

  private void addCopy(ArchiveRef archive, CopyList.Copy copy) {
    if (copy.getLastPosition() <= endPositionsByGeneration.getOrDefault(archive.getGeneration(), 0L)
        || services.metadata().findClosedStream(archive.streamId()) != null) {
      copiesByArchive.put(archive, copy);
    }
  }

  private void sendRequests(ArchiveStore archiveStore) {
    while (!unlistedGenerations.isEmpty()) {
      int generation = unlistedGenerations.remove();
      trackRequest(
          archiveStore,
          archiveStore
              .requireMarkers(services.loop(), new ArchiveBrokers(services).listAliveIds())
              .thenCompose(
                  _ ->
                      archiveStore
                          .selectWriter(allGenerations, generation)
                          .listArchives(
                              services.loop(), services.metadata().getShard(), generation)),
          this::addListing,
          () -> unlistedGenerations.add(generation));
    }
    while (requestCount < MAX_CONCURRENT_REQUEST_COUNT && !unreadArchives.isEmpty()) {
      ArchiveRef archive = unreadArchives.remove();
      trackRequest(
          archiveStore,
          archiveStore
              .openStream(services.loop(), allGenerations, archive)
              .thenApply(
                  reader ->
                      Messages.parse(
                          CopyList.Copy.parser(),
                          reader.getManifest().getStreamMetadata().toByteArray())),
          copy -> addCopy(archive, copy),
          () -> unreadArchives.add(archive));
    }
  }

  private void addListing(List<ArchiveRef> archives) {
    ShardMetadata metadata = services.metadata();
    for (ArchiveRef archive : archives) {
      ClosedStream stream = metadata.findClosedStream(archive.streamId());
      if (stream != null && stream.archiveId() == archive.archiveId()) {
        confirmedStreamIds.add(archive.streamId());
      } else if (archive.streamId() < metadata.getLossFloorId()
          && !archive.isRestoredTail()
          && !metadata.isStreamDeleted(archive.streamId())
          && !metadata.getArchiveLedger().isDiscarded(archive)) {
        unreadArchives.add(archive);
      }
    }
  }

  /** A damaged manifest is no evidence, so the records of its stream are reported as lost. */
  private <T> void trackRequest(
      ArchiveStore archiveStore,
      CompletableFuture<T> request,
      Consumer<T> onResult,
      Runnable requeue) {
    requestCount++;
    ArchiveStore.deliverOutcome(
        request,
        services.loop(),
        result -> {
          requestCount--;
          onResult.accept(result);
          sendRequests(archiveStore);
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
