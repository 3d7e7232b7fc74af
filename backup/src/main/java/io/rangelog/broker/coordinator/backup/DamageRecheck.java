package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Tells a repeated {@code cluster restore --from} what has become of the damage that it found. */
record DamageRecheck(ShardMetadata metadata, Backups backups) {
  /** Returns whether the health names an imported stream as damaged. */
  boolean hasRecordedDamage() {
    ArchiveGenerations generations = getGenerations();
    return metadata.getArchiveLedger().getDamage().keySet().stream()
        .anyMatch(archive -> generations.isInherited(archive.streamId()));
  }

  /**
   * Checks the imported streams as the restore did, and returns whether one is damaged. The ledger
   * does not suffice, because it omits the streams of an unreachable store.
   */
  CompletableFuture<Boolean> checkImportedStreams() {
    ArchiveGenerations generations = getGenerations();
    List<ArchiveRef> archives =
        metadata.getTopics().stream()
            .flatMap(topic -> topic.getClosedStreams().stream())
            .filter(stream -> stream.isArchived() && generations.isInherited(stream.streamId()))
            .map(ClosedStream::getArchive)
            .toList();
    return backups.runTask(
        metadata.getShard(),
        store ->
            new ArchiveChecks()
                .findDamage(store, generations, archives)
                .thenApply(damageByStreamId -> !damageByStreamId.isEmpty()));
  }

  /** Returns the start of the first imported run that was given up after the restore. */
  OptionalLong findFirstLossPosition() {
    return metadata.getTopics().stream().flatMapToLong(this::listLossPositions).min();
  }

  /** The first stream that is not imported has the topic's loss epoch at the restore. */
  private LongStream listLossPositions(Topic topic) {
    ArchiveGenerations generations = getGenerations();
    long creationNanos = topic.getSealLog().getStartWallClockNanos();
    long restoreEpoch =
        topic.getClosedStreams().stream()
            .filter(stream -> !generations.isInherited(stream.streamId()))
            .mapToLong(ClosedStream::lossEpoch)
            .min()
            .orElse(0);
    return topic.getClosedStreams().stream()
        .filter(
            stream ->
                stream.lossEpoch() > restoreEpoch && generations.isInherited(stream.streamId()))
        .flatMap(stream -> stream.runs().stream())
        .filter(Run::lost)
        // A topic's first runs start at position 0.
        .mapToLong(run -> Math.max(run.startPosition(), creationNanos));
  }

  private ArchiveGenerations getGenerations() {
    return metadata.getArchiveLedger().getGenerations();
  }
}
