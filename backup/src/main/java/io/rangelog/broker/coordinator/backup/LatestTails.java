package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.protocol.ShardIds;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the tails of the shard's backup, once per acceptance of a loss. A result is absent until
 * the store has answered, and has no parts if the backup has no block of the stream.
 */
public final class LatestTails {
  private static final Logger LOG = LoggerFactory.getLogger(LatestTails.class);
  private static final long RETRY_DELAY_NANOS = 2_000_000_000;

  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final @Nullable Backups backups;
  private TailSearch search = new TailSearch(Set.of());
  private @Nullable DeclaredLosses loadedLosses;
  private boolean isLoading;

  /** {@code backups} is null if the coordinator's broker has no archive. */
  public LatestTails(
      CoordinatorContext services, ShardContext<?> context, @Nullable Backups backups) {
    this.context = context;
    this.services = services;
    this.backups = backups;
  }

  public Optional<BackupTail> findTail(OpenStream stream) {
    return isSearched(stream.getStreamId())
        ? Optional.of(search.getTail(stream.getStreamId(), /* lossEpoch= */ 0))
        : Optional.empty();
  }

  public Optional<BackupTail> findTail(ClosedStream stream) {
    return isSearched(stream.streamId())
        ? Stream.of(
                search.getTail(stream.streamId(), TailIndex.getLossEpoch(stream)),
                trimToFirstFiller(search.getTail(stream.streamId(), /* lossEpoch= */ 0), stream))
            .max(Comparator.comparingLong(TailIndex::getEndPosition))
        : Optional.empty();
  }

  /** Returns the parts of {@code tail} that no accepted loss can have replaced with a filler. */
  private static BackupTail trimToFirstFiller(BackupTail tail, ClosedStream stream) {
    long fillerPosition =
        stream.runs().stream()
            .filter(run -> run.lost() && run.startPosition() < stream.endPosition())
            .mapToLong(Run::startPosition)
            .min()
            .orElse(Long.MAX_VALUE);
    List<BackupTail.Part> parts =
        tail.getPartsList().stream()
            .takeWhile(part -> part.getLastPosition() <= fillerPosition)
            .toList();
    BackupTail trimmed = tail.toBuilder().clearParts().addAllParts(parts).build();
    return trimmed.toBuilder()
        .setLastRecordPosition(
            Math.min(tail.getLastRecordPosition(), TailIndex.getEndPosition(trimmed)))
        .build();
  }

  /** Starts or repeats the search, and returns whether its result for the stream is final. */
  private boolean isSearched(long streamId) {
    if (backups == null) {
      boolean hasBackup = mayHaveBackup();
      if (hasBackup && !isLoading) {
        delayLoad("the coordinator's broker was started without --archive");
      }
      return !hasBackup;
    }
    if (!services.brokers().getLosses().equals(loadedLosses)) {
      startLoad(backups);
      return false;
    }
    Optional<String> error = search.findError(streamId);
    if (error.isPresent()) {
      startLoad(backups);
    }
    return error.isEmpty();
  }

  private boolean mayHaveBackup() {
    PlacementView cluster = services.brokers().getView();
    return !services.metadata().getArchiveLedger().getLiveSeries().isEmpty()
        || cluster.getBrokerIds().stream()
            .anyMatch(id -> cluster.isAlive(id) && cluster.getLoad(id).checks().hasArchive());
  }

  private void startLoad(Backups present) {
    if (isLoading) {
      return;
    }
    isLoading = true;
    DeclaredLosses losses = services.brokers().getLosses();
    ShardMetadata metadata = services.metadata();
    Set<Long> liveNumbers = Set.copyOf(metadata.getArchiveLedger().getLiveSeries().keySet());
    // A loss of log entries retires all series, and each later one has at least this number.
    long floorNumber = ShardIds.getLocalId(metadata.getLossFloorId());
    long branch = context.getRestoreId();
    int generation = metadata.getArchiveLedger().getGenerations().getDirectoryRestoreId();
    TailSearch started = new TailSearch(collectLocalStreamIds());
    ArchiveStore.deliverOutcome(
        present.runTask(
            metadata.getShard(),
            store ->
                started.readSeries(
                    store,
                    series ->
                        liveNumbers.contains(series.number())
                            || (series.number() < floorNumber
                                && series.branch() == branch
                                && series.generation() == generation))),
        services.loop(),
        _ -> {
          search = started;
          loadedLosses = losses;
          isLoading = false;
          started.findAnyError().ifPresent(this::delayLoad);
        },
        failure -> delayLoad(ArchiveStore.describeFailure(failure)));
  }

  private void delayLoad(String error) {
    LOG.warn(
        "The accepted loss in shard {} waits for the backup, which may have lost records: {}",
        services.metadata().getShard(),
        error);
    isLoading = true;
    services.loop().schedule(RETRY_DELAY_NANOS, () -> isLoading = false);
  }

  private Set<Long> collectLocalStreamIds() {
    Set<Long> streamIds = new HashSet<>();
    for (Topic topic : services.metadata().getTopics()) {
      topic.getOpenStreams().forEach(stream -> streamIds.add(stream.getStreamId()));
      topic.listStreamsWithCopies().forEach(stream -> streamIds.add(stream.streamId()));
    }
    return streamIds;
  }
}
