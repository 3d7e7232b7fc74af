package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.proto.ImportRecord;
import io.rangelog.broker.proto.SeriesHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All series that the clusters with one ID have written for one shard. Their headers link them into
 * <i>chains</i>, one for each copy of the cluster. Neither numbers nor times order linked series.
 */
final class SeriesGraph {
  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  /** Two coordinators of one cluster may disagree on the time by this much. */
  private static final long CLOCK_SKEW_NANOS = 2_000_000_000L;

  /** Series numbers rise by less within an epoch, and skip by far more between two. */
  static final long MAX_EPOCH_DISTANCE = 1 << 24;

  /**
   * A series that no other continues, and the series from which it descends.
   *
   * @param nodes the end first, and then the others from the latest to the earliest
   */
  record Chain(List<SeriesNode> nodes) {
    SeriesNode getEnd() {
      return nodes.getFirst();
    }

    long getBranch() {
      return getEnd().series().branch();
    }

    /** Returns the latest first. */
    Stream<BackupStore.PointKey> listPoints() {
      return nodes.stream().flatMap(node -> node.points().stream());
    }
  }

  private final List<SeriesNode> nodes;
  private final Optional<ImportRecord> importRecord;

  /** The {@code committed_elapsed_nanos} of the last point of each series that may have forked. */
  private final Map<Long, Long> lastElapsedNanosBySeries = new HashMap<>();

  SeriesGraph(List<SeriesNode> nodes, Optional<ImportRecord> importRecord) {
    this.nodes = nodes;
    this.importRecord = importRecord;
  }

  static CompletableFuture<SeriesGraph> loadGraph(BackupStore store) {
    return loadHeaders(store)
        .thenCompose(nodes -> addPoints(store, nodes))
        .thenCombine(store.readImportRecord(), SeriesGraph::new)
        .thenCompose(graph -> graph.readLastPoints(new PointLoader(store)));
  }

  /** Returns the series without their points, the highest number first. */
  static CompletableFuture<List<SeriesNode>> loadHeaders(BackupStore store) {
    return store
        .listSeries()
        .thenCompose(
            all ->
                AsyncSteps.mapEach(
                    all,
                    MAX_CONCURRENT_READ_COUNT,
                    series ->
                        store
                            .readHeader(series)
                            .thenApply(
                                header ->
                                    new SeriesNode(
                                        series,
                                        header.orElse(SeriesHeader.getDefaultInstance()),
                                        List.of()))));
  }

  List<SeriesNode> listNodesWithoutHeader() {
    return nodes.stream().filter(node -> !node.hasHeader() && !node.points().isEmpty()).toList();
  }

  Optional<ImportRecord> findImportRecord() {
    return importRecord;
  }

  Optional<BackupStore.Series> findSeriesOfPoint(String pointKey) {
    return nodes.stream()
        .map(SeriesNode::series)
        .filter(series -> BackupStore.isPointOfSeries(pointKey, series.number()))
        .findFirst();
  }

  /** Returns the time of the latest point of the series that {@code filter} accepts, or 0. */
  long getLatestTimeNanos(Predicate<BackupStore.Series> filter) {
    return nodes.stream()
        .filter(node -> filter.test(node.series()))
        .flatMap(node -> node.points().stream())
        .mapToLong(BackupStore.PointKey::timeNanos)
        .max()
        .orElse(0);
  }

  /**
   * Returns the chains in the order of their branches.
   *
   * @param includesSuperseded keeps the series from before their cluster's {@code cluster restore}
   *     where they compete with no other chain. That command may have run without a rollback.
   */
  List<Chain> listChains(boolean includesSuperseded) {
    Map<Long, List<SeriesNode>> nodesByBranch = new TreeMap<>();
    nodes.stream()
        .filter(node -> !node.points().isEmpty() && !precedesImport(node))
        .forEach(
            node ->
                nodesByBranch
                    .computeIfAbsent(node.series().branch(), _ -> new ArrayList<>())
                    .add(node));
    List<Chain> chains = new ArrayList<>();
    for (List<SeriesNode> branch : nodesByBranch.values()) {
      List<SeriesNode> labelled = branch.stream().filter(node -> !hasOutdatedBranch(node)).toList();
      List<Chain> completeChains = linkChains(labelled);
      chains.addAll(
          includesSuperseded && completeChains.size() == 1
              ? completeChains
              : linkChains(labelled.stream().filter(node -> !isSuperseded(node)).toList()));
    }
    return chains;
  }

  /**
   * Returns the series without a header that only their times have ordered within {@code chain}.
   */
  List<SeriesNode> listUnlinkedEnds(Chain chain) {
    List<SeriesNode> ends =
        chain.nodes().stream().filter(node -> !isContinued(node, chain.nodes())).toList();
    return ends.stream().filter(node -> ends.size() > 1 && !node.hasHeader()).toList();
  }

  static CompletableFuture<List<SeriesNode>> addPoints(BackupStore store, List<SeriesNode> nodes) {
    return AsyncSteps.mapEach(
        nodes,
        MAX_CONCURRENT_READ_COUNT,
        node ->
            store
                .listPoints(node.getNumber())
                .thenApply(points -> new SeriesNode(node.series(), node.header(), points)));
  }

  /** A series that shares a disk generation with its descendant needs no comparison. */
  private CompletableFuture<SeriesGraph> readLastPoints(PointLoader loader) {
    return loader
        .readLastElapsedNanos(
            nodes.stream()
                .filter(node -> !listDescendants(node, nodes).allMatch(node::sharesDiskGeneration))
                .toList())
        .thenAccept(lastElapsedNanosBySeries::putAll)
        .thenApply(_ -> this);
  }

  private List<Chain> linkChains(List<SeriesNode> branch) {
    List<SeriesNode> ends = branch.stream().filter(node -> !isContinued(node, branch)).toList();
    Comparator<SeriesNode> timeOrder = createTimeOrder(branch);
    List<Chain> chains = new ArrayList<>();
    for (SeriesNode end : ends) {
      if (ends.stream()
          .noneMatch(other -> mayBeSameCluster(end, other) && timeOrder.compare(other, end) > 0)) {
        List<SeriesNode> members =
            branch.stream()
                .filter(
                    node ->
                        end.findAncestorLimit(node.getNumber()).isPresent()
                            || mayBeSameCluster(end, node))
                .toList();
        Comparator<SeriesNode> order =
            Comparator.<SeriesNode>comparingLong(
                    node -> end.hasHeader() ? computeRank(node, members) : 0)
                .thenComparing(timeOrder);
        Stream<SeriesNode> earlierNodes =
            members.stream().filter(node -> !node.equals(end)).sorted(order.reversed());
        chains.add(new Chain(Stream.concat(Stream.of(end), earlierNodes).toList()));
      }
    }
    return chains;
  }

  /** Numbers order the series of one epoch, whatever the clocks did. Times order the others. */
  private static Comparator<SeriesNode> createTimeOrder(List<SeriesNode> branch) {
    TreeMap<Long, Long> timesByNumber = new TreeMap<>();
    for (SeriesNode node :
        branch.stream().sorted(Comparator.comparingLong(SeriesNode::getNumber)).toList()) {
      Map.Entry<Long, Long> previous = timesByNumber.lastEntry();
      boolean isSameEpoch =
          previous != null && node.getNumber() - previous.getKey() < MAX_EPOCH_DISTANCE;
      timesByNumber.put(
          node.getNumber(),
          Math.max(node.getLatestTimeNanos(), isSameEpoch ? previous.getValue() : Long.MIN_VALUE));
    }
    return Comparator.<SeriesNode>comparingLong(
            node ->
                node.hasHeader()
                    ? node.getLatestTimeNanos()
                    : timesByNumber.getOrDefault(node.getNumber(), 0L))
        .thenComparingLong(SeriesNode::getNumber);
  }

  /** A series without a header follows each of {@code members} that does not name it. */
  private static long computeRank(SeriesNode node, List<SeriesNode> members) {
    if (node.hasHeader()) {
      return 2 * node.header().getDepth();
    }
    return 1
        + 2
            * members.stream()
                .filter(member -> member.findAncestorLimit(node.getNumber()).isEmpty())
                .mapToLong(member -> member.header().getDepth())
                .max()
                .orElse(0);
  }

  /** Only times can order the series of release 0.3.0, which have no headers. */
  private static boolean mayBeSameCluster(SeriesNode first, SeriesNode second) {
    return !first.hasHeader() || !second.hasHeader() || first.sharesDiskGeneration(second);
  }

  /** A series whose writer went on after its disks were copied is not continued by the copy. */
  private boolean isContinued(SeriesNode node, List<SeriesNode> branch) {
    long lastElapsedNanos = lastElapsedNanosBySeries.getOrDefault(node.getNumber(), 0L);
    return listDescendants(node, branch)
        .anyMatch(
            descendant ->
                descendant.sharesDiskGeneration(node)
                    || lastElapsedNanos
                        <= descendant.findAncestorLimit(node.getNumber()).orElseThrow());
  }

  private static Stream<SeriesNode> listDescendants(SeriesNode node, List<SeriesNode> candidates) {
    return candidates.stream().filter(each -> each.findAncestorLimit(node.getNumber()).isPresent());
  }

  private boolean precedesImport(SeriesNode node) {
    return importRecord
        .filter(record -> record.getEarlierSeriesList().contains(node.getNumber()))
        .isPresent();
  }

  /** A series that went on after the restore belongs to another copy of the cluster. */
  private boolean isSuperseded(SeriesNode node) {
    return nodes.stream()
        .filter(other -> other.header().getSupersededSeriesList().contains(node.getNumber()))
        .map(other -> other.series().branch())
        .anyMatch(
            branch -> node.getLatestTimeNanos() - CLOCK_SKEW_NANOS <= getStartTimeNanos(branch));
  }

  private long getStartTimeNanos(long branch) {
    return nodes.stream()
        .filter(node -> node.series().branch() == branch && !node.points().isEmpty())
        .min(Comparator.comparingLong(node -> node.header().getDepth()))
        .map(node -> node.points().getLast().timeNanos())
        .orElse(Long.MAX_VALUE);
  }

  /** A restored shard may write a point before its coordinator has learned the new branch. */
  private boolean hasOutdatedBranch(SeriesNode node) {
    BackupStore.Series series = node.series();
    List<BackupStore.Series> all = nodes.stream().map(SeriesNode::series).toList();
    return all.stream()
            .anyMatch(
                later ->
                    later.number() > series.number()
                        && later.generation() == series.generation()
                        && later.branch() != series.branch())
        && all.stream()
            .anyMatch(
                earlier ->
                    earlier.number() < series.number()
                        && earlier.branch() == series.branch()
                        && earlier.generation() != series.generation());
  }
}
