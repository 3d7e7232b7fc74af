package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks that the archive from which a shard was restored is readable and has its manifests while
 * the topics need it, and renews an owner's claim there.
 */
final class SourceProbe {
  private static final long INTERVAL_NANOS = 10_000_000_000L;

  private static final int CLAIMS_PER_SERIES = 4;

  private final CoordinatorContext services;

  private final Backups backups;
  private final Consumer<ClosedStream> onManifestMissing;
  private Optional<String> error = Optional.empty();
  private long nextProbeNanos;
  private long nextClaimNanos;
  private long nextAuditNanos;

  SourceProbe(
      CoordinatorContext services, Backups backups, Consumer<ClosedStream> onManifestMissing) {
    this.onManifestMissing = onManifestMissing;
    this.services = services;
    this.backups = backups;
  }

  Optional<String> findError() {
    return error;
  }

  void onInterval() {
    ArchiveGenerations generations = services.metadata().getArchiveLedger().getGenerations();
    if (generations.findSource(generations.getPresentId()).isEmpty()) {
      return;
    }

    if (services.getElapsedNanos() >= nextClaimNanos) {
      renewClaims(generations);
    }
    if (services.getElapsedNanos() >= nextProbeNanos) {
      probeSources(generations);
    }
  }

  /** The claims keep a second owner from deleting what this shard needs, and end with that need. */
  private void renewClaims(ArchiveGenerations generations) {
    boolean hasSourceObjects =
        !listNeededSources(generations).isEmpty()
            || services.metadata().getArchiveLedger().getDeletions().stream()
                .map(deletion -> new ArchiveRef(deletion.getStreamId(), deletion.getArchiveId()))
                .anyMatch(archive -> archive.getGeneration() != generations.getPresentId());
    nextClaimNanos =
        hasSourceObjects
            ? services.getElapsedNanos() + backups.getSeriesNanos() / CLAIMS_PER_SERIES
            : Long.MAX_VALUE;
    generations.laterGenerations().reversed().stream()
        .map(generation -> generation.getSource().getRequest())
        .takeWhile(RestoreFromArchive::getTakeOwnership)
        .forEach(request -> updateClaim(request, hasSourceObjects));
  }

  /** The probe or a deletion reports a failing store. */
  private void updateClaim(RestoreFromArchive request, boolean isClaimed) {
    long ownId = backups.getArchive().getClusterId();
    ArchiveStore.deliverOutcome(
        backups.runTask(
            services.metadata().getShard(),
            store ->
                (isClaimed
                        ? store.selectSource(request).writeOwnerClaim(ownId)
                        : store.selectSource(request).deleteOwnerClaims(ownId))
                    .thenApply(_ -> true)),
        services.loop(),
        _ -> {},
        _ -> {
          if (isClaimed) {
            nextClaimNanos = Math.min(nextClaimNanos, services.getElapsedNanos() + INTERVAL_NANOS);
          }
        });
  }

  private void probeSources(ArchiveGenerations generations) {
    nextProbeNanos = Long.MAX_VALUE;
    Set<RestoreSource> sources = listNeededSources(generations);
    ArchiveStore.deliverOutcome(
        backups.runTask(
            services.metadata().getShard(),
            store ->
                AsyncSteps.runForEach(
                    sources,
                    1,
                    source -> store.selectSource(source.getRequest()).requireAnyMarker())),
        services.loop(),
        _ -> auditManifestsIfDue(generations),
        this::failProbe);
  }

  /** A store that works again after a failure may have lost its objects. */
  private void auditManifestsIfDue(ArchiveGenerations generations) {
    if (error.isEmpty() && services.getElapsedNanos() < nextAuditNanos) {
      finishProbe(Optional.empty());
      return;
    }
    Map<Integer, List<ClosedStream>> streamsByGeneration =
        services.metadata().getTopics().stream()
            .flatMap(topic -> topic.getClosedStreams().stream())
            .filter(ClosedStream::isArchived)
            .collect(
                Collectors.groupingBy(
                    stream -> stream.getArchive().getGeneration(),
                    TreeMap::new,
                    Collectors.toList()));
    streamsByGeneration.keySet().removeIf(each -> generations.findWriter(each).isEmpty());
    ArchiveStore.deliverOutcome(
        backups.runTask(
            services.metadata().getShard(),
            store ->
                AsyncSteps.mapEach(
                    List.copyOf(streamsByGeneration.keySet()),
                    1,
                    generation ->
                        store
                            .archive()
                            .selectWriter(generations, generation)
                            .listArchives(store.loop(), store.shard(), generation))),
        services.loop(),
        listings -> {
          Set<ArchiveRef> listedArchives =
              listings.stream().flatMap(List::stream).collect(Collectors.toSet());
          streamsByGeneration.values().stream()
              .flatMap(List::stream)
              .filter(stream -> !listedArchives.contains(stream.getArchive()))
              .forEach(onManifestMissing);
          nextAuditNanos = services.getElapsedNanos() + backups.getSeriesNanos();
          finishProbe(Optional.empty());
        },
        this::failProbe);
  }

  private void failProbe(Throwable failure) {
    finishProbe(
        Optional.of(
            "consumers of restored records wait for the archive of 'cluster restore --from': "
                + ArchiveStore.describeFailure(failure)));
  }

  /** Returns the sources of the restored tails, and of all archived streams. */
  private Set<RestoreSource> listNeededSources(ArchiveGenerations generations) {
    Set<RestoreSource> sources = new LinkedHashSet<>();
    for (Topic topic : services.metadata().getTopics()) {
      topic.getClosedStreams().stream()
          .filter(ClosedStream::isArchived)
          .map(stream -> stream.getArchive().getGeneration())
          .distinct()
          .forEach(generation -> generations.findWriter(generation).ifPresent(sources::add));
      for (ClosedStream tail : topic.listRestoredTails()) {
        generations.findSource(tail.getArchive().getGeneration()).ifPresent(sources::add);
      }
    }
    return sources;
  }

  private void finishProbe(Optional<String> probeError) {
    error = probeError;
    nextProbeNanos = services.getElapsedNanos() + INTERVAL_NANOS;
  }
}
