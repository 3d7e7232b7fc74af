package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.BackupStore.PointKey;
import io.rangelog.broker.coordinator.backup.SeriesGraph.Chain;
import io.rangelog.broker.coordinator.backup.TopicChecks.State;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.proto.ImportRecord;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Selects the latest point of one shard, and for each topic that is incomplete or damaged there,
 * the latest earlier point in which it is intact. If none is, the topic's latest usable state saves
 * its other streams. It runs on the loop of {@code store}, which is the restore's source.
 */
record PointSelector(BackupStore store, RestoreFromArchive request, TopicChecks checks) {
  CompletableFuture<RestorePlan> selectPoints() {
    long maxTimeNanos = request.getMaxTimeNanos() == 0 ? Long.MAX_VALUE : request.getMaxTimeNanos();
    return SeriesGraph.loadGraph(store)
        .thenCompose(
            graph -> {
              List<Chain> chains =
                  graph.listChains(
                      /* includesSuperseded= */ maxTimeNanos != Long.MAX_VALUE
                          || request.hasBranch());
              return ChainSelection.selectChain(store, chains, request)
                  .thenCompose(
                      chain ->
                          chain
                              .map(CompletableFuture::completedFuture)
                              .orElseGet(() -> failWithoutChain(graph)))
                  .thenCompose(
                      chain ->
                          requireHeaders(graph, chain)
                              .thenCompose(_ -> searchChain(graph, chain, maxTimeNanos)));
            });
  }

  /** A faulty header can hide the chain that {@code --branch} selects. */
  private CompletableFuture<Chain> failWithoutChain(SeriesGraph graph) {
    return AsyncSteps.mapEach(
            request.hasBranch() ? graph.listNodesWithoutHeader() : List.<SeriesNode>of(),
            1,
            node -> store.findFaultyHeaderKey(node.series()))
        .thenApply(
            results -> {
              List<String> keys = results.stream().flatMap(Optional::stream).toList();
              throw keys.isEmpty()
                  ? createMissingPointError(graph)
                  : new IllegalArgumentException(
                      "--branch %d matches no series of shard %d, and the series headers %s are damaged or unreadable; repair them, or move them out of the archive to restore without their restore points, and check the printed time"
                          .formatted(request.getBranch(), store.shard(), keys));
            });
  }

  /** A series whose header is damaged or unreadable may be that of a drill, or of its original. */
  private CompletableFuture<?> requireHeaders(SeriesGraph graph, Chain chain) {
    return AsyncSteps.runForEach(
        request.hasBranch() ? List.<SeriesNode>of() : graph.listUnlinkedEnds(chain),
        1,
        node ->
            store
                .findFaultyHeaderKey(node.series())
                .thenAccept(
                    key -> {
                      if (key.isPresent()) {
                        throw new IllegalArgumentException(
                            "object %s is damaged or unreadable, so a drill cannot be told from its original; repair it, or select the latest restore point of any of them with --branch %d (until %s)"
                                .formatted(
                                    key.get(),
                                    chain.getBranch(),
                                    Instant.EPOCH.plusNanos(chain.getEnd().getLatestTimeNanos())));
                      }
                    }));
  }

  private CompletableFuture<RestorePlan> searchChain(
      SeriesGraph graph, Chain chain, long maxTimeNanos) {
    return new PointLoader(store)
        .readElapsedNanos(chain.listPoints())
        .thenCompose(
            endElapsedNanos ->
                runSearch(
                    new Search(
                        chain.getEnd().getLatestTimeNanos(),
                        endElapsedNanos.orElse(Long.MAX_VALUE)),
                    graph,
                    chain,
                    maxTimeNanos));
  }

  private CompletableFuture<RestorePlan> runSearch(
      Search search, SeriesGraph graph, Chain chain, long maxTimeNanos) {
    return AsyncSteps.runForEach(
            selectByTime(chain.listPoints().toList(), maxTimeNanos), 1, search::visitPoint)
        .thenCompose(
            _ ->
                checkSource(
                    search
                        .createSource()
                        .orElseThrow(() -> createMissingPointError(graph))
                        .setLatestPointTimeNanos(graph.getLatestTimeNanos(_ -> true))
                        .build()));
  }

  /** Only the operator knows whether the clocks were right before or after they went back. */
  private List<PointKey> selectByTime(List<PointKey> points, long maxTimeNanos) {
    List<PointKey> last = TimeSelection.selectPoints(points, maxTimeNanos).toList();
    Optional<List<PointKey>> first =
        TimeSelection.findEarlierOccurrence(points, maxTimeNanos)
            .map(earlier -> TimeSelection.selectPoints(earlier, maxTimeNanos).toList());
    if (first.isEmpty() || request.getOccurrence() == RestoreFromArchive.Occurrence.LAST) {
      return last;
    }
    if (request.getOccurrence() == RestoreFromArchive.Occurrence.FIRST) {
      return first.get();
    }
    throw new IllegalArgumentException(
        "the source's clocks went back, and reached %s more than once; select --occurrence FIRST (restore point %s) or --occurrence LAST (restore point %s)"
            .formatted(
                Instant.EPOCH.plusNanos(maxTimeNanos),
                first.get().getFirst().key(),
                last.getFirst().key()));
  }

  /** Loads and checks the points that {@code source} names, as each later coordinator does. */
  CompletableFuture<RestorePlan> checkSource(RestoreSource source) {
    return new PointLoader(store)
        .loadSourcePoint(source)
        .thenCompose(
            loaded ->
                checks
                    .relocateSources(store, loaded, request.getUri())
                    .thenCompose(
                        generations ->
                            checks
                                .checkTopics(
                                    store, generations, loaded, loaded.point().getTopicsList())
                                .thenApply(
                                    results ->
                                        createPlan(
                                            source,
                                            loaded.expireStreams(
                                                id ->
                                                    requireNonNull(results.get(id))
                                                        .expiredStreams()),
                                            generations,
                                            results.values()))));
  }

  private static RestorePlan createPlan(
      RestoreSource source,
      LoadedPoint loaded,
      ArchiveGenerations generations,
      Collection<TopicChecks.Result> results) {
    if (results.stream().anyMatch(result -> result.state() == State.UNUSABLE)) {
      throw new IllegalArgumentException(
          "the objects of restore point %s have been damaged since the restore started"
              .formatted(loaded.key()));
    }
    Map<Long, String> errorsByStreamId = new LinkedHashMap<>();
    results.forEach(result -> errorsByStreamId.putAll(result.errorsByStreamId()));
    boolean isDamaged = results.stream().anyMatch(result -> result.state() != State.INTACT);
    return new RestorePlan(
        source.toBuilder().setHasDamagedRecords(isDamaged).build(),
        loaded,
        generations,
        errorsByStreamId);
  }

  private IllegalArgumentException createMissingPointError(SeriesGraph graph) {
    return new IllegalArgumentException(
        "cluster %s has no usable restore point of shard %d%s%s"
            .formatted(
                ClusterIds.formatId(store.archive().getClusterId()),
                store.shard(),
                request.getMaxTimeNanos() == 0
                    ? ""
                    : " at " + Instant.EPOCH.plusNanos(request.getMaxTimeNanos()),
                graph
                    .findImportRecord()
                    .map(ImportRecord::getRequest)
                    .map(
                        source ->
                            "; the backup from before its own restore is at --from '%s' --source-cluster %s"
                                .formatted(
                                    source.getUri(),
                                    ClusterIds.formatId(source.getSourceClusterId())))
                    .orElse("")));
  }

  /** Visits the points from the latest to the earliest. */
  private final class Search {
    private final long endTimeNanos;
    private final long endElapsedNanos;

    /** The topics of the main point that an earlier point may have in a better state. */
    private final Set<Long> pendingIds = new LinkedHashSet<>();

    /** Lacks the topics that have been unusable in all points so far. */
    private final Map<Long, PointKey> pointsByTopicId = new LinkedHashMap<>();

    private final Set<Long> omittedIds = new HashSet<>();
    private @Nullable PointKey mainKey;
    private RestorePoint mainPoint = RestorePoint.getDefaultInstance();
    private ArchiveGenerations generations = new ArchiveGenerations(List.of());
    private boolean isAborted;

    Search(long endTimeNanos, long endElapsedNanos) {
      this.endElapsedNanos = endElapsedNanos;
      this.endTimeNanos = endTimeNanos;
    }

    CompletableFuture<?> visitPoint(PointKey key) {
      if (isAborted || (mainKey != null && pendingIds.isEmpty())) {
        return completedFuture(true);
      }
      return new PointLoader(store)
          .loadStreamsIf(key, this::isCandidate)
          .thenCompose(
              found ->
                  found
                      .map(
                          loaded ->
                              mainKey == null
                                  ? startAtPoint(key, loaded)
                                  : checkPendingTopics(key, loaded))
                      .orElseGet(() -> completedFuture(null)));
    }

    Optional<RestoreSource.Builder> createSource() {
      PointKey key = mainKey;
      if (key == null) {
        return Optional.empty();
      }
      for (RestorePoint.Topic topic : mainPoint.getTopicsList()) {
        // Such a topic is unusable in all points, and older than the first. None of its records
        // returns.
        PointKey creation =
            new PointKey(/* key= */ "", topic.getHeader().getSealLog().getStartWallClockNanos());
        if (pointsByTopicId.putIfAbsent(topic.getHeader().getTopicId(), creation) == null) {
          omittedIds.add(topic.getHeader().getTopicId());
        }
      }
      RestoreSource.Builder source =
          RestoreSource.newBuilder()
              .setRequest(request)
              .setPointKey(key.key())
              .setPointTimeNanos(key.timeNanos());
      Map<PointKey, RestoreSource.EarlierPoint.Builder> entriesByKey = new HashMap<>();
      pointsByTopicId.forEach(
          (topicId, topicKey) -> {
            if (!topicKey.equals(key)) {
              entriesByKey
                  .computeIfAbsent(
                      topicKey,
                      _ ->
                          source
                              .addEarlierPointsBuilder()
                              .setKey(topicKey.key())
                              .setTimeNanos(topicKey.timeNanos()))
                  .addTopicIds(topicId);
            }
          });
      for (RestorePoint.Topic topic : mainPoint.getTopicsList()) {
        if (omittedIds.contains(topic.getHeader().getTopicId())) {
          requireNonNull(entriesByKey.get(pointsByTopicId.get(topic.getHeader().getTopicId())))
              .addOmittedTopicNames(topic.getHeader().getName());
        }
      }
      return Optional.of(source);
    }

    /** Also ends the search for the topics that {@code point} cannot supply. */
    private boolean isCandidate(RestorePoint point) {
      // The source measures the pin in elapsed time, which no clock step changes.
      boolean isPinned =
          Math.min(
                  endTimeNanos - point.getTimeNanos(),
                  endElapsedNanos - point.getShard().getElapsedNanos())
              <= point.getPinNanos();
      if (mainKey != null && (!isPinned || !sharesHistory(point))) {
        // An incomplete point pins the objects of its predecessors for longer.
        pendingIds.removeIf(pointsByTopicId::containsKey);
        if (!pendingIds.isEmpty() && !sharesHistory(point)) {
          // All topics return to the time before the shard's loss or restore.
          mainKey = null;
        }
      }
      if (mainKey == null) {
        isAborted = !isPinned && mainPoint.getTopicsCount() == 0;
        return !isAborted;
      }
      return pendingIds.size()
          > point.getTopicsList().stream()
              .filter(
                  topic ->
                      topic.getIsIncomplete()
                          && pendingIds.contains(topic.getHeader().getTopicId()))
              .count();
    }

    private boolean sharesHistory(RestorePoint point) {
      return point.getShard().getTimeline().equals(mainPoint.getShard().getTimeline())
          && point
              .getShard()
              .getArchive()
              .getLaterGenerationsList()
              .equals(mainPoint.getShard().getArchive().getLaterGenerationsList());
    }

    private CompletableFuture<Void> startAtPoint(PointKey key, LoadedPoint loaded) {
      mainKey = key;
      mainPoint = loaded.point();
      pointsByTopicId.clear();
      omittedIds.clear();
      pendingIds.clear();
      mainPoint.getTopicsList().forEach(topic -> pendingIds.add(topic.getHeader().getTopicId()));
      return checks
          .relocateSources(store, loaded, request.getUri())
          .thenCompose(
              relocated -> {
                generations = relocated;
                return checkPendingTopics(key, loaded);
              });
    }

    private CompletableFuture<Void> checkPendingTopics(PointKey key, LoadedPoint loaded) {
      return checks
          .checkTopics(store, generations, loaded, loaded.listTopics(pendingIds))
          .thenAccept(
              results -> {
                for (long topicId : List.copyOf(pendingIds)) {
                  TopicChecks.Result result = results.get(topicId);
                  if (result != null) {
                    addState(topicId, key, result.state());
                    continue;
                  }
                  // The topic did not exist yet. It is omitted only if it has no usable state.
                  pendingIds.remove(topicId);
                  if (pointsByTopicId.putIfAbsent(topicId, key) == null) {
                    omittedIds.add(topicId);
                  }
                }
              });
    }

    private void addState(long topicId, PointKey key, State state) {
      if (state == State.INTACT) {
        pointsByTopicId.put(topicId, key);
      } else if (state != State.UNUSABLE) {
        pointsByTopicId.putIfAbsent(topicId, key);
      }
      if (state == State.INTACT || state == State.DAMAGED) {
        pendingIds.remove(topicId);
      }
    }
  }
}
