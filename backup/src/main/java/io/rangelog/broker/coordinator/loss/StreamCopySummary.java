package io.rangelog.broker.coordinator.loss;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.proto.RecoveryLog;
import io.rangelog.broker.proto.CopyList.Copy;
import io.rangelog.broker.proto.OwnershipMarkers;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Marker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the surviving copies say about one stream that the metadata has forgotten or holds open. */
final class StreamCopySummary {
  /** The end of a span that no marker has ended. */
  static final long OPEN_END = Long.MAX_VALUE;

  /** Stands for a broker ID where the copy is that of the archive. */
  static final int ARCHIVE_HOLDER_ID = -1;

  private final long streamId;
  private final @Nullable OpenStream openStream;
  private final Map<Integer, Copy> copiesByBrokerId = new LinkedHashMap<>();
  private long maxEndPosition = Long.MAX_VALUE;
  private long maxCommittedPosition = Long.MAX_VALUE;
  private long backedUpPosition;

  StreamCopySummary(long streamId, @Nullable OpenStream openStream) {
    this.streamId = streamId;
    this.openStream = openStream;
  }

  long getStreamId() {
    return streamId;
  }

  boolean isForgotten() {
    return openStream == null;
  }

  void addCopy(int brokerId, Copy copy) {
    copiesByBrokerId.put(brokerId, copy);
  }

  /**
   * Shortens each copy to the blocks whose markers are known, if nothing else tells what a
   * forgotten stream has owned. It follows the last {@link #addCopy}.
   */
  void trimCopiesWithoutMarkers() {
    if (isForgotten() && findClosure().isEmpty() && !hasMarkers()) {
      copiesByBrokerId.replaceAll((_, copy) -> trimToIntactPrefix(copy));
    }
  }

  static Copy trimToIntactPrefix(Copy copy) {
    if (!copy.hasIntactPrefix()) {
      return copy;
    }
    long position = Math.min(copy.getLastPosition(), copy.getIntactPrefix().getLastPosition());
    return copy.toBuilder()
        .setLastPosition(position)
        .setReplicatedPosition(Math.min(position, copy.getReplicatedPosition()))
        .setMarkers(copy.getIntactPrefix().getMarkers())
        .build();
  }

  /** Excludes the blocks above {@code position}, unless a copy has a closure that includes them. */
  void setMaxCommittedPosition(long position) {
    maxCommittedPosition = position;
  }

  void setBackedUpPosition(long position) {
    backedUpPosition = position;
  }

  Stream<StreamDescriptor> listDescriptors() {
    return copiesByBrokerId.values().stream().map(Copy::getStream);
  }

  /** Excludes the blocks above {@code position}, which is the end of a block or 0. */
  void limitEnd(long position) {
    maxEndPosition = Math.min(maxEndPosition, position);
  }

  /** Returns whether the end is only that of the longest copy, which may be uncommitted. */
  boolean hasUndecidedEnd() {
    return maxEndPosition == Long.MAX_VALUE && findClosure().isEmpty();
  }

  /**
   * Returns the position above which a forgotten recovery may have discarded the blocks, or {@link
   * #OPEN_END} if none can have. A closure with a loss epoch may be that of an earlier rebuild,
   * which took the longest copy, so it proves no commit.
   */
  long computeUnprovenStart() {
    if (findClosure().filter(closure -> closure.getLossEpoch() > 0).isPresent()) {
      return 0;
    }
    return hasUndecidedEnd() ? computeCommittedPosition(Set.of()) : OPEN_END;
  }

  /** Returns the last position of the last block that counts, or 0. */
  long getEndPosition() {
    long closedEnd = findClosure().map(StreamClosure::getEndPosition).orElse(maxCommittedPosition);
    return Math.min(getLongestCopy().getLastPosition(), Math.min(closedEnd, maxEndPosition));
  }

  /**
   * Returns the highest position that is known to be committed: by a process that saw the commit,
   * because the backup or a majority holds it, or because an end marker is at one of the {@code
   * startPositions} of the topic's runs.
   */
  long computeCommittedPosition(Set<Long> startPositions) {
    return copiesByBrokerId.values().stream()
        .mapToLong(Copy::getStoredCommittedPosition)
        .reduce(Math.max(backedUpPosition, computeLocalCommit(startPositions)), Math::max);
  }

  private long computeLocalCommit(Set<Long> startPositions) {
    return LongStream.concat(
            copiesByBrokerId.values().stream().mapToLong(Copy::getCommittedPosition),
            listSpans().stream().mapToLong(Run::endPosition).filter(startPositions::contains))
        .reduce(computeMajorityPosition(), Math::max);
  }

  /** Every recovery includes a block that a majority holds, also if no process saw its commit. */
  private long computeMajorityPosition() {
    int replicaCount =
        listDescriptors().mapToInt(StreamDescriptor::getReplicasCount).max().orElse(0);
    return copiesByBrokerId.values().stream()
        .map(Copy::getReplicatedPosition)
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(1, replicaCount / 2))
        .findFirst()
        .orElse(0L);
  }

  /** Returns what the stream has owned, whether or not the blocks survive. */
  List<Run> listSpans() {
    Optional<StreamClosure> closure = findClosure();
    if (closure.isPresent()) {
      return closure.get().getRunsList().stream().map(this::createSpan).toList();
    }
    Optional<OwnershipMarkers> markers = findMarkers();
    if (markers.isPresent()) {
      return readSpans(markers.get());
    }
    return openStream == null
        ? List.of()
        : openStream.getOwnershipStarts().stream()
            .map(start -> new Run(streamId, start.interval(), start.value(), OPEN_END, 0))
            .toList();
  }

  /**
   * Returns the starts of the spans that the stream is taken to own still. A single copy on a
   * restarted broker gives none, because that broker may have been down for any time. Neither does
   * the backup, which may have stalled.
   */
  IntervalMap<Long> getOpenStarts() {
    IntervalMap<Long> starts = new IntervalMap<>();
    if (hasUndecidedEnd() && computeLocalCommit(Set.of()) > 0) {
      listSpans().stream()
          .filter(span -> span.endPosition() == OPEN_END)
          .forEach(span -> starts.put(span.interval(), span.startPosition()));
    }
    return starts;
  }

  /** Returns the latest log of any copy, which is no older than the Open of any surviving span. */
  RecoveryLog getRecoveryLog() {
    return copiesByBrokerId.values().stream()
        .filter(copy -> copy.hasClosure() || copy.getLastPosition() >= getEndPosition())
        .map(copy -> copy.getStream().getTopic().getRecoveryLog())
        .max(Comparator.comparingLong(RecoveryLog::getVersion))
        .orElse(RecoveryLog.getDefaultInstance());
  }

  /** Returns whether {@link #listSpans} has each end marker of the blocks that count. */
  boolean hasMarkers() {
    return findMarkers().isPresent();
  }

  /** Returns the parts of the spans of which a copy holds every record. */
  List<Run> listRuns() {
    long endPosition = getEndPosition();
    // The runs of a closure may end above its last block.
    boolean isComplete = findClosure().filter(c -> c.getEndPosition() == endPosition).isPresent();
    long lastRecordPosition = getLastRecordPosition();
    List<Run> runs = new ArrayList<>();
    for (Run span : listSpans()) {
      long runEnd = isComplete ? span.endPosition() : Math.min(span.endPosition(), endPosition);
      if (runEnd > span.startPosition()) {
        runs.add(
            new Run(
                streamId,
                span.interval(),
                span.startPosition(),
                runEnd,
                span.lost() ? runEnd : lastRecordPosition,
                span.lost()));
      }
    }
    return runs;
  }

  /** Returns the runs that the metadata has sealed, perhaps at an end marker without a commit. */
  List<Run> listSealedRuns() {
    return openStream == null ? List.of() : openStream.getSealedRuns();
  }

  /** Returns a position at or above the last record that counts, or 0. */
  long getLastRecordPosition() {
    return Math.min(getEndPosition(), getLongestCopy().getLastRecordPosition());
  }

  boolean hasRecords() {
    return getLongestCopy().getLastRecordPosition() > 0;
  }

  /** Returns the registered brokers that have replicated the stream, also those without a copy. */
  List<Integer> listBrokerIds(BrokerTracker brokers) {
    Stream<Integer> listedIds =
        listDescriptors()
            .flatMap(descriptor -> descriptor.getReplicasList().stream())
            .map(replica -> replica.getEndpoint().getBrokerId());
    return Stream.concat(listHolderIds().stream(), listedIds)
        .distinct()
        .filter(id -> brokers.areRegistered(List.of(id)))
        .toList();
  }

  /** Returns the metadata's replica list, or else the latest one that a copy has. */
  List<ReplicaId> listReplicas() {
    if (openStream != null) {
      return openStream.getReplicas();
    }
    return listDescriptors()
        .max(Comparator.comparingLong(StreamDescriptor::getReplicaListVersion))
        .orElseThrow()
        .getReplicasList()
        .stream()
        .map(replica -> new ReplicaId(replica.getEndpoint().getBrokerId(), replica.getDiskId()))
        .toList();
  }

  /** Returns whether one of {@code brokerIds} holds every block that counts. */
  boolean hasLongestCopyOn(List<Integer> brokerIds) {
    return brokerIds.stream()
        .map(brokerId -> copiesByBrokerId.getOrDefault(brokerId, Copy.getDefaultInstance()))
        .anyMatch(copy -> copy.getLastPosition() >= getEndPosition());
  }

  /** Returns the brokers with a copy, the longest first. */
  List<Integer> listHolderIds() {
    return copiesByBrokerId.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().getLastPosition()))
        .map(Map.Entry::getKey)
        .filter(id -> id != ARCHIVE_HOLDER_ID)
        .toList();
  }

  private Copy getLongestCopy() {
    return copiesByBrokerId.values().stream()
        .max(Comparator.comparingLong(Copy::getLastPosition))
        .orElse(Copy.getDefaultInstance());
  }

  private Optional<StreamClosure> findClosure() {
    return copiesByBrokerId.values().stream()
        .filter(Copy::hasClosure)
        .map(Copy::getClosure)
        .max(Comparator.comparingLong(StreamClosure::getLossEpoch));
  }

  private Optional<OwnershipMarkers> findMarkers() {
    return copiesByBrokerId.values().stream()
        .filter(copy -> copy.hasMarkers() && copy.getLastPosition() >= getEndPosition())
        .map(Copy::getMarkers)
        .findFirst();
  }

  private Run createSpan(SealedRun run) {
    HashInterval interval = HashInterval.fromProto(run.getInterval());
    return new Run(
        streamId, interval, run.getStartPosition(), run.getEndPosition(), 0, run.getLost());
  }

  private List<Run> readSpans(OwnershipMarkers markers) {
    long endPosition = getEndPosition();
    List<Run> spans = new ArrayList<>();
    IntervalMap<Long> startPositions = new IntervalMap<>();
    for (OwnershipMarkers.Entry entry : markers.getEntriesList()) {
      if (entry.getPosition() > endPosition) {
        break;
      }
      HashInterval interval = HashInterval.fromProto(entry.getMarker().getInterval());
      addSpans(startPositions.getEntries(interval), entry.getPosition(), spans);
      boolean isOpen = entry.getMarker().getKind() == Marker.Kind.OPEN;
      startPositions.put(interval, isOpen ? entry.getMarker().getStartPosition() : null);
    }
    addSpans(startPositions.getEntries(), OPEN_END, spans);
    return spans;
  }

  private void addSpans(List<IntervalMap.Entry<Long>> starts, long endPosition, List<Run> spans) {
    starts.forEach(
        start -> spans.add(new Run(streamId, start.interval(), start.value(), endPosition, 0)));
  }
}
