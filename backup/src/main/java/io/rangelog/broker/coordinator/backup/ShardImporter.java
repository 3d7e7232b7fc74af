package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.placement.InitialPlacement;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.proto.IntervalPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Proposes the topics of one restore point. It copies no record. */
final class ShardImporter {
  private static final int MAX_CONCURRENT_WRITE_COUNT = 16;

  /** Far below the limit of a Raft command. */
  private static final int MAX_PART_BYTES = 1 << 20;

  /** Exceeds the stream IDs that the source can have used after its restore point. */
  private static final long SKIPPED_STREAM_COUNT = 1L << 40;

  /**
   * A stream that has ended this long before the point is within its cut, despite the clocks' skew.
   * Only a rebuild by release 0.3.0 relies on that.
   */
  static final long CLOCK_MARGIN_NANOS = 10_000_000_000L;

  /** A lost run must be longer than the second before its end to which later cursors fall. */
  private static final long MIN_LOSS_NANOS = 1_000_000_001;

  private final CoordinatorContext services;
  private final Backups backups;
  private final RestorePlan plan;
  private final RestoreSource source;
  private final LoadedPoint loaded;
  private final RestorePoint point;
  private final int generation;
  private final List<Change.CreateTopic> placements = new ArrayList<>();

  /** Each stream keeps its age, although this shard may have run for longer than its source. */
  private final long leadNanos;

  ShardImporter(CoordinatorContext services, Backups backups, RestorePlan plan) {
    this.services = services;
    this.backups = backups;
    this.plan = plan;
    this.source = plan.source();
    this.loaded = plan.loaded();
    this.point = loaded.point();
    this.generation = services.loop().getRandom().nextInt() | 1;
    this.leadNanos = Math.max(0, services.getElapsedNanos() - point.getShard().getElapsedNanos());
  }

  /** Discards what an earlier attempt has imported. */
  CompletableFuture<?> importTopics() {
    CompletableFuture<Void> preparation = new CompletableFuture<>();
    ArchiveStore.deliverOutcome(
        writeTailManifests(),
        services.loop(),
        preparation::complete,
        preparation::completeExceptionally);
    return preparation
        .thenCompose(_ -> proposeChange(BackupChange.newBuilder().setImportShard(describeShard())))
        .thenCompose(
            _ ->
                AsyncSteps.runForEach(
                    listDeletions(),
                    PointBase.STREAMS_PER_EXTENT,
                    deletion ->
                        proposeChange(BackupChange.newBuilder().setImportDeletion(deletion))))
        .thenCompose(
            _ ->
                AsyncSteps.runForEach(
                    point.getTopicsList(), MAX_CONCURRENT_WRITE_COUNT, this::importTopic))
        .thenCompose(
            _ ->
                AsyncSteps.runForEach(
                    plan.errorsByStreamId().entrySet(),
                    PointBase.STREAMS_PER_EXTENT,
                    entry -> recordDamage(entry.getKey(), entry.getValue())))
        .thenCompose(
            _ ->
                proposeChange(
                    BackupChange.newBuilder()
                        .setFinishRestore(BackupChange.FinishRestore.getDefaultInstance())));
  }

  private CompletableFuture<Void> writeTailManifests() {
    return backups.runTask(
        services.metadata().getShard(),
        store ->
            AsyncSteps.runForEach(
                loaded.tails().listTails(),
                MAX_CONCURRENT_WRITE_COUNT,
                tail ->
                    store.writeTailManifest(
                        ArchiveRef.createRestoredTail(tail.getStreamId(), generation),
                        store.selectSource(source.getRequest()),
                        tail)));
  }

  /** The health then names the stream as soon as the restore has ended. */
  private CompletableFuture<?> recordDamage(long streamId, String error) {
    ClosedStream stream = services.metadata().findClosedStream(streamId);
    if (stream == null) {
      return completedFuture(false);
    }
    ArchiveChange.Builder change =
        ArchiveChange.newBuilder().setStreamId(streamId).setArchiveId(stream.archiveId());
    change.getSetDamageBuilder().setError(error);
    return proposeChange(Change.newBuilder().setArchive(change));
  }

  private Snapshot describeShard() {
    Snapshot.Builder shard = point.getShard().toBuilder();
    shard
        .getArchiveBuilder()
        .clearLaterGenerations()
        .addAllLaterGenerations(plan.generations().laterGenerations())
        .addLaterGenerationsBuilder()
        .setId(generation)
        .setRestorePosition(RestorePlan.getOldestTimeNanos(source) - CLOCK_MARGIN_NANOS)
        .setSource(
            source.toBuilder()
                .setLastStreamId(
                    ShardIds.createId(
                        services.metadata().getShard(), shard.getLastStreamNumber())));
    return shard.setLastStreamNumber(shard.getLastStreamNumber() + SKIPPED_STREAM_COUNT).build();
  }

  /** An owner deletes the source's backup, and what the source had yet to delete. */
  private List<ArchiveDeletion> listDeletions() {
    if (!source.getRequest().getTakeOwnership()) {
      return List.of();
    }
    int sourceGeneration = plan.generations().getPresentId();
    ArchiveRef backup =
        ArchiveRef.fromParts(
            ShardIds.createId(services.metadata().getShard(), 0), sourceGeneration, 1);
    return Stream.concat(
            loaded.deletions().stream()
                .filter(
                    deletion ->
                        isOwned(new ArchiveRef(deletion.getStreamId(), deletion.getArchiveId()))),
            Stream.of(
                ArchiveDeletion.newBuilder()
                    .setStreamId(backup.streamId())
                    .setArchiveId(backup.archiveId())
                    .build()))
        .toList();
  }

  private boolean isOwned(ArchiveRef archive) {
    return plan.generations().listSuccessors(archive.getGeneration()).stream()
        .allMatch(each -> each.getSource().getRequest().getTakeOwnership());
  }

  private CompletableFuture<?> importTopic(RestorePoint.Topic topic) {
    Map<Long, Snapshot.ClosedStream> changesById = new LinkedHashMap<>();
    topic.getChangedStreamsList().forEach(stream -> changesById.put(stream.getStreamId(), stream));
    Set<Long> deletedIds = new HashSet<>(topic.getDeletedStreamIdsList());
    Function<BackupExtent, List<Snapshot.ClosedStream>> applyChanges =
        extent ->
            Messages.parse(
                    Snapshot.Topic.parser(), requireNonNull(loaded.streamsByExtent().get(extent)))
                .getClosedStreamsList()
                .stream()
                .filter(stream -> !deletedIds.contains(stream.getStreamId()))
                .map(
                    stream ->
                        Objects.requireNonNullElse(
                            changesById.remove(stream.getStreamId()), stream))
                .toList();
    return proposeChange(
            BackupChange.newBuilder().setImportTopic(topic.getHeader().toBuilder().clearRanges()))
        .thenCompose(
            _ ->
                importParts(
                    topic, topic.getHeader().getRangesList(), Snapshot.Topic.Builder::addAllRanges))
        .thenCompose(
            _ ->
                AsyncSteps.runForEach(
                    topic.getBaseStreamsList(),
                    1,
                    extent -> importStreams(topic, applyChanges.apply(extent))))
        .thenCompose(
            _ ->
                AsyncSteps.runForEach(
                    PointBase.divideList(
                        List.copyOf(changesById.values()), PointBase.STREAMS_PER_EXTENT),
                    1,
                    streams -> importStreams(topic, streams)))
        .thenCompose(_ -> openTopic(topic));
  }

  private CompletableFuture<?> importStreams(
      RestorePoint.Topic topic, List<Snapshot.ClosedStream> streams) {
    IntervalMap<Long> cut = PositionMaps.decodePositions(topic.getCutList());
    return importParts(
        topic,
        streams.stream()
            .map(stream -> convertStream(point, stream, cut, generation))
            .map(this::shiftElapsedTimes)
            .toList(),
        Snapshot.Topic.Builder::addAllClosedStreams);
  }

  /** A size limit compares the times of different streams. An opening time of 0 is unknown. */
  private Snapshot.ClosedStream shiftElapsedTimes(Snapshot.ClosedStream stream) {
    long openNanos = stream.getOpenElapsedNanos();
    return stream.toBuilder()
        .setOpenElapsedNanos(openNanos == 0 ? 0 : openNanos + leadNanos)
        .setCloseElapsedNanos(stream.getCloseElapsedNanos() + leadNanos)
        .build();
  }

  /** Adds {@code items} to the topic, in as many changes as their size needs. */
  private <T extends MessageLite> CompletableFuture<?> importParts(
      RestorePoint.Topic topic,
      List<T> items,
      BiFunction<Snapshot.Topic.Builder, List<T>, Snapshot.Topic.Builder> addItems) {
    return AsyncSteps.runForEach(
        divideBySize(items),
        1,
        part ->
            proposeChange(
                BackupChange.newBuilder()
                    .setImportTopic(
                        addItems.apply(
                            Snapshot.Topic.newBuilder().setTopicId(topic.getHeader().getTopicId()),
                            part))));
  }

  private static <T extends MessageLite> List<List<T>> divideBySize(List<T> items) {
    List<List<T>> parts = new ArrayList<>();
    long partBytes = 0;
    for (T item : items) {
      if (parts.isEmpty() || partBytes + item.getSerializedSize() > MAX_PART_BYTES) {
        parts.add(new ArrayList<>());
        partBytes = 0;
      }
      parts.getLast().add(item);
      partBytes += item.getSerializedSize();
    }
    return parts;
  }

  /** Returns a stream of {@code point} as the restore that starts {@code generation} imports it. */
  static Snapshot.ClosedStream convertStream(
      RestorePoint point, Snapshot.ClosedStream stream, IntervalMap<Long> cut, int generation) {
    Snapshot.ClosedStream.Builder released =
        stream.toBuilder().clearMembers().clearCompleteBrokerIds().clearRuns();
    stream.getRunsList().forEach(run -> released.addAllRuns(cutRun(run, cut)));
    if (stream.getArchiveId() == 0) {
      released.setArchiveId(
          ArchiveRef.createRestoredTail(stream.getStreamId(), generation).archiveId());
    }
    if (stream.getCloseWallClockNanos() == 0) {
      released
          .setCloseElapsedNanos(point.getShard().getElapsedNanos())
          .setCloseWallClockNanos(Math.max(point.getTimeNanos(), stream.getEndPosition()));
    }
    return released.build();
  }

  /** Returns the parts of {@code run} that are at or below {@code cut}. */
  private static List<Snapshot.Run> cutRun(Snapshot.Run run, IntervalMap<Long> cut) {
    List<IntervalMap.Entry<Long>> parts = cut.getEntries(HashInterval.fromProto(run.getInterval()));
    if (parts.stream().allMatch(part -> part.value() >= run.getEndPosition())) {
      return List.of(run);
    }
    return parts.stream()
        .filter(part -> part.value() > run.getStartPosition())
        .map(
            part ->
                run.toBuilder()
                    .setInterval(part.interval().toProto())
                    .setEndPosition(Math.min(run.getEndPosition(), part.value()))
                    .build())
        .toList();
  }

  private CompletableFuture<?> openTopic(RestorePoint.Topic topic) {
    long topicId = topic.getHeader().getTopicId();
    List<NewStream> streams =
        new InitialPlacement(services)
            .planStreams(topicId, topic.getHeader().getRangesCount(), placements);
    if (streams.isEmpty()) {
      return failedFuture(new IOException("too few brokers are running"));
    }
    Change.CreateTopic placement = Change.CreateTopic.newBuilder().addAllStreams(streams).build();
    placements.add(placement);
    // The random part gives each restore of one point its own history ID.
    long startPosition =
        topic.getCutList().stream()
                .mapToLong(IntervalPosition::getPosition)
                .reduce(services.loop().getWallClockNanos(), Math::max)
            + MIN_LOSS_NANOS
            + services.loop().getRandom().nextInt(1 << 24);
    return proposeChange(
            BackupChange.newBuilder()
                .setOpenTopic(
                    BackupChange.OpenTopic.newBuilder()
                        .setTopicId(topicId)
                        .addAllCut(topic.getCutList())
                        .setStartPosition(startPosition)
                        .addAllStreams(streams)
                        .addAllProducerSnapshots(topic.getProducerSnapshotsList())))
        .thenRun(() -> placements.remove(placement));
  }

  private CompletableFuture<Boolean> proposeChange(BackupChange.Builder change) {
    return proposeChange(Change.newBuilder().setBackup(change));
  }

  private CompletableFuture<Boolean> proposeChange(Change.Builder change) {
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    services
        .proposer()
        .propose(change, () -> services.loop().execute(() -> applied.complete(true)));
    return applied;
  }
}
