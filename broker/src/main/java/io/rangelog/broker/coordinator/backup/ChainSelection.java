package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.coordinator.backup.SeriesGraph.Chain;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Applies {@code --branch}. Only an operator knows which copy of a cluster is a drill. */
final class ChainSelection {
  private ChainSelection() {}

  /** Throws if {@code request} leaves more than one of {@code chains}. */
  static Optional<Chain> selectChain(List<Chain> chains, RestoreFromArchive request) {
    List<Chain> matches =
        chains.stream()
            .filter(
                chain ->
                    !request.hasBranch()
                        || chain.getBranch() == request.getBranch()
                        || chain.getEnd().sharesDiskGeneration(List.of(request.getBranch())))
            .toList();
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
