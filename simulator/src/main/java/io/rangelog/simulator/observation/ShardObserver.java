package io.rangelog.simulator.observation;

import io.rangelog.broker.cluster.IdempotencyKeyLog;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.coordinator.shard.TopicShard;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Wraps the topic shards of all brokers. The first member to apply a command updates the model, and
 * every other member must apply the same command at that index.
 */
public final class ShardObserver {
  private final ClusterModel model;
  private final TopicViews views = new TopicViews();
  private final Map<Integer, List<byte[]>> commandsByShard = new HashMap<>();

  public ShardObserver(ClusterModel model) {
    this.model = model;
  }

  public ShardStateMachine<?> observeShard(int brokerId, int shard, TopicShard topicShard) {
    return new ObservedShard<>(
        brokerId,
        shard,
        topicShard,
        () -> views.copyTopics(topicShard),
        () -> topicShard.getMetadata().isReconciling());
  }

  /** Forwards to one member's state machine. Its snapshots carry the count of applied commands. */
  final class ObservedShard<R> implements ShardStateMachine<R> {
    private final int brokerId;
    private final int shard;
    private final ShardStateMachine<R> delegate;
    private final Supplier<List<TopicView>> topics;
    private final BooleanSupplier reconciling;
    private final List<byte[]> committedCommands;
    private int appliedCount;

    ObservedShard(
        int brokerId,
        int shard,
        ShardStateMachine<R> delegate,
        Supplier<List<TopicView>> topics,
        BooleanSupplier reconciling) {
      this.brokerId = brokerId;
      this.shard = shard;
      this.delegate = delegate;
      this.topics = topics;
      this.reconciling = reconciling;
      this.committedCommands = commandsByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
    }

    @Override
    public R apply(byte[] command) {
      R result = delegate.apply(command);
      recordCommand(command);
      return result;
    }

    private void recordCommand(byte[] command) {
      if (appliedCount == committedCommands.size()) {
        committedCommands.add(command.clone());
        // The command that ends a reconciliation also has its rebuild.
        model.updateShard(shard, topics.get());
        model.setReconciling(shard, reconciling.getAsBoolean());
      } else if (!Arrays.equals(committedCommands.get(appliedCount), command)) {
        throw new Violation(
            Property.REPLICA_AGREEMENT,
            "broker %d applied a different command at index %d of shard %d",
            brokerId,
            appliedCount,
            shard);
      }
      appliedCount++;
    }

    @Override
    public void onClusterRestored(Watermarks watermarks) {
      delegate.onClusterRestored(watermarks);
    }

    @Override
    public void onEpochStarted(long epochId) {
      delegate.onEpochStarted(epochId);
      recordCommand(new WireWriter().writeLong(epochId).toByteArray());
    }

    @Override
    public void onEntriesLost(long term) {
      delegate.onEntriesLost(term);
      recordCommand(new WireWriter().writeLong(term).toByteArray());
    }

    @Override
    public FeatureVersion getFeatureVersion() {
      return delegate.getFeatureVersion();
    }

    @Override
    public IdempotencyKeyLog getKeyHistory(ControlRequest request) {
      return delegate.getKeyHistory(request);
    }

    @Override
    public byte[] createSnapshot() {
      return new WireWriter()
          .writeInt(appliedCount)
          .writeBytes(delegate.createSnapshot())
          .toByteArray();
    }

    @Override
    public void loadSnapshot(byte[] snapshot) {
      appliedCount = new WireReader(snapshot).readInt();
      delegate.loadSnapshot(Arrays.copyOfRange(snapshot, Integer.BYTES, snapshot.length));
      model.publish(listener -> listener.onSnapshotRestore(brokerId, shard));
    }

    @Override
    public ShardCoordinator startCoordinator(ShardContext<R> context) {
      checkState();
      model.publish(listener -> listener.onCoordinatorStart(brokerId, shard));
      return ObservedCoordinator.start(model, brokerId, delegate, context);
    }

    /** Detects a snapshot or a command that gives different results on different members. */
    private void checkState() {
      if (appliedCount < committedCommands.size()) {
        return;
      }
      for (TopicView topic : topics.get()) {
        if (!topic.equals(model.getTopic(topic.topicId()))) {
          throw new Violation(
              Property.REPLICA_AGREEMENT,
              "broker %d has %s instead of %s",
              brokerId,
              topic,
              model.getTopic(topic.topicId()));
        }
      }
    }
  }
}
