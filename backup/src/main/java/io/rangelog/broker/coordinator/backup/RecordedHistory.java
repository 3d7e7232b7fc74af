package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.coordinator.backup.SeriesGraph.Chain;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.SnapshotDecoder;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * What a restore point says about the history of a shard that has lost log entries: its
 * generations, the streams that it has inherited from earlier ones, and those that it has given up.
 */
public final class RecordedHistory {
  /** A stream of the point. One that was open has no {@code close_wall_clock_nanos}. */
  public record Entry(long topicId, TopicRecord topic, Snapshot.ClosedStream stream) {}

  private final ArchiveGenerations generations;
  private final Snapshot counters;
  private final TailIndex tails;
  private final ByteString groups;
  private final long committedElapsedNanos;
  private final Map<Long, Entry> entriesByStreamId = new LinkedHashMap<>();
  private final Map<Long, TopicRecord> topicsById = new LinkedHashMap<>();
  private final Set<Long> deletedTopicIds = new HashSet<>();
  private final Map<ArchiveRef, ArchiveDeletion> expiriesByArchive = new LinkedHashMap<>();

  private RecordedHistory(
      LoadedPoint loaded,
      ArchiveGenerations generations,
      BiFunction<Snapshot.ClosedStream, IntervalMap<Long>, Snapshot.ClosedStream> conversion) {
    this.generations = generations;
    counters = loaded.point().getShard();
    tails = loaded.tails();
    groups = loaded.point().getGroups();
    committedElapsedNanos = loaded.point().getCommittedElapsedNanos();
    loaded.deletions().stream().map(ArchiveDeletion::getTopicId).forEach(deletedTopicIds::add);
    for (RestorePoint.Topic topic : loaded.point().getTopicsList()) {
      long topicId = topic.getHeader().getTopicId();
      deletedTopicIds.remove(topicId);
      // Every feature version with an archive has the same record.
      TopicRecord record = SnapshotDecoder.createRecord(topic.getHeader(), FeatureVersion.V0_3);
      topicsById.put(topicId, record);
      IntervalMap<Long> cut = PositionMaps.decodePositions(topic.getCutList());
      Stream.concat(
              topic.getBaseStreamsList().stream()
                  .map(extent -> requireNonNull(loaded.streamsByExtent().get(extent)))
                  .map(bytes -> Messages.parse(Snapshot.Topic.parser(), bytes))
                  .flatMap(part -> part.getClosedStreamsList().stream()),
              topic.getChangedStreamsList().stream())
          .forEach(
              stream ->
                  entriesByStreamId.put(
                      stream.getStreamId(),
                      new Entry(topicId, record, conversion.apply(stream, cut))));
      topic.getDeletedStreamIdsList().forEach(entriesByStreamId::remove);
    }
    for (ArchiveDeletion deletion : loaded.deletions()) {
      ArchiveRef archive = new ArchiveRef(deletion.getStreamId(), deletion.getArchiveId());
      if (!deletion.getTopicName().isEmpty()
          && !isTopicDeleted(deletion.getTopicId())
          && !entriesByStreamId.containsKey(archive.streamId())
          && archive.getGeneration() == generations.getPresentId()) {
        expiriesByArchive.put(archive, deletion);
      }
    }
  }

  /**
   * Reads the latest point that the cluster of {@code brokers} has written since its restore {@code
   * restoreId}. The store must be known to be the cluster's.
   */
  public static CompletableFuture<Optional<RecordedHistory>> loadOwnPoint(
      BackupStore store, long restoreId, List<BrokerInfo> brokers) {
    List<Long> incarnations = SeriesHeaders.listIncarnations(brokers);
    Comparator<Chain> order =
        Comparator.<Chain, Boolean>comparing(
                chain -> chain.getEnd().sharesDiskGeneration(incarnations))
            .thenComparingLong(chain -> chain.getEnd().getLatestTimeNanos());
    return SeriesGraph.loadGraph(store)
        .thenCompose(
            graph ->
                new PointLoader(store)
                    .loadStreamList(
                        graph.listChains(/* includesSuperseded= */ false).stream()
                            .filter(chain -> chain.getBranch() == restoreId)
                            .max(order)
                            .stream()
                            .flatMap(Chain::listPoints)))
        .thenApply(
            found ->
                found.map(
                    loaded ->
                        new RecordedHistory(
                            loaded,
                            new ArchiveGenerations(
                                loaded.point().getShard().getArchive().getLaterGenerationsList()),
                            (stream, _) -> stream)));
  }

  /** Reads what the present generation has imported, if a restore from an archive started it. */
  public static CompletableFuture<Optional<RecordedHistory>> loadImportedPoint(
      BackupStore store, ArchiveGenerations generations) {
    int generation = generations.getPresentId();
    Optional<RestoreSource> source = generations.findSource(generation);
    if (source.isEmpty() || generations.getDirectoryRestoreId() != 0) {
      return completedFuture(Optional.empty());
    }
    return new PointLoader(store.selectSource(source.get().getRequest()))
        .loadSourcePoint(source.get())
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                ArchiveStore.isDamage(failure)
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure))
        .thenApply(
            found ->
                found.map(
                    loaded ->
                        new RecordedHistory(
                            loaded,
                            generations,
                            (stream, cut) ->
                                ShardImporter.convertStream(
                                    loaded.point(), stream, cut, generation))));
  }

  public ArchiveGenerations getGenerations() {
    return generations;
  }

  public long getLastStreamNumber() {
    return counters.getLastStreamNumber();
  }

  public Collection<Entry> getEntries() {
    return entriesByStreamId.values();
  }

  /** Returns a tail without parts if the point has no block of the stream. */
  public BackupTail getTail(long streamId) {
    return tails.getTail(streamId);
  }

  /**
   * Returns the point's consumer groups if it follows a command that is later than {@code
   * elapsedNanos}. A log that ends there cannot have deleted any of them.
   */
  public Optional<ByteString> findGroupsAfter(long elapsedNanos) {
    return Optional.of(groups).filter(_ -> committedElapsedNanos > elapsedNanos);
  }

  /** Returns the point's topics by ID, under the condition of {@link #findGroupsAfter}. */
  public Map<Long, TopicRecord> getTopicsAfter(long elapsedNanos) {
    return committedElapsedNanos > elapsedNanos
        ? Collections.unmodifiableMap(topicsById)
        : Map.of();
  }

  public Optional<Entry> findEntry(long streamId) {
    return Optional.ofNullable(entriesByStreamId.get(streamId));
  }

  /**
   * Returns whether a rebuild before the point has given the stream up, or it has expired since.
   */
  public boolean isGivenUp(long streamId) {
    return ShardIds.getLocalId(streamId) < counters.getLossFloor()
        && !entriesByStreamId.containsKey(streamId);
  }

  /** Returns the archives of expired streams that were waiting for their deletion. */
  public Map<ArchiveRef, ArchiveDeletion> getExpiries() {
    return Collections.unmodifiableMap(expiriesByArchive);
  }

  /**
   * Returns whether {@code topic} lists a recovery below what the point has of its stream, and no
   * later accepted loss that explains it. It is then the record of a drill on machine snapshots.
   */
  public boolean contradictsRecoveries(TopicRecord topic) {
    return topic.getRecoveryLog().getEntriesList().stream()
        .anyMatch(
            recovery ->
                findEntry(recovery.getStreamId())
                    .filter(entry -> recovery.getEndPosition() < entry.stream().getEndPosition())
                    .filter(
                        entry ->
                            topic.getAppliedScopeChangeCount()
                                <= entry.topic().getAppliedScopeChangeCount())
                    .isPresent());
  }

  /** Knows only the topics whose objects were waiting for their deletion. */
  public boolean isTopicDeleted(long topicId) {
    return deletedTopicIds.contains(topicId);
  }
}
