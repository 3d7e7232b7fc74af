package io.rangelog.broker.cluster.node;

import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.HealthCollector;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when a new process has <i>caught up</i>: the leader of every Raft group has reported
 * that it lacks this broker neither as a voter nor as a replica of an open stream. Another broker
 * may then restart. The result is final, so that a later outage of other brokers does not take this
 * one out of a load balancer. A group without a leader counts only if this broker is one of its
 * members, or has a copy of one of its open streams.
 */
public final class CatchUpCheck {
  private static final long MIN_POLL_DELAY_NANOS = 100_000_000;
  private static final long MAX_POLL_DELAY_NANOS = 2_000_000_000;

  private final int brokerId;
  private final EventLoop controlLoop;
  private final ClusterNode node;
  private final Supplier<CompletableFuture<Optional<Set<Integer>>>> openCopyShardsReader;
  private final Backoff backoff;
  private volatile @Nullable String obstacle = "the shards have not reported yet";

  /** {@code openCopyShardsReader} yields nothing until the data plane has started. */
  public CatchUpCheck(
      int brokerId,
      EventLoop controlLoop,
      ClusterNode node,
      Supplier<CompletableFuture<Optional<Set<Integer>>>> openCopyShardsReader) {
    this.openCopyShardsReader = openCopyShardsReader;
    this.brokerId = brokerId;
    this.controlLoop = controlLoop;
    this.node = node;
    this.backoff = new Backoff(controlLoop, MIN_POLL_DELAY_NANOS, MAX_POLL_DELAY_NANOS);
  }

  /** Any thread may call this. */
  public void start() {
    controlLoop.execute(this::waitUntilServing);
  }

  /** Returns why the broker has not caught up. Any thread may call this. */
  public Optional<String> findObstacle() {
    return Optional.ofNullable(obstacle);
  }

  private void waitUntilServing() {
    MemberStatus status = node.getMemberStatus();
    if (status == null || !status.serving()) {
      controlLoop.schedule(MIN_POLL_DELAY_NANOS, this::waitUntilServing);
      return;
    }
    node.routeRequest(
        ControlRequest.newBuilder()
            .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
            .build(),
        response -> {
          int shardCount = response.getClusterStatus().getShardsCount();
          schedulePoll(IntStream.range(ClusterView.ROOT_GROUP, shardCount).boxed().toList());
        });
  }

  private void schedulePoll(List<Integer> groups) {
    controlLoop.schedule(
        backoff.computeNextDelayNanos(),
        () ->
            HealthCollector.collectHealth(
                GetHealth.getDefaultInstance(),
                groups,
                node::routeRequest,
                response -> readOpenCopyShards(response.getHealth())));
  }

  private void readOpenCopyShards(Health health) {
    var _ =
        openCopyShardsReader
            .get()
            .thenAccept(shards -> controlLoop.execute(() -> onHealth(health, shards)));
  }

  private void onHealth(Health health, Optional<Set<Integer>> openCopyShards) {
    List<Finding> findings =
        health.getFindingsList().stream()
            .filter(finding -> isObstacle(finding, openCopyShards))
            .toList();
    if (findings.isEmpty()) {
      obstacle = null;
    } else {
      obstacle = describeFinding(findings.getFirst());
      schedulePoll(findings.stream().map(Finding::getShard).distinct().toList());
    }
  }

  /** Closed streams do not count: each needs only one copy to serve, and repair can take hours. */
  private boolean isObstacle(Finding finding, Optional<Set<Integer>> openCopyShards) {
    boolean lacksBroker = finding.getMissingBrokerIdsList().contains(brokerId);
    return switch (finding.getKind()) {
      case METADATA_UNAVAILABLE ->
          Objects.requireNonNull(node.getMemberStatus())
                  .raftStatusesByGroup()
                  .containsKey(finding.getShard())
              || openCopyShards.map(shards -> shards.contains(finding.getShard())).orElse(true);
      case METADATA_UNDER_REPLICATED, KEYS_UNAVAILABLE, KEYS_UNDER_REPLICATED -> lacksBroker;
      default -> false;
    };
  }

  private static String describeFinding(Finding finding) {
    String group =
        finding.getShard() == ClusterView.ROOT_GROUP
            ? "the registry"
            : "shard " + finding.getShard();
    return switch (finding.getKind()) {
      case METADATA_UNAVAILABLE -> group + " is unavailable";
      case METADATA_UNDER_REPLICATED -> "this broker does not vote in " + group + " yet";
      default -> "this broker does not replicate all of its open streams of " + group + " yet";
    };
  }
}
