package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.Messages;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A point names the URIs of its cluster's own restores. If the store at {@code uri} is a copy that
 * has what the point needs of such a source, the restored cluster uses the copy instead.
 */
record SourceRelocation(BackupStore store, LoadedPoint loaded, String uri) {
  /** Returns the generations of the point, with the URIs that the restored cluster will use. */
  CompletableFuture<List<ArchiveGeneration>> relocateSources() {
    return AsyncSteps.mapEach(getGenerations().laterGenerations(), 1, this::relocateSource);
  }

  private ArchiveGenerations getGenerations() {
    return new ArchiveGenerations(loaded.point().getShard().getArchive().getLaterGenerationsList());
  }

  private CompletableFuture<ArchiveGeneration> relocateSource(ArchiveGeneration generation) {
    RestoreSource source = generation.getSource();
    if (!generation.hasSource() || source.getRequest().getUri().equals(uri)) {
      return completedFuture(generation);
    }
    ArchiveGeneration.Builder relocated = generation.toBuilder();
    relocated.getSourceBuilder().getRequestBuilder().setUri(uri);
    BackupStore copy = store.selectSource(relocated.getSource().getRequest());
    return copy.hasAnyMarker()
        .thenCompose(hasMarker -> hasMarker ? hasManifests(copy, source) : completedFuture(false))
        .thenCompose(hasManifests -> hasManifests ? hasTails(copy, source) : completedFuture(false))
        .thenApply(isComplete -> isComplete ? relocated.build() : generation);
  }

  private CompletableFuture<Boolean> hasManifests(BackupStore copy, RestoreSource source) {
    ArchiveGenerations generations = getGenerations();
    Set<ArchiveRef> missingArchives =
        listArchives(
            archive -> generations.findWriter(archive.getGeneration()).equals(Optional.of(source)));
    return AsyncSteps.runForEach(
            missingArchives.stream().map(ArchiveRef::getGeneration).distinct().sorted().toList(),
            1,
            generation ->
                copy.archive()
                    .listArchives(copy.loop(), copy.shard(), generation)
                    .thenAccept(listed -> listed.forEach(missingArchives::remove)))
        .thenApply(_ -> missingArchives.isEmpty());
  }

  /** The blocks of restored tails stay in the source's backup, and precede its point. */
  private CompletableFuture<Boolean> hasTails(BackupStore copy, RestoreSource source) {
    ArchiveGenerations generations = getGenerations();
    Set<ArchiveRef> tails =
        listArchives(
            archive ->
                archive.isRestoredTail()
                    && generations.findSource(archive.getGeneration()).equals(Optional.of(source)));
    return tails.isEmpty()
        ? completedFuture(true)
        : new PointLoader(copy)
            .loadStreamList(
                Stream.of(
                    new BackupStore.PointKey(source.getPointKey(), source.getPointTimeNanos())))
            .thenApply(Optional::isPresent);
  }

  /** Parses one extent at a time, because a topic may have millions of streams. */
  private Set<ArchiveRef> listArchives(Predicate<ArchiveRef> filter) {
    Set<ArchiveRef> archives = new HashSet<>();
    for (RestorePoint.Topic topic : loaded.point().getTopicsList()) {
      Set<Long> outdatedIds = new HashSet<>(topic.getDeletedStreamIdsList());
      topic.getChangedStreamsList().forEach(stream -> outdatedIds.add(stream.getStreamId()));
      Stream<Snapshot.ClosedStream> baseStreams =
          topic.getBaseStreamsList().stream()
              .map(extent -> requireNonNull(loaded.streamsByExtent().get(extent)))
              .map(bytes -> Messages.parse(Snapshot.Topic.parser(), bytes))
              .flatMap(part -> part.getClosedStreamsList().stream())
              .filter(stream -> !outdatedIds.contains(stream.getStreamId()));
      Stream.concat(baseStreams, topic.getChangedStreamsList().stream())
          .filter(stream -> stream.getArchiveId() != 0)
          .map(stream -> new ArchiveRef(stream.getStreamId(), stream.getArchiveId()))
          .filter(filter)
          .forEach(archives::add);
    }
    return archives;
  }
}
