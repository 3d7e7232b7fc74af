package io.rangelog.broker.consumergroup;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.IdempotencyKeyLog;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.consumergroup.proto.GroupCommand;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.outbox.OutboxDrainer;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds consumer groups to the state machine of a topic shard, in the same Raft log. Group data is
 * in an envelope, whose first byte cannot start a Protobuf message:
 *
 * <pre>
 * int32 0x00475250
 * int8  format version
 * int32 length of the GroupCommand or GroupSnapshot that follows
 * </pre>
 *
 * <p>In a snapshot, the topics' snapshot comes after it. A shard that never had a group or an epoch
 * writes no envelope, so its log and snapshots are those of its topics alone.
 */
public final class GroupShard<R> implements ShardStateMachine<GroupShard.Result<R>> {
  private static final int MAGIC = 0x00475250;
  private static final byte FORMAT_VERSION = 5;
  private static final byte MIN_FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 1 + Integer.BYTES;

  /** The result of a topic command or of a group command. */
  public static final class Result<R> {
    private final @Nullable R topicResult;
    private final List<Outcome> groupOutcomes;

    private Result(@Nullable R topicResult, List<Outcome> groupOutcomes) {
      this.topicResult = topicResult;
      this.groupOutcomes = groupOutcomes;
    }
  }

  private final ShardStateMachine<R> topics;
  private final RequestSender sender;
  private final OutboxDrainer drainer;
  private final LongSupplier getMaxStateBytes;
  private GroupTable table = new GroupTable(GroupSnapshot.getDefaultInstance());

  /** The newest version of any group command so far. */
  private FeatureVersion groupVersion = FeatureVersion.OLDEST;

  /**
   * {@code getMaxStateBytes} limits the heap of the groups while this member is the coordinator.
   */
  public GroupShard(
      ShardStateMachine<R> topics,
      RequestSender sender,
      OutboxDrainer drainer,
      LongSupplier getMaxStateBytes) {
    this.drainer = drainer;
    this.getMaxStateBytes = getMaxStateBytes;
    this.topics = topics;
    this.sender = sender;
  }

  @Override
  public Result<R> apply(byte[] command) {
    if (!hasEnvelope(command)) {
      return new Result<>(topics.apply(command), List.of());
    }
    GroupCommand groupCommand =
        Messages.parse(GroupCommand.parser(), command, HEADER_BYTES, readLength(command));
    setGroupVersion(FeatureVersion.selectNewer(groupVersion, readFeatureVersion(command)));
    if (groupVersion.isAtLeast(FeatureVersion.V0_3)) {
      table.getLoss().requireAcknowledgement();
    }
    return new Result<>(null, table.applyCommand(groupCommand));
  }

  @Override
  public void onEpochStarted(long epochId) {
    table.getGenerations().startEpoch(epochId);
    topics.onEpochStarted(epochId);
  }

  @Override
  public void onClusterRestored(Watermarks watermarks) {
    // A generation above the backup's may be that of a group that the restore has erased.
    if (table.getGenerations().skipTo(watermarks.getGeneration())) {
      table.getLoss().recordLoss();
    }
    table.recordOutputLosses();
    topics.onClusterRestored(watermarks);
  }

  @Override
  public long getLastGeneration() {
    return table.getGenerations().getLastGeneration();
  }

  @Override
  public FeatureVersion getFeatureVersion() {
    return FeatureVersion.selectNewer(groupVersion, topics.getFeatureVersion());
  }

  @Override
  public IdempotencyKeyLog getKeyHistory(ControlRequest request) {
    return request.hasGroupRequest() ? table.getKeyHistory() : topics.getKeyHistory(request);
  }

  @Override
  public void onEntriesLost(long term) {
    // Generations and worker IDs fence commits, so those of the lost entries are skipped.
    table.getGenerations().skipLostGenerations(RaftNode.countElections(term));
    table.getLoss().recordLoss();
    table.recordOutputLosses();
    topics.onEntriesLost(term);
  }

  @Override
  public byte[] createSnapshot() {
    byte[] groupBytes = table.toSnapshot().toByteArray();
    byte[] topicBytes = topics.createSnapshot();
    return groupBytes.length == 0 && groupVersion == FeatureVersion.OLDEST
        ? topicBytes
        : createEnvelope(groupVersion, groupBytes, topicBytes);
  }

  @Override
  public void loadSnapshot(byte[] snapshot) {
    if (!hasEnvelope(snapshot)) {
      table = new GroupTable(GroupSnapshot.getDefaultInstance());
      groupVersion = FeatureVersion.OLDEST;
      topics.loadSnapshot(snapshot);
      return;
    }
    int length = readLength(snapshot);
    table = new GroupTable(Messages.parse(GroupSnapshot.parser(), snapshot, HEADER_BYTES, length));
    setGroupVersion(readFeatureVersion(snapshot));
    topics.loadSnapshot(Arrays.copyOfRange(snapshot, HEADER_BYTES + length, snapshot.length));
  }

  @Override
  public ShardCoordinator startCoordinator(ShardContext<Result<R>> context) {
    UnaryOperator<byte[]> wrapGroupCommand =
        each -> createEnvelope(context.getFeatureVersion(), each, new byte[0]);
    GroupBackup backup = new GroupBackup(context, table, wrapGroupCommand);
    ShardContext<R> topicContext =
        new PartContext<>(
            context,
            backup,
            command -> command,
            result -> Objects.requireNonNull(result.topicResult));
    ShardContext<List<Outcome>> groupContext =
        new PartContext<>(context, backup, wrapGroupCommand, result -> result.groupOutcomes);
    GroupCoordinator groups =
        new GroupCoordinator(groupContext, table, sender, drainer, getMaxStateBytes);
    groups.start();
    return new Coordinators(topics.startCoordinator(topicContext), groups);
  }

  private void setGroupVersion(FeatureVersion version) {
    groupVersion = version;
    if (version.isAtLeast(FeatureVersion.V0_5)) {
      table.trackOutputLosses();
    }
  }

  private static byte[] createEnvelope(
      FeatureVersion version, byte[] groupBytes, byte[] trailingBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + groupBytes.length + trailingBytes.length)
        .putInt(MAGIC)
        .put(getFormatVersion(version))
        .putInt(groupBytes.length)
        .put(groupBytes)
        .put(trailingBytes)
        .array();
  }

  private static boolean hasEnvelope(byte[] bytes) {
    return bytes.length >= HEADER_BYTES && ByteBuffer.wrap(bytes).getInt() == MAGIC;
  }

  private static FeatureVersion readFeatureVersion(byte[] envelope) {
    return FeatureVersion.findNewest(GroupShard::getFormatVersion, envelope[Integer.BYTES]);
  }

  private static byte getFormatVersion(FeatureVersion version) {
    return switch (version) {
      case V0_2 -> 2;
      case V0_3 -> 3;
      case V0_4 -> 4;
      case V0_5 -> FORMAT_VERSION;
    };
  }

  private static int readLength(byte[] envelope) {
    ByteBuffer header = ByteBuffer.wrap(envelope, Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    byte version = header.get();
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "group data has format version %d, expected %d to %d"
              .formatted(version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    return header.getInt();
  }

  /** The shard's context as its topics or its groups see it. */
  private record PartContext<W, P>(
      ShardContext<W> shard,
      GroupBackup backup,
      UnaryOperator<byte[]> wrapCommand,
      Function<W, P> unwrapResult)
      implements ShardContext<P> {
    @Override
    public FeatureVersion getFeatureVersion() {
      return shard.getFeatureVersion();
    }

    @Override
    public long getElectionCount() {
      return shard.getElectionCount();
    }

    @Override
    public EventLoop getLoop() {
      return shard.getLoop();
    }

    @Override
    public long getRestoreId() {
      return shard.getRestoreId();
    }

    @Override
    public int getShardCount() {
      return shard.getShardCount();
    }

    @Override
    public boolean recordAnonymousProducers() {
      return shard.recordAnonymousProducers();
    }

    @Override
    public ByteString exportGroups() {
      return backup.exportGroups();
    }

    @Override
    public void importGroups(ByteString groups, Runnable onApplied) {
      backup.importGroups(groups, onApplied);
    }

    @Override
    public List<BrokerInfo> getBrokers() {
      return shard.getBrokers();
    }

    @Override
    public void propose(byte[] command, Consumer<P> onApplied) {
      shard.propose(
          wrapCommand.apply(command), result -> onApplied.accept(unwrapResult.apply(result)));
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      shard.confirmLeadership(callback);
    }

    @Override
    public void sendReports(int targetShard, StreamReports reports) {
      shard.sendReports(targetShard, reports);
    }

    @Override
    public void sendCommands(int brokerId, StreamCommands commands) {
      shard.sendCommands(brokerId, commands);
    }
  }

  private record Coordinators(ShardCoordinator topics, GroupCoordinator groups)
      implements ShardCoordinator {
    @Override
    public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
      if (request.hasGroupRequest()) {
        groups.onRequest(request, responder);
      } else {
        topics.onRequest(request, response -> groups.completeTopicResponse(response, responder));
      }
    }

    @Override
    public void onReports(StreamReports reports) {
      topics.onReports(reports);
    }

    @Override
    public void onBrokersChanged() {
      topics.onBrokersChanged();
    }

    @Override
    public void stop() {
      groups.stop();
      topics.stop();
    }
  }
}
