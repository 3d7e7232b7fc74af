package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveLedger;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.protocol.ShardIds;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the tails of the shard's latest restore point, once per acceptance of a loss. A loss of log
 * entries retires all series, so it also reads the last point before that. A result is absent until
 * the store has answered, and has no parts if the backup has no block of the stream.
 */
public final class LatestTails {
  private static final Logger LOG = LoggerFactory.getLogger(LatestTails.class);
  private static final long RETRY_DELAY_NANOS = 1_000_000_000;

  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final @Nullable Backups backups;
  private List<TailIndex> indexes = List.of();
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
    return findTail(stream.getStreamId(), /* lossEpoch= */ 0);
  }

  public Optional<BackupTail> findTail(ClosedStream stream) {
    return findTail(stream.streamId(), TailIndex.getLossEpoch(stream));
  }

  private Optional<BackupTail> findTail(long streamId, long lossEpoch) {
    if (backups != null && !services.brokers().getLosses().equals(loadedLosses)) {
      startLoad(backups);
      return Optional.empty();
    }
    return Optional.of(
        indexes.stream()
            .map(index -> index.getTail(streamId))
            .filter(tail -> tail.getLossEpoch() == lossEpoch)
            .max(Comparator.comparingLong(TailIndex::getEndPosition))
            .orElse(BackupTail.getDefaultInstance()));
  }

  private void startLoad(Backups present) {
    if (isLoading) {
      return;
    }
    isLoading = true;
    DeclaredLosses losses = services.brokers().getLosses();
    ArchiveLedger ledger = services.metadata().getArchiveLedger();
    List<Long> liveNumbers = List.copyOf(ledger.getLiveSeries().descendingKeySet());
    // A series that starts after a loss of log entries has at least this number.
    BackupStore.Series floor =
        new BackupStore.Series(
            ShardIds.getLocalId(services.metadata().getLossFloorId()),
            context.getRestoreId(),
            ledger.getGenerations().getDirectoryRestoreId());
    ArchiveStore.deliverOutcome(
        present.runTask(
            services.metadata().getShard(),
            store ->
                new PointLoader(store)
                    .loadLatestTails(liveNumbers)
                    .thenCombine(loadTailsBefore(store, floor), List::of)),
        services.loop(),
        loaded -> {
          indexes = loaded;
          loadedLosses = losses;
          isLoading = false;
        },
        failure -> {
          LOG.warn(
              "The accepted loss in shard {} waits for the backup, which may have lost records: {}",
              services.metadata().getShard(),
              ArchiveStore.describeFailure(failure));
          services.loop().schedule(RETRY_DELAY_NANOS, () -> isLoading = false);
        });
  }

  private static CompletableFuture<TailIndex> loadTailsBefore(
      BackupStore store, BackupStore.Series floor) {
    return store
        .listSeries()
        .thenCompose(
            published ->
                new PointLoader(store)
                    .loadLatestTails(
                        published.stream()
                            .filter(series -> series.branch() == floor.branch())
                            .filter(series -> series.generation() == floor.generation())
                            .map(BackupStore.Series::number)
                            .filter(number -> number < floor.number())
                            .toList()));
  }
}
