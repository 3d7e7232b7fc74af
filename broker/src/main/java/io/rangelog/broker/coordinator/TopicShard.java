package io.rangelog.broker.coordinator;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.SnapshotCodec;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.protocol.Messages;

/** One member's copy of a topic shard. */
public final class TopicShard implements ShardStateMachine<Effects> {
  private final CoordinatorConfig config;
  private ShardMetadata metadata;

  public TopicShard(int shard, CoordinatorConfig config) {
    this.config = config;
    this.metadata = new ShardMetadata(shard);
  }

  /** Returns the live state. {@link #restoreSnapshot} replaces the object. */
  public ShardMetadata getMetadata() {
    return metadata;
  }

  @Override
  public Effects apply(byte[] command) {
    return metadata.apply(Messages.parse(Command.parser(), command));
  }

  @Override
  public byte[] createSnapshot() {
    return SnapshotCodec.encode(metadata);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    metadata = SnapshotCodec.decode(metadata.getShard(), snapshot);
  }

  @Override
  public ShardCoordinator startCoordinator(ShardContext<Effects> context) {
    TopicCoordinator coordinator = new TopicCoordinator(context, config, metadata);
    coordinator.start();
    return coordinator;
  }
}
