package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.protocol.ShardIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the longest tail of each of some streams in the last points of several series. The highest
 * series does not suffice: a drill may have written it, or a coordinator that could not read its
 * predecessor's point. Only the loop of the store uses it until {@link #readSeries} has ended.
 */
final class TailSearch {
  private record TailId(long streamId, long lossEpoch) {}

  private final Set<Long> streamIds;
  private final Map<TailId, BackupTail> tailsById = new HashMap<>();
  private final NavigableSet<Long> readNumbers = new TreeSet<>();
  private final NavigableMap<Long, String> errorsByNumber = new TreeMap<>();

  TailSearch(Set<Long> streamIds) {
    this.streamIds = streamIds;
  }

  /** Reads the series that {@code filter} accepts. An unreadable point is no failure. */
  CompletableFuture<?> readSeries(BackupStore store, Predicate<BackupStore.Series> filter) {
    return store
        .listSeries()
        .thenCompose(
            all ->
                AsyncSteps.runForEach(
                    all.stream().filter(filter).toList(),
                    1,
                    series -> readLastPoint(store, series.number())));
  }

  /** Returns a tail without parts if no series has one. */
  BackupTail getTail(long streamId, long lossEpoch) {
    return tailsById.getOrDefault(new TailId(streamId, lossEpoch), BackupTail.getDefaultInstance());
  }

  /**
   * Returns why a series is unreadable that may have the stream. No series has a lower number than
   * the streams before its start, so the last one below the stream's number is the first of those.
   */
  Optional<String> findError(long streamId) {
    long firstNumber =
        Objects.requireNonNullElse(readNumbers.lower(ShardIds.getLocalId(streamId)), 0L);
    return errorsByNumber.tailMap(firstNumber).values().stream().findFirst();
  }

  Optional<String> findAnyError() {
    return streamIds.stream().min(Long::compare).flatMap(this::findError);
  }

  private CompletableFuture<?> readLastPoint(BackupStore store, long number) {
    return store
        .listPoints(number)
        .thenCompose(keys -> new PointLoader(store).loadStreamList(keys.stream()))
        .thenAccept(found -> found.ifPresent(point -> addTails(number, point.tails().listTails())))
        .exceptionallyCompose(
            failure -> {
              if (!ArchiveStore.isUnreadable(failure)) {
                return failedFuture(failure);
              }
              errorsByNumber.put(number, ArchiveStore.describeFailure(failure));
              return completedFuture(null);
            });
  }

  /** Of two equal tails, that of the higher series stays, because its objects are deleted later. */
  private void addTails(long number, List<BackupTail> tails) {
    readNumbers.add(number);
    tails.stream()
        .filter(tail -> streamIds.contains(tail.getStreamId()))
        .forEach(
            tail ->
                tailsById.merge(
                    new TailId(tail.getStreamId(), tail.getLossEpoch()),
                    tail,
                    (kept, added) ->
                        added.getLastRecordPosition() > kept.getLastRecordPosition()
                            ? added
                            : kept));
  }
}
