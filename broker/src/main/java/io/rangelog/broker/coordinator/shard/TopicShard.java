package io.rangelog.broker.coordinator.shard;

import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.IdempotencyKeyLog;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.loss.ReconcilingCoordinator;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.SnapshotDecoder;
import io.rangelog.broker.metadata.SnapshotEncoder;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.broker.metadata.proto.DeletedTopic;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One member's copy of a topic shard. A large snapshot is restored over many tasks, because the
 * control loop may lead other shards meanwhile. Commands wait behind it, which only a follower's
 * do: whatever reads the state finishes the restore first.
 */
public final class TopicShard implements ShardStateMachine<Effects> {
  private static final int MAX_RESTORE_STEPS_PER_TASK = 2048;

  /** A deferred command counts as one step per this many bytes. */
  private static final int COMMAND_BYTES_PER_STEP = 32;

  private static final long RESTORE_TASK_INTERVAL_NANOS = 1_000_000;
  private static final int MAX_DEFERRED_COMMAND_COUNT = 1 << 20;

  /** A trim visits every topic of the broker. These commands add a few thousand seals at most. */
  private static final int COMMAND_BYTES_PER_SEAL_TRIM = 32 << 10;

  private final CoordinatorConfig config;
  private final RangeBudget rangeBudget;
  private final @Nullable Backups backups;
  private final PollTimer restoreTimer;
  private final ArrayDeque<byte[]> deferredCommands = new ArrayDeque<>();
  private ShardMetadata metadata;
  private int commandBytesSinceTrim;

  /** Set until the snapshot and all deferred commands are in {@link #metadata}. */
  private @Nullable SnapshotDecoder decoder;

  /** Set while the state equals an undecoded snapshot, which Raft stores right after installing. */
  private byte @Nullable [] currentSnapshot;

  // Null if the metadata has changed since it was counted.
  private RangeBudget.@Nullable Usage usage;

  /** All shards of one broker share {@code rangeBudget}. */
  public TopicShard(
      int shard, CoordinatorConfig config, RangeBudget rangeBudget, EventLoop controlLoop) {
    this(shard, config, rangeBudget, controlLoop, /* backups= */ null);
  }

  public TopicShard(
      int shard,
      CoordinatorConfig config,
      RangeBudget rangeBudget,
      EventLoop controlLoop,
      @Nullable Backups backups) {
    this.backups = backups;
    this.config = config;
    this.rangeBudget = rangeBudget;
    this.metadata = new ShardMetadata(shard);
    this.restoreTimer =
        new PollTimer(controlLoop, RESTORE_TASK_INTERVAL_NANOS, this::advanceRestore);
    rangeBudget.addShard(shard, this::getUsage);
    rangeBudget.addSealLogs(shard, () -> metadata.getTopics());
  }

  /** Returns the live state. {@link #loadSnapshot} replaces the object. */
  public ShardMetadata getMetadata() {
    while (decoder != null) {
      advanceRestore();
    }
    return metadata;
  }

  @Override
  public IdempotencyKeyLog getKeyHistory(ControlRequest request) {
    ShardMetadata state = getMetadata();
    // A deleted topic's entry also has the key of its creation.
    return request.hasCreateTopic() || request.hasDeleteTopic()
        ? new IdempotencyKeyLog(
            state.getDeletedTopics().stream().map(DeletedTopic::getTopicId).toList(),
            ShardMetadata.MAX_DELETED_TOPIC_COUNT)
        : new IdempotencyKeyLog(state.listAppliedCallKeys(), ShardMetadata.MAX_APPLIED_CALL_COUNT);
  }

  @Override
  public Effects apply(byte[] command) {
    currentSnapshot = null;
    if (decoder != null && deferredCommands.size() < MAX_DEFERRED_COMMAND_COUNT) {
      deferredCommands.add(command);
      return Effects.createEmpty();
    }
    Effects effects = getMetadata().apply(Messages.parse(Command.parser(), command));
    usage = null;
    commandBytesSinceTrim += command.length;
    if (commandBytesSinceTrim >= COMMAND_BYTES_PER_SEAL_TRIM) {
      commandBytesSinceTrim = 0;
      rangeBudget.trimSealLogs();
    }
    return effects;
  }

  @Override
  public void onEpochStarted(long epochId) {
    getMetadata().startEpoch(epochId);
  }

  @Override
  public void onClusterRestored(Watermarks watermarks) {
    getMetadata().applyClusterRestore(watermarks.getPosition());
    if (watermarks.getRestoreUndetected()) {
      getMetadata().markRestoreUndetected();
    }
    // A fork below the blocks of a broker that was not asked would make cursors repeat them.
    if (watermarks.getCoversAllBrokers()) {
      getMetadata().forkTimeline();
    }
  }

  @Override
  public void onEntriesLost(long term) {
    getMetadata().applyLossOfEntries(RaftNode.countElections(term));
  }

  @Override
  public FeatureVersion getFeatureVersion() {
    return getMetadata().getFeatureVersion();
  }

  @Override
  public byte[] createSnapshot() {
    return currentSnapshot != null
        ? currentSnapshot.clone()
        : SnapshotEncoder.encode(getMetadata());
  }

  @Override
  public void loadSnapshot(byte[] snapshot) {
    decoder = new SnapshotDecoder(metadata.getShard(), snapshot);
    metadata = decoder.getMetadata();
    currentSnapshot = snapshot;
    deferredCommands.clear();
    if (advanceRestore()) {
      restoreTimer.ensureScheduled();
    }
  }

  @Override
  public ShardCoordinator startCoordinator(ShardContext<Effects> context) {
    if (!getMetadata().isReconciling()) {
      return startTopicCoordinator(context);
    }
    ReconcilingCoordinator coordinator =
        new ReconcilingCoordinator(
            context, config, metadata, rangeBudget, backups, () -> startTopicCoordinator(context));
    coordinator.start();
    return coordinator;
  }

  private ShardCoordinator startTopicCoordinator(ShardContext<Effects> context) {
    return new RestorableCoordinator(
        context,
        config,
        getMetadata(),
        rangeBudget,
        backups,
        () -> {
          TopicCoordinator coordinator =
              new TopicCoordinator(context, config, getMetadata(), rangeBudget, backups);
          coordinator.start();
          return coordinator;
        });
  }

  /** Does a bounded part of the restore, and returns whether any is left. */
  private boolean advanceRestore() {
    usage = null;
    for (int stepCount = 0;
        decoder != null && stepCount < MAX_RESTORE_STEPS_PER_TASK;
        stepCount++) {
      if (decoder.decodeNext()) {
        continue;
      }
      byte[] command = deferredCommands.poll();
      if (command != null) {
        metadata.apply(Messages.parse(Command.parser(), command));
        stepCount += command.length / COMMAND_BYTES_PER_STEP;
      } else {
        decoder = null;
        currentSnapshot = null;
      }
    }
    rangeBudget.trimSealLogs();
    return decoder != null;
  }

  private RangeBudget.Usage getUsage() {
    if (usage == null) {
      usage = RangeBudget.Usage.countUsage(metadata.getTopics());
    }
    return usage;
  }
}
