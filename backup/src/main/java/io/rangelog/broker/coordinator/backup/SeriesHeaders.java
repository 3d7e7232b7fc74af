package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.proto.SeriesHeader;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Links a new series to the series of the store that its cluster has written.
 *
 * @param published the series in the store
 * @param unloggedLimitsBySeries the ancestors that the shard's log may not know, each with the
 *     {@code committed_elapsed_nanos} of its last point. A later point proves a fork.
 */
record SeriesHeaders(List<SeriesNode> published, Map<Long, Long> unloggedLimitsBySeries) {
  /**
   * Reads the headers. A live series with a header names all earlier ones. Without such a series,
   * as after a loss of log entries or a rollback to release 0.3.0, only the store knows the
   * ancestors.
   *
   * @param history has the branch and the generation of the new series
   */
  static CompletableFuture<SeriesHeaders> loadHeaders(
      BackupStore store, BackupStore.Series history, Set<Long> liveNumbers) {
    return SeriesGraph.loadHeaders(store)
        .thenCompose(
            published -> {
              List<SeriesNode> sameHistory = selectSameHistory(published, history);
              boolean isLinked =
                  sameHistory.stream()
                      .anyMatch(node -> node.hasHeader() && liveNumbers.contains(node.getNumber()));
              return readLimits(store, isLinked ? List.of() : sameHistory)
                  .thenApply(limits -> new SeriesHeaders(published, limits));
            });
  }

  static List<Long> listIncarnations(List<BrokerInfo> brokers) {
    return brokers.stream()
        .filter(broker -> broker.alive() && broker.incarnation() != 0)
        .map(BrokerInfo::incarnation)
        .toList();
  }

  /**
   * Returns the header of {@code series}.
   *
   * @param startNanosBySeries the live series of the shard's log, which end with {@code series}
   */
  SeriesHeader createHeader(
      BackupStore.Series series,
      NavigableMap<Long, Long> startNanosBySeries,
      List<BrokerInfo> brokers) {
    List<Long> incarnations = listIncarnations(brokers);
    Set<Long> publishedNumbers =
        published.stream().map(SeriesNode::getNumber).collect(Collectors.toSet());
    List<SeriesNode> sameHistory = selectSameHistory(published, series);
    List<SeriesNode> parents =
        sameHistory.stream()
            .filter(node -> startNanosBySeries.containsKey(node.getNumber()))
            .toList();

    Map<Long, Long> limitsBySeries = new TreeMap<>();
    // A copy of the store can bring back a deleted series, which no parent names any more.
    sameHistory.stream()
        .filter(
            node ->
                !node.hasHeader()
                    || (node.getNumber() < series.number()
                        && node.sharesDiskGeneration(incarnations)))
        .forEach(node -> limitsBySeries.put(node.getNumber(), Long.MAX_VALUE));
    for (long number : startNanosBySeries.headMap(series.number()).keySet()) {
      limitsBySeries.put(number, startNanosBySeries.higherEntry(number).getValue());
    }
    Set<Long> supersededNumbers = new TreeSet<>();
    for (SeriesNode parent : unloggedLimitsBySeries.isEmpty() ? parents : sameHistory) {
      supersededNumbers.addAll(parent.header().getSupersededSeriesList());
    }
    // The latest parent prevails, because it may have raised a limit of the log.
    parents.reversed().stream()
        .flatMap(parent -> parent.header().getAncestorsList().stream())
        .filter(ancestor -> publishedNumbers.contains(ancestor.getSeries()))
        .forEach(
            ancestor -> limitsBySeries.put(ancestor.getSeries(), ancestor.getMaxElapsedNanos()));
    for (SeriesNode node : sameHistory) {
      Long limitNanos = unloggedLimitsBySeries.get(node.getNumber());
      if (limitNanos != null) {
        limitsBySeries.merge(node.getNumber(), limitNanos, Math::max);
      }
    }
    // A rollback starts a disk generation, so these series were written after it. A snapshot with
    // memory starts none, and its original may go on, so only the restore's first series adds any.
    published.stream()
        .filter(node -> sameHistory.isEmpty() && node.sharesDiskGeneration(incarnations))
        .forEach(node -> supersededNumbers.add(node.getNumber()));
    supersededNumbers.retainAll(publishedNumbers);

    SeriesHeader.Builder header =
        SeriesHeader.newBuilder()
            .setDepth(
                1 + published.stream().mapToLong(node -> node.header().getDepth()).max().orElse(0))
            .addAllSupersededSeries(supersededNumbers)
            .addAllIncarnations(incarnations);
    limitsBySeries.forEach(
        (number, limitNanos) ->
            header.addAncestorsBuilder().setSeries(number).setMaxElapsedNanos(limitNanos));
    brokers.stream()
        .filter(BrokerInfo::alive)
        .findFirst()
        .ifPresent(broker -> header.setOrigin(broker.endpoint().getAddress()));
    return header.build();
  }

  /** A series without a readable point gets no limit. */
  private static CompletableFuture<Map<Long, Long>> readLimits(
      BackupStore store, List<SeriesNode> nodes) {
    return SeriesGraph.addPoints(store, nodes)
        .thenCompose(new PointLoader(store)::readLastElapsedNanos)
        .thenApply(
            nanosBySeries ->
                nodes.stream()
                    .map(SeriesNode::getNumber)
                    .collect(
                        Collectors.toMap(
                            number -> number,
                            number -> nanosBySeries.getOrDefault(number, Long.MAX_VALUE))));
  }

  static List<SeriesNode> selectSameHistory(List<SeriesNode> nodes, BackupStore.Series series) {
    return nodes.stream().filter(node -> isSameHistory(node.series(), series)).toList();
  }

  private static boolean isSameHistory(BackupStore.Series first, BackupStore.Series second) {
    return first.branch() == second.branch() && first.generation() == second.generation();
  }
}
