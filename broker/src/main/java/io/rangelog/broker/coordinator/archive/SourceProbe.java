package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.RestoreSource;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** Checks that the archive from which a shard was restored is readable while its topics need it. */
final class SourceProbe {
  private static final long INTERVAL_NANOS = 10_000_000_000L;

  private final CoordinatorContext services;
  private final Backups backups;
  private Optional<String> error = Optional.empty();
  private long nextProbeNanos;

  SourceProbe(CoordinatorContext services, Backups backups) {
    this.services = services;
    this.backups = backups;
  }

  Optional<String> findError() {
    return error;
  }

  void onInterval() {
    ArchiveGenerations generations = services.metadata().getArchiveLedger().getGenerations();
    if (services.getElapsedNanos() < nextProbeNanos
        || generations.findSource(generations.getPresentId()).isEmpty()) {
      return;
    }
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
        _ -> finishProbe(Optional.empty()),
        failure ->
            finishProbe(
                Optional.of(
                    "consumers of restored records wait for the archive of 'cluster restore --from': "
                        + ArchiveStore.describeFailure(failure))));
  }

  /** Returns the sources of the restored tails, and of each topic's oldest archived stream. */
  private Set<RestoreSource> listNeededSources(ArchiveGenerations generations) {
    Set<RestoreSource> sources = new LinkedHashSet<>();
    for (Topic topic : services.metadata().getTopics()) {
      topic.getClosedStreams().stream()
          .filter(ClosedStream::isArchived)
          .findFirst()
          .flatMap(stream -> generations.findWriter(stream.getArchive().getGeneration()))
          .ifPresent(sources::add);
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
