package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveLedger;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.metadata.proto.BackupTime;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.ProducerSnapshot;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.broker.proto.RestorePointOrBuilder;
import io.rangelog.broker.proto.SeriesHeader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a restore point of one shard every few seconds, for one term of its leadership. */
public final class BackupDriver {
  private static final Logger LOG = LoggerFactory.getLogger(BackupDriver.class);

  /** With the coordinator's interval of a second, a round starts every 3 s. */
  private static final long MIN_ROUND_INTERVAL_NANOS = 2_500_000_000L;

  private static final String ROLLBACK_ERROR =
      "the archive has later restore points of these brokers, so they run on snapshots of their machines; run 'rangelog cluster restore'";

  private record ResumedTails(long series, TailIndex tails) {}

  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final Backups backups;
  private final BackupAge age;
  private final PointConfirmation confirmation;
  private final Runnable onStoreReplaced;
  private final BooleanSupplier mayLackStreams;
  private final ArchiveLedger ledger;
  private final Map<Topic, SnapshotIndex> snapshotsByTopic = new LinkedHashMap<>();
  private final ExtentAudit audit = new ExtentAudit();
  private TailIndex tails = new TailIndex();
  private PointBase base;
  private JobTracker jobs;
  private RestorePoint lastPoint = RestorePoint.getDefaultInstance();
  private String lastPointKey = "";
  private SeriesHeader header = SeriesHeader.getDefaultInstance();
  private long series;
  private long branch;
  private long publishedSeries;
  private int pointNumber;
  private boolean running;
  private boolean hasStartedSeries;

  /** Whether the latest audit was that of the point at {@link #lastPointKey}. */
  private boolean hasAuditedLastPoint;

  private OptionalLong rolledBackBranch = OptionalLong.empty();

  // Elapsed times.
  private final long termStartNanos;
  private long nextRoundNanos;
  private long lastWriteNanos;
  private long nextIncompleteWriteNanos;

  /**
   * No point is written while {@code mayLackStreams}, which {@code onStoreReplaced} makes true
   * until the store has its streams again. A later coordinator thus also finds no published series.
   */
  public BackupDriver(
      CoordinatorContext services,
      ShardContext<?> context,
      Backups backups,
      BackupAge age,
      Runnable onStoreReplaced,
      BooleanSupplier mayLackStreams) {
    this.onStoreReplaced = onStoreReplaced;
    this.mayLackStreams = mayLackStreams;
    this.services = services;
    this.context = context;
    this.backups = backups;
    this.age = age;
    confirmation = new PointConfirmation(services, backups, age);
    ledger = services.metadata().getArchiveLedger();
    termStartNanos = services.getElapsedNanos();
    base = new PointBase(services.metadata());
    jobs = new JobTracker(services);
  }

  /** Returns the elapsed time before which an object must have expired to be in no pinned point. */
  public long getUnpinnedNanos() {
    return lastWriteNanos - backups.getPinNanos();
  }

  /** Returns why the shard writes no point although its store works. */
  public Optional<String> findError() {
    return Optional.of(ROLLBACK_ERROR)
        .filter(_ -> rolledBackBranch.equals(OptionalLong.of(context.getRestoreId())));
  }

  public void onInterval(boolean isStoreWorking) {
    jobs.onInterval();
    confirmation.onInterval();
    if (running
        || !isStoreWorking
        || findError().isPresent()
        || services.getElapsedNanos() < nextRoundNanos) {
      return;
    }
    running = true;
    if (series == 0) {
      resumeTails();
    } else if (branch != context.getRestoreId()
        || (getSeriesAgeNanos() >= backups.getSeriesNanos() && publishedSeries == series)) {
      startSeries();
    } else {
      startRound(/* mayRepeat= */ true);
    }
  }

  public void onStatus(int brokerId, ArchiveStatus status) {
    jobs.onStatus(brokerId, status);
    confirmation.onStatus(brokerId, status);
  }

  public void stop() {
    base.stopTracking();
  }

  /** Spares the brokers a second upload of their open streams. */
  private void resumeTails() {
    List<Long> liveSeries = List.copyOf(ledger.getLiveSeries().descendingKeySet());
    awaitResult(
        backups.runTask(
            services.metadata().getShard(),
            store ->
                store
                    .listSeries()
                    .thenCompose(published -> loadTails(store, liveSeries, published))),
        loaded -> {
          publishedSeries = loaded.series();
          tails = loaded.tails();
          tails.removeTails(
              tail ->
                  tail.getPartsList().stream()
                      .anyMatch(part -> !liveSeries.contains(part.getExtent().getSeries())));
          if (publishedSeries == 0 && !liveSeries.isEmpty()) {
            startSeriesInReplacedStore();
          } else {
            startSeries();
          }
        });
  }

  private static CompletableFuture<ResumedTails> loadTails(
      BackupStore store, List<Long> liveSeries, List<BackupStore.Series> published) {
    List<Long> numbers =
        liveSeries.stream().filter(number -> containsSeries(published, number)).toList();
    return new PointLoader(store)
        .loadLatestTails(numbers)
        .thenApply(tails -> new ResumedTails(numbers.isEmpty() ? 0 : numbers.getFirst(), tails));
  }

  private static boolean containsSeries(List<BackupStore.Series> published, long number) {
    return published.stream().anyMatch(each -> each.number() == number);
  }

  /** A store that lacks the index of the series has been replaced, and lacks its extents too. */
  private void runUnlessStoreReplaced(Runnable action) {
    awaitResult(
        backups.runTask(services.metadata().getShard(), BackupStore::listSeries),
        published -> {
          if (publishedSeries == 0 || containsSeries(published, publishedSeries)) {
            action.run();
            return;
          }
          LOG.warn(
              "The archive has lost the backup of shard {}, which starts again",
              services.metadata().getShard());
          series = 0;
          publishedSeries = 0;
          lastPoint = RestorePoint.getDefaultInstance();
          tails = new TailIndex();
          snapshotsByTopic.clear();
          startSeriesInReplacedStore();
        });
  }

  private void startSeriesInReplacedStore() {
    age.onPointsLost();
    onStoreReplaced.run();
    startSeries();
  }

  /** Nothing may keep an old series from its retirement, so all that lasts is written again. */
  private void startSeries() {
    BackupStore.Series history =
        new BackupStore.Series(
            /* number= */ 0,
            context.getRestoreId(),
            ledger.getGenerations().getDirectoryRestoreId());
    NavigableSet<Long> liveNumbers = new TreeSet<>(ledger.getLiveSeries().keySet());
    RollbackDetector detector =
        new RollbackDetector(
            liveNumbers,
            hasStartedSeries ? Long.MAX_VALUE : termStartNanos,
            SeriesHeaders.listIncarnations(context.getBrokers()));
    awaitResult(
        backups.runTask(
            services.metadata().getShard(),
            store -> SeriesHeaders.loadHeaders(store, history, liveNumbers)),
        published ->
            runUnlessRolledBack(
                store ->
                    detector.isRolledBack(
                        store, SeriesHeaders.selectSameHistory(published.published(), history)),
                () ->
                    proposeChange(
                        BackupChange.newBuilder()
                            .setStartSeries(BackupChange.StartSeries.getDefaultInstance()),
                        () -> onSeriesStarted(published))));
  }

  /** A shard that {@code check} finds rolled back writes no point until {@code cluster restore}. */
  private void runUnlessRolledBack(
      Function<BackupStore, CompletableFuture<Boolean>> check, Runnable action) {
    long restoreId = context.getRestoreId();
    awaitResult(
        backups.runTask(services.metadata().getShard(), check),
        isRolledBack -> {
          if (!isRolledBack) {
            action.run();
            return;
          }
          LOG.warn("Shard {} stops its backup: {}", services.metadata().getShard(), ROLLBACK_ERROR);
          rolledBackBranch = OptionalLong.of(restoreId);
          running = false;
        });
  }

  private void onSeriesStarted(SeriesHeaders published) {
    NavigableMap<Long, Long> startNanosBySeries = new TreeMap<>(ledger.getLiveSeries());
    series = startNanosBySeries.lastKey();
    if (!hasStartedSeries) {
      // Earlier series ended before this term, however long this coordinator has waited for the
      // store.
      startNanosBySeries.put(series, termStartNanos);
      hasStartedSeries = true;
    }
    branch = context.getRestoreId();
    header = published.createHeader(describeSeries(), startNanosBySeries, context.getBrokers());
    // Only a stream without records stays open for good.
    tails.removeTails(tail -> tail.getLastRecordPosition() == 0);
    snapshotsByTopic.values().forEach(SnapshotIndex::markOutdated);
    base = new PointBase(services.metadata());
    startRound(/* mayRepeat= */ true);
  }

  private BackupStore.Series describeSeries() {
    return new BackupStore.Series(series, branch, ledger.getGenerations().getDirectoryRestoreId());
  }

  private long getSeriesAgeNanos() {
    return services.getElapsedNanos() - ledger.getLiveSeries().lastEntry().getValue();
  }

  /**
   * With {@code mayRepeat}, a round that gives an incomplete point is followed by another at once.
   */
  private void startRound(boolean mayRepeat) {
    if (mayLackStreams.getAsBoolean()) {
      running = false;
      return;
    }
    BackupTime startTime =
        BackupTime.newBuilder()
            .setElapsedNanos(services.getElapsedNanos())
            .setWallClockNanos(services.loop().getWallClockNanos())
            .build();
    services
        .proposer()
        .confirmLeadership(
            () ->
                runRound(
                    // A merge reads older blocks, whose damage must not stop the backup.
                    /* mergesParts= */ mayRepeat,
                    point -> {
                      if (countIncompleteTopics(point) == 0
                          || (!mayRepeat && isIncompletePointDue(point))) {
                        base.completePoint(point, tails);
                        long pointSeries = series;
                        int number = pointNumber + 1;
                        runUnlessRolledBack(
                            store -> store.hasPoint(pointSeries, number),
                            () ->
                                runUnlessStoreReplaced(
                                    () -> writePointIfIntact(point.build(), startTime)));
                      } else if (mayRepeat) {
                        startRound(/* mayRepeat= */ false);
                      } else {
                        running = false;
                      }
                    }));
  }

  private static long countIncompleteTopics(RestorePointOrBuilder point) {
    return point.getTopicsList().stream().filter(RestorePoint.Topic::getIsIncomplete).count();
  }

  private boolean isIncompletePointDue(RestorePointOrBuilder point) {
    return point.getFormatVersion() == BackupStore.FORMAT_VERSION_0_4
        && countIncompleteTopics(point) < point.getTopicsCount()
        && services.getElapsedNanos() >= nextIncompleteWriteNanos;
  }

  private void runRound(boolean mergesParts, Consumer<RestorePoint.Builder> onFinished) {
    CompletableFuture<?> baseWrite = completedFuture(true);
    if (base.isOutgrown()) {
      base = new PointBase(services.metadata());
      baseWrite = base.writeBase(backups, series, tails);
    }
    snapshotsByTopic
        .keySet()
        .removeIf(topic -> services.metadata().findTopic(topic.getTopicId()) == null);
    BackupRound round =
        new BackupRound(
            services,
            describeCluster(),
            base,
            tails,
            topic -> snapshotsByTopic.computeIfAbsent(topic, SnapshotIndex::new),
            mergesParts ? tails.computeSmallPartBytes(backups.getExtentBytes()) : 0);
    jobs = new JobTracker(services);
    awaitResult(
        jobs.startJobs(series, round.getJobsByBrokerId())
            .thenCombine(baseWrite, (results, _) -> results),
        results -> {
          results.forEach(round::addResult);
          results.forEach(this::updateSnapshots);
          onFinished.accept(round.finishPoint());
        });
  }

  private RestorePoint.Builder describeCluster() {
    return RestorePoint.newBuilder()
        .setFormatVersion(BackupStore.FORMAT_VERSION_0_4)
        .setShardCount(context.getShardCount())
        .setPinNanos(backups.getPinNanos())
        .setGroups(context.exportGroups())
        .setHadAnonymousProducers(backups.hadAnonymousProducers())
        .addAllNamespaces(backups.listNamespaces());
  }

  private void updateSnapshots(BackupJob result) {
    for (ProducerSnapshot snapshot : result.getProducerSnapshotsList()) {
      Optional.ofNullable(services.metadata().findTopic(snapshot.getTopicId()))
          .map(snapshotsByTopic::get)
          .ifPresent(index -> index.addSnapshot(snapshot));
    }
    for (BackupJob.Stream stream : result.getStreamsList()) {
      Optional.ofNullable(services.metadata().findOpenStream(stream.getTail().getStreamId()))
          .filter(
              _ -> stream.getTail().getLastRecordPosition() > stream.getTail().getAfterPosition())
          .map(open -> snapshotsByTopic.get(open.getTopic()))
          .ifPresent(SnapshotIndex::markOutdated);
    }
  }

  /** The next round uploads the contents of lost objects again. */
  private void writePointIfIntact(RestorePoint point, BackupTime startTime) {
    List<BackupTail> pointTails = tails.listTails();
    boolean wasInSharedStore = hasAuditedLastPoint && confirmation.isConfirmed(lastPointKey);
    hasAuditedLastPoint = false;
    awaitResult(
        backups.runTask(
            services.metadata().getShard(),
            store -> {
              if (!wasInSharedStore) {
                audit.forgetRecentObjects();
              }
              return audit.findLostObjects(store, point, pointTails);
            }),
        lostIds -> {
          if (lostIds.isEmpty()) {
            writePoint(point, startTime);
            return;
          }
          LOG.warn(
              "The backup of shard {} has {} missing, damaged or unreadable objects",
              services.metadata().getShard(),
              lostIds.size());
          age.onPointsLost();
          tails.removeTails(
              tail ->
                  tail.getPartsList().stream()
                      .map(part -> ExtentAudit.ObjectId.fromExtent(part.getExtent()))
                      .anyMatch(lostIds::contains));
          snapshotsByTopic.clear();
          base = new PointBase(services.metadata());
          running = false;
        });
  }

  /** An idle shard skips every second point. {@code point} has no times yet, so it is unchanged. */
  private void writePoint(RestorePoint point, BackupTime startTime) {
    long startNanos = startTime.getElapsedNanos();
    boolean isComplete = countIncompleteTopics(point) == 0;
    if (isComplete
        && point.equals(lastPoint)
        && startNanos - lastWriteNanos < 2 * MIN_ROUND_INTERVAL_NANOS) {
      finishRound(startTime);
      return;
    }
    boolean needsIndexes =
        publishedSeries != series
            || (lastPoint.getTopicsCount() == 0 && point.getTopicsCount() > 0);
    BackupStore.Series target = describeSeries();
    SeriesHeader targetHeader = header;
    int number = ++pointNumber;
    RestorePoint.Builder timed = point.toBuilder().setTimeNanos(startTime.getWallClockNanos());
    timed.setCommittedElapsedNanos(services.metadata().getElapsedNanos());
    timed.getShardBuilder().setElapsedNanos(services.getElapsedNanos());
    awaitResult(
        backups.runTask(
            services.metadata().getShard(),
            store ->
                store
                    .writePoint(target.number(), number, timed.build())
                    .thenCombine(
                        CompletableFuture.allOf(
                            needsIndexes
                                ? store.publishSeries(target, targetHeader)
                                : completedFuture(true),
                            needsIndexes && point.getTopicsCount() > 0
                                ? store.publishCluster()
                                : completedFuture(true)),
                        (key, _) -> key)),
        key -> {
          lastPointKey = key;
          publishedSeries = series;
          lastPoint = point;
          base.onPointWritten(point);
          if (isComplete) {
            lastWriteNanos = startNanos;
            retireUnusedSeries(point);
            finishRound(startTime);
          } else {
            // A restore needs earlier points too, so they stay pinned, and the age is theirs.
            nextIncompleteWriteNanos = startNanos + MIN_ROUND_INTERVAL_NANOS;
            confirmLastPoint(Optional.empty());
            running = false;
          }
        });
  }

  private void confirmLastPoint(Optional<BackupTime> time) {
    hasAuditedLastPoint = true;
    confirmation.confirmPoint(lastPointKey, time);
  }

  private void finishRound(BackupTime startTime) {
    confirmLastPoint(Optional.of(startTime));
    nextRoundNanos = startTime.getElapsedNanos() + MIN_ROUND_INTERVAL_NANOS;
    running = false;
  }

  private void retireUnusedSeries(RestorePoint point) {
    long oldestSeries =
        Stream.concat(
                ExtentAudit.listMetadataExtents(point),
                tails.listTails().stream()
                    .flatMap(tail -> tail.getPartsList().stream().limit(1))
                    .map(BackupTail.Part::getExtent))
            .mapToLong(BackupExtent::getSeries)
            .reduce(series, Math::min);
    for (long number : ledger.getLiveSeries().headMap(oldestSeries).keySet()) {
      proposeChange(BackupChange.newBuilder().setRetireSeries(number), () -> {});
    }
  }

  private void proposeChange(BackupChange.Builder change, Runnable onApplied) {
    services
        .proposer()
        .propose(Change.newBuilder().setBackup(change), () -> services.loop().execute(onApplied));
  }

  /** A failure ends the round. It may have been that of the base, which is therefore dropped. */
  private <T> void awaitResult(CompletableFuture<T> future, Consumer<T> onResult) {
    ArchiveStore.deliverOutcome(
        future,
        services.loop(),
        onResult,
        failure -> {
          LOG.warn(
              "Shard {} has written no restore point: {}",
              services.metadata().getShard(),
              ArchiveStore.describeFailure(failure));
          base = new PointBase(services.metadata());
          running = false;
        });
  }
}
