package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Location;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Chooses the brokers that serve an archived stream, and tells them to. */
public final class ArchiveRoutes {
  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final ArchiveVerifier verifier;
  private final SourceReaders sourceReaders;
  private final Optional<KeyLocator> keyLocator;

  ArchiveRoutes(
      CoordinatorContext services,
      ArchiveVerifier verifier,
      SourceReaders sourceReaders,
      Optional<KeyLocator> keyLocator) {
    this.sourceReaders = sourceReaders;
    this.keyLocator = keyLocator;
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
    this.verifier = verifier;
  }

  /** See {@link KeyLocator#skipStreams}. */
  public void skipStreams(Topic topic, long keyHash, long position, LongConsumer callback) {
    keyLocator.ifPresentOrElse(
        locator -> locator.skipStreams(topic, keyHash, position, callback),
        () -> callback.accept(position));
  }

  /**
   * As {@link Topic#locate}, but passes the end of each run that has no further record and no local
   * copy. A consumer that has read those runs therefore does not need the store.
   */
  public List<IntervalMap.Entry<Location>> locateRecords(
      Topic topic, HashInterval interval, long position) {
    List<IntervalMap.Entry<Location>> entries = topic.locate(interval, position);
    if (topic.getArchivedStreamCount() == 0) {
      return entries;
    }
    IntervalMap<Location> locations = new IntervalMap<>();
    ArrayDeque<IntervalMap.Entry<Location>> uncheckedEntries = new ArrayDeque<>(entries);
    while (!uncheckedEntries.isEmpty()) {
      IntervalMap.Entry<Location> entry = uncheckedEntries.remove();
      locations.put(entry.interval(), entry.value());
      for (Run run : listExhaustedRuns(entry.interval(), entry.value())) {
        uncheckedEntries.addAll(
            topic.locate(run.interval().intersect(entry.interval()), run.endPosition()));
      }
    }
    return locations.getEntries();
  }

  private List<Run> listExhaustedRuns(HashInterval interval, Location location) {
    ClosedStream stream = services.metadata().findClosedStream(location.streamId());
    if (stream == null
        || !stream.isArchived()
        || location.lost()
        || !services.brokers().listHolderIds(stream).isEmpty()) {
      return List.of();
    }
    return stream.runs().stream()
        .filter(
            run ->
                !run.lost()
                    && run.interval().overlaps(interval)
                    && Math.max(run.startPosition(), run.lastRecordPosition())
                        <= location.position()
                    && location.position() < run.endPosition())
        .toList();
  }

  public boolean isServedFromArchive(ClosedStream stream) {
    return stream.isArchived() && services.brokers().listHolderIds(stream).isEmpty();
  }

  /** Describes the damage of a stream that exists only in the archive. */
  public Optional<String> findDamage(long streamId) {
    return Optional.ofNullable(services.metadata().findClosedStream(streamId))
        .filter(stream -> stream.isReleased() && verifier.isDamaged(stream))
        .map(verifier::getError);
  }

  /**
   * Returns the brokers that read {@code interval} from the archive, or none if the stream's
   * replicas serve it. Those are told to use the archive's index for a single key.
   */
  public List<Integer> prepareReaders(ClosedStream stream, HashInterval interval) {
    if (!stream.isArchived() || verifier.isDamaged(stream)) {
      return List.of();
    }
    List<Integer> holderIds = services.brokers().listHolderIds(stream);
    if (holderIds.isEmpty()) {
      List<Integer> readerIds = selectReaders(stream, interval);
      sendCommands(readerIds, stream, StreamCommand.Archive.Action.SERVE);
      return readerIds;
    }
    // A scan of a small copy ends before the store has answered.
    if (interval.first() == interval.last()
        && stream.sizeBytes() >= services.config().maintenance().rollSizeBytes() / 64) {
      sendCommands(
          holderIds.stream().filter(brokers::isWorking).toList(),
          stream,
          StreamCommand.Archive.Action.SERVE_KEYS);
    }
    return List.of();
  }

  /**
   * Prefers one broker per rack. Readers of one slice get the same brokers and share their caches,
   * and the slices of a group spread over all brokers.
   */
  private List<Integer> selectReaders(ClosedStream stream, HashInterval interval) {
    List<Integer> brokerIds =
        new ArrayList<>(sourceReaders.filterReaderIds(stream, brokers.listReaderIds()));
    if (brokerIds.isEmpty()) {
      // A lookup without a route would fail for the consumer's other keys too.
      brokerIds.addAll(brokers.listAliveIds());
    }
    Collections.shuffle(brokerIds, new SplittableRandom(stream.streamId() ^ interval.first()));
    Set<String> racks = new HashSet<>();
    List<Integer> spreadIds =
        brokerIds.stream()
            .filter(id -> racks.add(services.brokers().getView().getRack(id)))
            .toList();
    return Stream.concat(spreadIds.stream(), brokerIds.stream())
        .distinct()
        .limit(PlacementView.MAX_REPLICATION_FACTOR)
        .toList();
  }

  private void sendCommands(
      List<Integer> brokerIds, ClosedStream stream, StreamCommand.Archive.Action action) {
    for (int brokerId : brokerIds) {
      services
          .sender()
          .sendArchiveCommand(
              brokerId,
              stream,
              StreamCommand.Archive.newBuilder()
                  .setAction(action)
                  .setArchiveId(stream.archiveId()));
    }
  }
}
