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
import java.util.stream.Collectors;

/** Links a new series to the series of the store that its cluster has written. */
final class SeriesHeaders {
  private SeriesHeaders() {}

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
   * @param published the series in the store
   */
  static SeriesHeader createHeader(
      BackupStore.Series series,
      NavigableMap<Long, Long> startNanosBySeries,
      List<SeriesNode> published,
      List<BrokerInfo> brokers) {
    List<Long> incarnations = listIncarnations(brokers);
    Set<Long> publishedNumbers =
        published.stream().map(SeriesNode::getNumber).collect(Collectors.toSet());
    List<SeriesNode> sameHistory =
        published.stream().filter(node -> isSameHistory(node.series(), series)).toList();
    List<SeriesNode> parents =
        sameHistory.stream()
            .filter(node -> startNanosBySeries.containsKey(node.getNumber()))
            .toList();

    Map<Long, Long> limitsBySeries = new TreeMap<>();
    // After a loss of log entries, only the store knows the earlier series.
    sameHistory.stream()
        .filter(node -> parents.isEmpty() || !node.hasHeader())
        .forEach(node -> limitsBySeries.put(node.getNumber(), Long.MAX_VALUE));
    for (long number : startNanosBySeries.headMap(series.number()).keySet()) {
      limitsBySeries.put(number, startNanosBySeries.higherEntry(number).getValue());
    }
    Set<Long> supersededNumbers = new TreeSet<>();
    for (SeriesNode parent : parents.isEmpty() ? sameHistory : parents) {
      supersededNumbers.addAll(parent.header().getSupersededSeriesList());
    }
    parents.stream()
        .flatMap(parent -> parent.header().getAncestorsList().stream())
        .filter(ancestor -> publishedNumbers.contains(ancestor.getSeries()))
        .forEach(
            ancestor ->
                limitsBySeries.merge(
                    ancestor.getSeries(), ancestor.getMaxElapsedNanos(), Math::min));
    // A rollback starts a disk generation, so these series were written after it.
    published.stream()
        .filter(node -> !isSameHistory(node.series(), series))
        .filter(node -> node.sharesDiskGeneration(incarnations))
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

  private static boolean isSameHistory(BackupStore.Series first, BackupStore.Series second) {
    return first.branch() == second.branch() && first.generation() == second.generation();
  }
}
