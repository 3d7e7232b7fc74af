package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.archive.ExtentWriter;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.SnapshotEncoder;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.proto.BackupIndex;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The closed streams, tails and deletions of a shard at one time, which later restore points share.
 * It tracks the streams that change afterwards, so a point does not visit the whole history.
 */
final class PointBase {
  static final int STREAMS_PER_EXTENT = 2048;
  private static final int TAILS_PER_EXTENT = 64;
  private static final int MIN_REPEATED_ENTRY_COUNT = 64;

  private final ShardMetadata metadata;
  private final Map<Long, Set<Long>> changedIdsByTopicId = new HashMap<>();
  private final Map<Long, List<BackupExtent>> extentsByTopicId = new HashMap<>();
  private final List<BackupExtent> indexExtents = new ArrayList<>();
  private final List<Long> unarchivedIds = new ArrayList<>();
  private final TailIndex tails = new TailIndex();
  private long elapsedNanos;
  private long entryCount;
  private long repeatedEntryCount;

  /** Creates an empty base, which replaces any earlier one. */
  PointBase(ShardMetadata metadata) {
    this.metadata = metadata;
    stopTracking();
  }

  /** Returns whether the points have repeated more changes than a new base would have entries. */
  boolean isOutgrown() {
    long changeCount =
        metadata.getTopics().stream()
            .mapToLong(
                topic -> {
                  Set<Long> changedIds = changedIdsByTopicId.get(topic.getTopicId());
                  return changedIds == null ? topic.getClosedStreams().size() : changedIds.size();
                })
            .sum();
    return repeatedEntryCount + changeCount > Math.max(MIN_REPEATED_ENTRY_COUNT, entryCount);
  }

  /** Fills an empty base. Until the result is complete, it has no extents. */
  CompletableFuture<?> writeBase(Backups backups, long series, TailIndex currentTails) {
    elapsedNanos = metadata.getElapsedNanos();
    Map<Long, List<ClosedStream>> streamsByTopicId = new LinkedHashMap<>();
    for (Topic topic : metadata.getTopics()) {
      Set<Long> changedIds = new LinkedHashSet<>();
      changedIdsByTopicId.put(topic.getTopicId(), changedIds);
      topic.setClosedStreamListener(changedIds::add);
      streamsByTopicId.put(topic.getTopicId(), new ArrayList<>(topic.getClosedStreams()));
      topic.listStreamsWithCopies().stream()
          .filter(stream -> !stream.isArchived())
          .forEach(stream -> unarchivedIds.add(stream.streamId()));
      entryCount += topic.getClosedStreams().size();
    }
    currentTails.listTails().forEach(tails::addTail);
    entryCount += countParts(tails.listTails()) + metadata.getArchiveLedger().getDeletions().size();
    List<BackupIndex> indexes =
        Stream.concat(
                divideList(tails.listTails(), TAILS_PER_EXTENT).stream()
                    .map(part -> BackupIndex.newBuilder().addAllTails(part).build()),
                divideList(
                        List.copyOf(metadata.getArchiveLedger().getDeletions()), STREAMS_PER_EXTENT)
                    .stream()
                    .map(part -> BackupIndex.newBuilder().addAllDeletions(part).build()))
            .toList();
    return backups.runTask(
        metadata.getShard(),
        store -> {
          ExtentWriter writer = new ExtentWriter(store, series);
          return AsyncSteps.runForEach(
                  streamsByTopicId.entrySet(),
                  1,
                  entry -> writeStreams(writer, entry.getKey(), entry.getValue()))
              .thenCompose(
                  _ ->
                      AsyncSteps.runForEach(
                          indexes,
                          1,
                          index ->
                              writer.addExtent(index.toByteArray()).thenAccept(indexExtents::add)))
              .thenCompose(_ -> writer.flushObject());
        });
  }

  void stopTracking() {
    metadata.getTopics().forEach(topic -> topic.setClosedStreamListener(_ -> {}));
  }

  List<ClosedStream> listChangedStreams(Topic topic) {
    Set<Long> changedIds = changedIdsByTopicId.get(topic.getTopicId());
    return changedIds == null ? List.copyOf(topic.getClosedStreams()) : findStreams(changedIds);
  }

  List<Long> listDeletedStreamIds(Topic topic) {
    return changedIdsByTopicId.getOrDefault(topic.getTopicId(), Set.of()).stream()
        .filter(id -> metadata.findClosedStream(id) == null)
        .toList();
  }

  /** Returns the streams in about the order of their closing. */
  List<ClosedStream> listUnarchivedStreams() {
    return Stream.concat(
            findStreams(unarchivedIds).stream(),
            metadata.getTopics().stream().flatMap(topic -> listChangedStreams(topic).stream()))
        .filter(stream -> !stream.isArchived())
        .distinct()
        .toList();
  }

  List<ArchiveDeletion> listNewDeletions() {
    return metadata.getArchiveLedger().getDeletions().stream()
        .filter(deletion -> deletion.getElapsedNanos() >= elapsedNanos)
        .toList();
  }

  /** Adds the base's extents, and the changes of the tails. The base must have been written. */
  void completePoint(RestorePoint.Builder point, TailIndex currentTails) {
    point
        .addAllBaseIndexes(indexExtents)
        .getChangedIndexBuilder()
        .addAllTails(currentTails.listChanges(tails));
    for (RestorePoint.Topic.Builder topic : point.getTopicsBuilderList()) {
      topic.addAllBaseStreams(
          extentsByTopicId.getOrDefault(topic.getHeader().getTopicId(), List.of()));
    }
  }

  void onPointWritten(RestorePoint point) {
    repeatedEntryCount +=
        countParts(point.getChangedIndex().getTailsList())
            + point.getChangedIndex().getDeletionsCount()
            + changedIdsByTopicId.values().stream().mapToLong(Set::size).sum();
  }

  static <T> List<List<T>> divideList(List<T> items, int partSize) {
    return items.stream().gather(Gatherers.windowFixed(partSize)).toList();
  }

  private CompletableFuture<?> writeStreams(
      ExtentWriter writer, long topicId, List<ClosedStream> streams) {
    List<BackupExtent> extents = extentsByTopicId.computeIfAbsent(topicId, _ -> new ArrayList<>());
    return AsyncSteps.runForEach(
        divideList(streams, STREAMS_PER_EXTENT),
        1,
        part -> writer.addExtent(SnapshotEncoder.encodeStreams(part)).thenAccept(extents::add));
  }

  private List<ClosedStream> findStreams(Collection<Long> streamIds) {
    return streamIds.stream().map(metadata::findClosedStream).filter(Objects::nonNull).toList();
  }

  private static long countParts(List<BackupTail> tails) {
    return tails.stream().mapToLong(BackupTail::getPartsCount).sum();
  }
}
