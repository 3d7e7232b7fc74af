package io.rangelog.broker;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.node.CatchUpCheck;
import io.rangelog.broker.cluster.node.ClusterNode;
import io.rangelog.broker.cluster.routing.HealthCollector;
import io.rangelog.broker.dataplane.forwarding.ForwardingStatistics;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.broker.security.TokenTraffic;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.bridge.IoLoops;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a broker's state on the loops that own it. Any thread may call it. */
public final class BrokerProbe {
  private final int brokerId;
  private final BrokerRuntime runtime;
  private final IoLoops ioLoops;
  private final ClusterNode clusterNode;
  private final Supplier<@Nullable DataNode> dataNodeSupplier;
  private final @Nullable AccessControl accessControl;

  BrokerProbe(
      int brokerId,
      BrokerRuntime runtime,
      IoLoops ioLoops,
      ClusterNode clusterNode,
      Supplier<@Nullable DataNode> dataNodeSupplier,
      @Nullable AccessControl accessControl) {
    this.accessControl = accessControl;
    this.brokerId = brokerId;
    this.runtime = runtime;
    this.ioLoops = ioLoops;
    this.clusterNode = clusterNode;
    this.dataNodeSupplier = dataNodeSupplier;
  }

  /** The result is empty until the broker has joined a cluster. */
  public CompletableFuture<Optional<MemberStatus>> readMemberStatus() {
    return runOn(
        runtime.controlLoop(),
        callback -> callback.accept(Optional.ofNullable(clusterNode.getMemberStatus())));
  }

  public CatchUpCheck startCatchUpCheck() {
    CatchUpCheck check =
        new CatchUpCheck(
            brokerId, runtime.controlLoop(), clusterNode, this::readShardsWithOpenCopies);
    check.start();
    return check;
  }

  public Optional<ArchiveStore> findArchiveStore() {
    return Optional.ofNullable(runtime.findArchiveStore());
  }

  /** The result has only the topics that {@code token} may see. */
  public Map<TokenTraffic.Flow, Long> sumClientBytes(String token) {
    return accessControl == null ? Map.of() : accessControl.sumClientBytes(token);
  }

  public int getBrokerId() {
    return brokerId;
  }

  /** The result is empty until the disk is registered. */
  public CompletableFuture<Optional<DataStatistics>> readDataStatistics() {
    return runOn(
        ioLoops.getForwardingLoop(),
        callback -> {
          DataNode node = dataNodeSupplier.get();
          if (node == null) {
            callback.accept(Optional.empty());
            return;
          }
          ForwardingStatistics forwarding = node.getForwardingStatistics();
          runtime
              .dataLoop()
              .execute(() -> callback.accept(Optional.of(node.getStatistics(forwarding))));
        });
  }

  /** Completes once the control, data, I/O and delivery loops have each run a task. */
  public CompletableFuture<Void> probeLoops() {
    return CompletableFuture.allOf(
        Stream.of(
                List.of(runtime.controlLoop(), runtime.dataLoop()),
                runtime.ioLoops(),
                runtime.deliveryLoops())
            .flatMap(List::stream)
            .map(loop -> runOn(loop, callback -> callback.accept(loop)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** The result is empty until the broker has joined a cluster. */
  public CompletableFuture<ClusterStatus> readClusterStatus() {
    ControlRequest request =
        ControlRequest.newBuilder()
            .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
            .build();
    return runOn(
        runtime.controlLoop(),
        callback ->
            clusterNode.routeRequest(
                request, response -> callback.accept(response.getClusterStatus())));
  }

  /** Covers the Raft groups that this broker leads, so that each is reported by one broker. */
  public CompletableFuture<Health> readHealth() {
    return runOn(
        runtime.controlLoop(),
        callback ->
            HealthCollector.collectHealth(
                GetHealth.getDefaultInstance(),
                findLedGroups(),
                clusterNode::routeRequest,
                response -> callback.accept(response.getHealth())));
  }

  private List<Integer> findLedGroups() {
    MemberStatus status = clusterNode.getMemberStatus();
    List<Integer> groups = new ArrayList<>();
    if (status != null) {
      MemberId self = new MemberId(brokerId, status.diskId());
      status
          .raftStatusesByGroup()
          .forEach(
              (group, raft) -> {
                if (raft.leader() != null && self.hasSameDisk(raft.leader())) {
                  groups.add(group);
                }
              });
    }
    return groups;
  }

  private CompletableFuture<Optional<Set<Integer>>> readShardsWithOpenCopies() {
    return runOn(
        runtime.dataLoop(),
        callback ->
            callback.accept(
                Optional.ofNullable(dataNodeSupplier.get())
                    .map(DataNode::listShardsWithOpenCopies)));
  }

  private static <T> CompletableFuture<T> runOn(EventLoop loop, Consumer<Consumer<T>> reader) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> reader.accept(result::complete));
    return result;
  }
}
