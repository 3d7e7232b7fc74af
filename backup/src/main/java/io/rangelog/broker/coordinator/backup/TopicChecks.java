package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Checks the objects that the topics of restore points name. Only the loop of the backups uses
 * this.
 */
final class TopicChecks {
  /** A stream is open for about this long, so its blocks are in no earlier point. */
  private static final long MAX_FALLBACK_NANOS = TimeUnit.HOURS.toNanos(1);

  /** The states of a topic in one point, from the best to the worst. */
  enum State {
    INTACT,
    /** Some streams are damaged, and every point of the last hour would have such a stream. */
    DAMAGED,
    /** Some streams are damaged, and an earlier point may be intact. */
    RECENTLY_DAMAGED,
    /** It is incomplete, or lacks producer state, without which no key accepts records. */
    UNUSABLE
  }

  /**
   * The result for one topic.
   *
   * @param errorsByStreamId omits the streams in an unreachable store, which are not known to be
   *     damaged
   * @param expiredStreams those whose records the source has deleted since the point
   */
  record Result(
      State state,
      Map<Long, String> errorsByStreamId,
      List<Snapshot.ClosedStream> expiredStreams) {}

  private final ExtentChecks extents = new ExtentChecks();
  private final ArchiveChecks archives = new ArchiveChecks();

  /** Starts a selection. {@code uri} is that of {@code store}. */
  CompletableFuture<ArchiveGenerations> relocateSources(
      BackupStore store, LoadedPoint loaded, String uri) {
    archives.discardMarkerChecks();
    return new SourceRelocation(store, archives, loaded, uri).relocateSources();
  }

  /** Returns the results by topic ID, in the order of {@code topics}. */
  CompletableFuture<Map<Long, Result>> checkTopics(
      BackupStore store,
      ArchiveGenerations generations,
      LoadedPoint loaded,
      List<RestorePoint.Topic> topics) {
    List<RestorePoint.Topic> completeTopics =
        topics.stream().filter(topic -> !topic.getIsIncomplete()).toList();
    return extents
        .findDamage(
            store,
            completeTopics.stream()
                .flatMap(
                    topic ->
                        Stream.concat(
                            PointLoader.listSnapshotExtents(topic),
                            PointLoader.listTailExtents(loaded.listTails(topic)))))
        .thenCompose(
            errorsByExtent ->
                archives
                    .findDamage(
                        store,
                        generations,
                        ArchiveChecks.listArchives(
                            completeTopics.stream().flatMap(loaded::listStreams)))
                    .thenApply(
                        damageByStreamId -> {
                          Findings findings =
                              new Findings(
                                  loaded,
                                  errorsByExtent,
                                  damageByStreamId,
                                  store.loop().getWallClockNanos());
                          Map<Long, Result> results = new LinkedHashMap<>();
                          topics.forEach(
                              topic ->
                                  results.put(
                                      topic.getHeader().getTopicId(), findings.assessTopic(topic)));
                          return results;
                        }));
  }

  private record Findings(
      LoadedPoint loaded,
      Map<BackupExtent, String> errorsByExtent,
      Map<Long, ArchiveChecks.Damage> damageByStreamId,
      long nowNanos) {
    Result assessTopic(RestorePoint.Topic topic) {
      List<BackupTail> tails = loaded.listTails(topic);
      Stream<BackupExtent> requiredExtents =
          Stream.concat(
              PointLoader.listSnapshotExtents(topic),
              tails.stream()
                  .flatMap(tail -> tail.getPartsList().reversed().stream().limit(1))
                  .map(BackupTail.Part::getExtent));
      if (topic.getIsIncomplete() || requiredExtents.anyMatch(errorsByExtent::containsKey)) {
        return new Result(State.UNUSABLE, Map.of(), List.of());
      }
      Map<Long, String> errorsByStreamId = new LinkedHashMap<>();
      for (BackupTail tail : tails) {
        PointLoader.listTailExtents(List.of(tail))
            .map(errorsByExtent::get)
            .filter(Objects::nonNull)
            .findFirst()
            .ifPresent(error -> errorsByStreamId.put(tail.getStreamId(), error));
      }
      boolean hasLastingDamage = false;
      List<Snapshot.ClosedStream> expiredStreams = new ArrayList<>();
      for (Snapshot.ClosedStream stream :
          loaded
              .listStreams(topic)
              .filter(each -> damageByStreamId.containsKey(each.getStreamId()))
              .toList()) {
        ArchiveChecks.Damage damage = requireNonNull(damageByStreamId.get(stream.getStreamId()));
        if (damage.kind() == ArchiveChecks.Kind.EXPIRED && isInProducerSnapshots(topic, stream)) {
          expiredStreams.add(stream);
          continue;
        }
        if (damage.kind() != ArchiveChecks.Kind.UNREACHABLE) {
          errorsByStreamId.put(stream.getStreamId(), damage.error());
        }
        // A store that refuses writes has no tombstone for an expired stream.
        hasLastingDamage |=
            damage.kind() == ArchiveChecks.Kind.DAMAGED_OBJECT && mayHaveExpired(topic, stream);
        hasLastingDamage |=
            damage.kind() == ArchiveChecks.Kind.EXPIRED
                || damage.kind() == ArchiveChecks.Kind.UNREADABLE
                || damage.kind() == ArchiveChecks.Kind.UNREACHABLE
                || loaded.point().getTimeNanos() - stream.getCloseWallClockNanos()
                    > MAX_FALLBACK_NANOS;
      }
      State state = errorsByStreamId.isEmpty() ? State.INTACT : State.RECENTLY_DAMAGED;
      return new Result(hasLastingDamage ? State.DAMAGED : state, errorsByStreamId, expiredStreams);
    }

    /** Returns whether the import of the producer state needs no record of {@code stream}. */
    private static boolean isInProducerSnapshots(
        RestorePoint.Topic topic, Snapshot.ClosedStream stream) {
      IntervalMap<Long> covered =
          ProducerImportDriver.computeCoverage(topic.getProducerSnapshotsList());
      return stream.getRunsList().stream()
          .allMatch(
              run ->
                  covered.getEntries(HashInterval.fromProto(run.getInterval())).stream()
                      .allMatch(entry -> entry.value() >= LoadedPoint.computeFloor(run)));
    }

    /** Under a size limit, any stream may expire at once, and is deleted a pin later. */
    private boolean mayHaveExpired(RestorePoint.Topic topic, Snapshot.ClosedStream stream) {
      TopicSettings settings = topic.getHeader().getSettings();
      return TimeUnit.NANOSECONDS.toMillis(nowNanos - stream.getCloseWallClockNanos())
              > settings.getRetentionMillis()
          || (settings.getRetentionBytes() > 0
              && nowNanos - loaded.point().getTimeNanos() > loaded.point().getPinNanos());
    }
  }
}
