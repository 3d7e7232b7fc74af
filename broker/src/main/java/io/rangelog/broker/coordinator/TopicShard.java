package io.rangelog.broker.coordinator;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.SnapshotCodec;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.protocol.Messages;

/** One member's copy of a topic shard. */
public final class TopicShard implements ShardStateMachine<Effects> {
  private final CoordinatorConfig config;
  private final RangeBudget rangeBudget;
  private ShardMetadata metadata;
  // Negative if the metadata has changed since the ranges were counted.
  private long rangeCount;

  /** All shards of one broker share {@code rangeBudget}. */
  public TopicShard(int shard, CoordinatorConfig config, RangeBudget rangeBudget) {
    this.config = config;
    this.rangeBudget = rangeBudget;
    this.metadata = new ShardMetadata(shard);
    rangeBudget.addShard(shard, this::countRanges);
  }

  /** Returns the live state. {@link #restoreSnapshot} replaces the object. */
  public ShardMetadata getMetadata() {
    return metadata;
  }

  @Override
  public Effects apply(byte[] command) {
    rangeCount = -1;
    return metadata.apply(Messages.parse(Command.parser(), command));
  }

  @Override
  public byte[] createSnapshot() {
    return SnapshotCodec.encode(metadata);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    rangeCount = -1;
    metadata = SnapshotCodec.decode(metadata.getShard(), snapshot);
  }

  @Override
  public ShardCoordinator startCoordinator(ShardContext<Effects> context) {
    TopicCoordinator coordinator = new TopicCoordinator(context, config, metadata, rangeBudget);
    coordinator.start();
    return coordinator;
  }

  private long countRanges() {
    if (rangeCount < 0) {
      rangeCount = metadata.getTopics().stream().mapToLong(Topic::getRangeCount).sum();
    }
    return rangeCount;
  }
}
