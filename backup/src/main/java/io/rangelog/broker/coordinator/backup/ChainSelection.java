package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.coordinator.backup.SeriesGraph.Chain;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Applies {@code --branch}. Only an operator knows which copy of a cluster is a drill. */
final class ChainSelection {
  private ChainSelection() {}

  /**
   * Fails if {@code request} leaves more than one of {@code chains}, which are those of {@code
   * store}.
   */
  static CompletableFuture<Optional<Chain>> selectChain(
      BackupStore store, List<Chain> chains, RestoreFromArchive request) {
    long value = request.getBranch();
    List<Chain> matches =
        chains.stream()
            .filter(
                chain ->
                    !request.hasBranch()
                        || chain.getBranch() == value
                        || chain.getEnd().sharesDiskGeneration(List.of(value)))
            .toList();
    if (!matches.isEmpty() || value == 0) {
      return completedFuture(requireSingleChain(matches, chains));
    }
    return loadAllHeaders(store, 0, new ArrayList<>())
        .thenApply(nodes -> listRelatedIncarnations(nodes, value))
        .thenApply(
            incarnations ->
                requireSingleChain(
                    chains.stream()
                        .filter(chain -> chain.getEnd().sharesDiskGeneration(incarnations))
                        .toList(),
                    chains));
  }

  /** Adds the series of the shards from {@code shard} on. Each shard of a cluster has one. */
  private static CompletableFuture<List<SeriesNode>> loadAllHeaders(
      BackupStore store, int shard, List<SeriesNode> nodes) {
    return SeriesGraph.loadHeaders(
            new BackupStore(store.archive(), store.loop(), shard, store.objectBytes()))
        .thenCompose(
            found ->
                nodes.addAll(found)
                    ? loadAllHeaders(store, shard + 1, nodes)
                    : completedFuture(nodes));
  }

  /**
   * A header lists only the brokers that ran at the start of its series, so the shards differ after
   * a reboot. Incarnations that share a header belong to one copy of the cluster.
   */
  private static List<Long> listRelatedIncarnations(List<SeriesNode> nodes, long incarnation) {
    Set<Long> incarnations = new LinkedHashSet<>(List.of(incarnation));
    List<SeriesNode> remaining = new ArrayList<>(nodes);
    while (true) {
      List<Long> known = List.copyOf(incarnations);
      List<SeriesNode> related =
          remaining.stream().filter(node -> node.sharesDiskGeneration(known)).toList();
      if (related.isEmpty()) {
        return known;
      }
      related.forEach(node -> incarnations.addAll(node.header().getIncarnationsList()));
      remaining.removeAll(related);
    }
  }

  private static Optional<Chain> requireSingleChain(List<Chain> matches, List<Chain> chains) {
    if (matches.size() > 1) {
      throw new IllegalArgumentException(
          "several clusters have run on copies of the source's data directories%s; select %s"
              .formatted(
                  matches.stream().anyMatch(chain -> getOptionValue(chain, chains) == 0)
                      ? ", and 0 is the original"
                      : "",
                  matches.stream()
                      .map(chain -> describeOption(chain, chains))
                      .collect(Collectors.joining(" or "))));
    }
    return matches.stream().findFirst();
  }

  private static String describeOption(Chain chain, List<Chain> chains) {
    String origin = chain.getEnd().header().getOrigin();
    return "--branch %d (until %s)%s"
        .formatted(
            getOptionValue(chain, chains),
            Instant.EPOCH.plusNanos(chain.getEnd().getLatestTimeNanos()),
            origin.isEmpty() ? "" : " of broker " + origin);
  }

  /**
   * Copies of whole machines that never ran {@code cluster restore} share a branch. A broker's
   * incarnation then names the same copy in all shards.
   */
  private static long getOptionValue(Chain chain, List<Chain> chains) {
    boolean isBranchShared =
        chains.stream().filter(other -> other.getBranch() == chain.getBranch()).count() > 1;
    return chain.getEnd().header().getIncarnationsList().stream()
        .filter(_ -> isBranchShared)
        .findFirst()
        .orElse(chain.getBranch());
  }
}
