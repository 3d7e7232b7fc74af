package io.rangelog.broker.replica;

import io.rangelog.broker.data.DataContext;
import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.broker.delivery.Ownership;
import io.rangelog.broker.delivery.StreamView;
import io.rangelog.broker.producerstate.ProducerState;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StoredStream;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of one stream.
 *
 * <pre>
 * active --fence--> fenced --close--> closed --delete--> deleted
 * </pre>
 *
 * <p>States may be skipped but never revisited. A copy that is found on disk starts fenced or
 * closed.
 */
public final class StreamReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReplica.class);
  private static final int FORMAT_VERSION = 1;
  private static final long MIN_REPORT_INTERVAL_NANOS = 200_000_000;
  private static final long MAX_REPORT_INTERVAL_NANOS = 2_000_000_000;

  private final ReplicaStore store;
  private final DataContext context;
  private final long streamId;
  private final BlockFetcher fetcher;
  private final CommittedPrefix committed;
  private StoredStream metadata;
  private @Nullable ReplicaRole role;
  private @Nullable BlockRepair repair;
  private boolean deleted;
  private boolean syncRequested;

  private long lastPosition;
  private long lastRecordPosition;
  private long durablePosition;
  private long durableRecordPosition;
  private boolean advancing = true;

  // The coordinator is told of a fence or closure only once the writes before it are durable.
  private int stateNumber;
  private int durableStateNumber;
  private long reportIntervalNanos = MIN_REPORT_INTERVAL_NANOS;
  private long nanosSinceReport;

  private StreamReplica(ReplicaStore store, StoredStream metadata) {
    this.store = store;
    this.context = store.getContext();
    this.metadata = metadata;
    this.streamId = metadata.getStream().getStreamId();
    this.fetcher = new BlockFetcher(this, store);
    this.committed =
        new CommittedPrefix(store.getProducerStates().openTopic(getTopicId()).getState());
  }

  /** Creates an empty copy, which is fenced unless it is given a role at once. */
  static StreamReplica create(ReplicaStore store, StreamDescriptor descriptor) {
    StoredStream metadata = createMetadata(descriptor);
    StreamReplica replica = new StreamReplica(store, metadata);
    replica.storeMetadata(metadata);
    return replica;
  }

  /** Creates a copy from the blocks of a damaged stream whose metadata was lost. */
  static StreamReplica adopt(
      ReplicaStore store, StreamDescriptor descriptor, RecoveredStream stream) {
    return recover(
        store,
        new RecoveredStream(
            stream.streamId(),
            createMetadata(descriptor).toByteString(),
            stream.lastPosition(),
            stream.lastRecordPosition(),
            /* damaged= */ true));
  }

  private static StoredStream createMetadata(StreamDescriptor descriptor) {
    return StoredStream.newBuilder().setFormatVersion(FORMAT_VERSION).setStream(descriptor).build();
  }

  static StreamReplica recover(ReplicaStore store, RecoveredStream stream) {
    StoredStream metadata = Messages.parse(StoredStream.parser(), stream.metadata().toByteArray());
    if (metadata.getFormatVersion() != FORMAT_VERSION) {
      throw new MalformedDataException(
          "stream %016x has unsupported metadata version %d"
              .formatted(stream.streamId(), metadata.getFormatVersion()));
    }
    StreamReplica replica = new StreamReplica(store, metadata);
    replica.lastPosition = stream.lastPosition();
    replica.durablePosition = stream.lastPosition();
    replica.lastRecordPosition = stream.lastRecordPosition();
    replica.durableRecordPosition = stream.lastRecordPosition();
    if (stream.damaged() && !metadata.getDamaged()) {
      replica.storeMetadata(metadata.toBuilder().setDamaged(true).build());
    }
    if (metadata.getBlockUnreadable()) {
      replica.suspectDamage(BlockBoundary.START);
    }
    if (replica.isClosed()) {
      replica.applyClosure();
    }
    return replica;
  }

  public long getStreamId() {
    return streamId;
  }

  public long getTopicId() {
    return metadata.getStream().getTopicId();
  }

  public StreamDescriptor getDescriptor() {
    return metadata.getStream();
  }

  public ProducerState getProducerState() {
    return committed.getProducerState();
  }

  public long getLastPosition() {
    return lastPosition;
  }

  public long getLastRecordPosition() {
    return lastRecordPosition;
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  public long getCommittedPosition() {
    return committed.getPosition();
  }

  /** Returns the leader or follower, or null once the copy is not active. */
  public @Nullable ReplicaRole getRole() {
    return role;
  }

  /** Appends the next block. It becomes durable with the other writes of this loop pass. */
  public void append(Block block) {
    context.storage().append(block);
    lastPosition = block.getLastPosition();
    lastRecordPosition = block.getLastRecordPosition();
    if (role != null) {
      committed.addUncommitted(block);
    }
    store.addAppendedBytes(block.getSizeBytes());
    requestSync();
  }

  /** Applies and publishes the held blocks through a position that the leader has committed. */
  public void commit(long position) {
    if (committed.advance(position)) {
      publishView();
    }
  }

  /** Adds all committed blocks to the producer table, which may otherwise lag by a tick. */
  public void updateProducerTable() {
    committed.updateProducerTable();
  }

  /** Sets whether subscribers can expect further commits from this copy. */
  public void setAdvancing(boolean value) {
    if (advancing != value) {
      advancing = value;
      publishView();
    }
  }

  /** Stops acknowledging, and reports the last position once it is durable. */
  public void fence() {
    if (role != null) {
      stopRole();
      stateNumber++;
      requestSync();
      publishView();
    }
  }

  /** Fences the copy, and fetches the blocks through {@code position} that it lacks. */
  public void copyThrough(long position) {
    fence();
    if (!isClosed()) {
      fetcher.fetchThrough(position);
    }
  }

  public void close(StreamDescriptor descriptor, StreamClosure closure) {
    long closureEpoch = metadata.getClosure().getLossEpoch();
    if (closure.getLossEpoch() < closureEpoch) {
      return;
    }
    // After an accepted data loss, a closure of a later epoch replaces the stored one.
    boolean wasClosed = isClosed() && closure.getLossEpoch() == closureEpoch;
    if (wasClosed && !metadata.getClosure().equals(closure)) {
      throw new IllegalStateException("closure of stream %016x changed".formatted(streamId));
    }
    stopRole();
    boolean isOutdated =
        descriptor.getReplicaListVersion() < getDescriptor().getReplicaListVersion();
    if (!wasClosed || (!isOutdated && !descriptor.equals(getDescriptor()))) {
      storeMetadata(metadata.toBuilder().setStream(descriptor).setClosure(closure).build());
    }
    if (!wasClosed) {
      applyClosure();
    }
  }

  /** Reports the state of a copy that is not active, now or as soon as that state is durable. */
  public void reportStatus() {
    if (role != null || deleted || durableStateNumber != stateNumber) {
      return;
    }
    ReplicaStatus.Builder status = createStatus(getReportedState());
    if (!isClosed()) {
      long position = durablePosition;
      if (repair != null && repair.isSourceMissing()) {
        position = Math.min(position, repair.getIntactPosition());
        status.setUnreadablePosition(durablePosition);
      }
      status
          .setLastPosition(position)
          .setLastRecordPosition(Math.min(position, durableRecordPosition))
          .setLineageId(context.storage().getLineage().getId());
    }
    if (isClosed()) {
      status.setLastPosition(Math.min(durablePosition, getEndPosition()));
    }
    nanosSinceReport = 0;
    store.getReportSender().send(status.build());
  }

  void setRole(ReplicaRole newRole) {
    role = newRole;
  }

  boolean isClosed() {
    return metadata.hasClosure();
  }

  boolean isDeleted() {
    return deleted;
  }

  /** Returns whether the copy is closed and, as far as is known, whole. */
  boolean isComplete() {
    return isClosed() && durablePosition >= getEndPosition() && !metadata.getBlockUnreadable();
  }

  boolean isRepairing() {
    return repair != null;
  }

  /** Returns the position through which this copy's blocks matter. */
  long getEndPosition() {
    return isClosed() ? metadata.getClosure().getEndPosition() : lastPosition;
  }

  /**
   * Lists the other replicas. The leader comes last, because its failure causes most recoveries.
   */
  List<String> listSourceAddresses() {
    return getDescriptor().getReplicasList().reversed().stream()
        .map(Replica::getEndpoint)
        .filter(endpoint -> endpoint.getBrokerId() != context.getBrokerId())
        .map(BrokerEndpoint::getAddress)
        .toList();
  }

  TransferRequest.Builder createFetchRequest(long afterPosition, long throughPosition) {
    TransferRequest.Builder request = TransferRequest.newBuilder();
    request
        .getFetchBlocksBuilder()
        .setStreamId(streamId)
        .setAfterPosition(afterPosition)
        .setThroughPosition(throughPosition);
    return request;
  }

  /** Has the copy verified from {@code boundary}, and repaired, beginning with the next tick. */
  void suspectDamage(BlockBoundary boundary) {
    if (repair == null) {
      repair = new BlockRepair(this, store, boundary);
    } else {
      repair.addSuspectedDamage(boundary);
    }
  }

  /**
   * Fences the copy, so that its stream is closed and the other replicas may be asked for blocks.
   */
  void onBlockUnreadable() {
    fence();
    if (!metadata.getBlockUnreadable()) {
      LOGGER.warn("Repairing a damaged block of stream {}", "%016x".formatted(streamId));
      storeMetadata(metadata.toBuilder().setBlockUnreadable(true).build());
    }
  }

  void onRepaired() {
    repair = null;
    if (metadata.getBlockUnreadable()) {
      storeMetadata(metadata.toBuilder().setBlockUnreadable(false).build());
    }
    if (isClosed()) {
      // Restarts a replay that stopped at the unreadable block.
      applyClosure();
    }
  }

  ReplicaStatus.Builder createStatus(ReplicaStatus.State state) {
    return ReplicaStatus.newBuilder()
        .setStreamId(streamId)
        .setTopicId(getTopicId())
        .setReplicaListVersion(getDescriptor().getReplicaListVersion())
        .setState(state);
  }

  /** Returns the action to run when the writes made so far are durable. */
  Runnable prepareSync() {
    syncRequested = false;
    long position = lastPosition;
    long recordPosition = lastRecordPosition;
    int syncedStateNumber = stateNumber;
    return () -> onSynced(position, recordPosition, syncedStateNumber);
  }

  void delete() {
    stopRole();
    deleted = true;
    context.storage().deleteStream(streamId);
    store.getDelivery().removeView(streamId);
  }

  boolean hasUncoveredBlocks() {
    return committed.hasUncoveredBlocks();
  }

  /** Does nothing once the copy is not active, since it was covered when it stopped. */
  void updateCoverage() {
    committed.addOpenCoverage();
  }

  void onTick() {
    if (repair != null) {
      repair.onTick();
    }
    if (role != null) {
      role.onTick();
      return;
    }
    fetcher.onTick();
    nanosSinceReport += DataPlaneConfig.TICK_NANOS;
    // The coordinator may have changed since the fence, and only this report makes it finish.
    if (nanosSinceReport >= reportIntervalNanos) {
      reportIntervalNanos = Math.min(reportIntervalNanos * 5 / 4, MAX_REPORT_INTERVAL_NANOS);
      reportStatus();
    }
  }

  private void onSynced(long position, long recordPosition, int syncedStateNumber) {
    if (deleted) {
      return;
    }
    boolean advanced = position > durablePosition;
    boolean stateChanged = syncedStateNumber != durableStateNumber;
    durablePosition = position;
    durableRecordPosition = recordPosition;
    durableStateNumber = syncedStateNumber;
    if (role != null) {
      if (advanced) {
        role.onDurable(position);
      }
      return;
    }
    if (advanced) {
      fetcher.onDurable();
      if (isClosed()) {
        applyClosure();
      }
    }
    if (stateChanged || !isClosed() || isComplete()) {
      reportStatus();
    }
  }

  private ReplicaStatus.State getReportedState() {
    if (isClosed()) {
      return isComplete() ? ReplicaStatus.State.COMPLETE : ReplicaStatus.State.INCOMPLETE;
    }
    boolean blockLost = repair != null && repair.isSourceMissing();
    return metadata.getDamaged() || blockLost || !context.isReplicaOf(getDescriptor())
        ? ReplicaStatus.State.UNKNOWN
        : ReplicaStatus.State.FENCED;
  }

  /** Serves what a closed copy holds, and fetches the rest or completes the producer state. */
  private void applyClosure() {
    StreamClosure closure = metadata.getClosure();
    boolean holdsAll = lastPosition >= closure.getEndPosition();
    StreamView view =
        new StreamView(
            Ownership.fromSealedRuns(closure.getRunsList()),
            Math.min(lastPosition, closure.getEndPosition()),
            /* complete= */ holdsAll,
            /* advancing= */ holdsAll);
    store.getDelivery().publishView(streamId, view);
    fetcher.fetchThrough(closure.getEndPosition());
    if (holdsAll) {
      new ClosedStreamReplay(this, closure, context).start();
      context.storage().releaseStream(streamId);
    }
  }

  private void publishView() {
    StreamView view =
        new StreamView(
            committed.getOwnership(),
            committed.getPosition(),
            /* complete= */ false,
            /* advancing= */ advancing && role != null);
    store.getDelivery().publishView(streamId, view);
  }

  private void stopRole() {
    ReplicaRole stoppedRole = role;
    role = null;
    if (stoppedRole != null) {
      committed.stop();
      stoppedRole.onStopped();
    }
  }

  private void storeMetadata(StoredStream newMetadata) {
    metadata = newMetadata;
    context.storage().putStreamMetadata(streamId, metadata.toByteArray());
    stateNumber++;
    requestSync();
  }

  private void requestSync() {
    if (!syncRequested) {
      syncRequested = true;
      store.requestSync(this);
    }
  }
}
