package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.ClosureSpans;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.delivery.Ownership;
import io.rangelog.broker.dataplane.delivery.StreamView;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.replica.ReplicaState.Active;
import io.rangelog.broker.dataplane.replica.ReplicaState.Closed;
import io.rangelog.broker.dataplane.replica.ReplicaState.Created;
import io.rangelog.broker.dataplane.replica.ReplicaState.Deleted;
import io.rangelog.broker.dataplane.replica.ReplicaState.Fenced;
import io.rangelog.broker.dataplane.replica.repair.BackupSource;
import io.rangelog.broker.dataplane.replica.repair.BlockRepair;
import io.rangelog.broker.dataplane.replica.repair.RepairTarget;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StoredStream;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.proto.Successor;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.proto.WriteLoss;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy of one stream. {@link ReplicaState} defines its life cycle. */
public final class StreamReplica implements RepairTarget {
  /** The subscribers of a failed replica reach this one within this time after the closing. */
  private static final long SUCCESSOR_TIMEOUT_NANOS = 1_500_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReplica.class);
  private static final long MIN_REPORT_INTERVAL_NANOS = 200_000_000;
  private static final long MAX_REPORT_INTERVAL_NANOS = 2_000_000_000;
  private static final long COMMIT_STORE_INTERVAL_NANOS = 60_000_000_000L;

  /** A restart repeats a {@link LastRecordScan} that ended less than this long before it. */
  private static final long SCAN_REPORT_NANOS = 60_000_000_000L;

  private final ReplicaServices services;
  private final DataContext context;
  private final long streamId;
  private final BlockFetcher fetcher;
  private final ProducerState producerState;

  /** The brokers whose surplus copies are deleted once this one has been read to its end. */
  private final Set<Integer> surplusBrokerIds = new TreeSet<>();

  private StoredStream metadata;
  private ReplicaState state = new Created();
  private @Nullable BlockRepair repair;

  /** Stands in for the leader's after a recovery. Null unless this object has seen every block. */
  private @Nullable LastRecordTracker lastRecords;

  /** Replaces {@link #lastRecords} in a copy that was open at a restart. */
  private List<IntervalPosition> scannedLastRecords = List.of();

  private boolean needsLastRecordScan;
  private long fenceRoundId;
  private long copiedTailPosition;
  private int runningReplayCount;
  private boolean syncRequested;

  private long lastPosition;
  private long lastRecordPosition;
  private long durablePosition;
  private long durableRecordPosition;
  private long recordSizeBytes;
  private long positionBeforeCopy;
  private List<Successor> successors = List.of();

  /** A monotonic time at or after the append of the last record. */
  private long lastRecordNanos;

  // The coordinator is told of a fence or closure only once the writes before it are durable.
  private int stateNumber;
  private int durableStateNumber;
  private long reportIntervalNanos = MIN_REPORT_INTERVAL_NANOS;
  private long nanosSinceReport;
  private long nanosSinceCommitStore;

  private StreamReplica(ReplicaServices services, StoredStream metadata) {
    this.services = services;
    this.context = services.context();
    this.metadata = metadata;
    this.streamId = metadata.getStream().getStreamId();
    this.positionBeforeCopy =
        metadata.hasPositionBeforeCopy() ? metadata.getPositionBeforeCopy() : Long.MAX_VALUE;
    this.lastRecordNanos = context.loop().getMonotonicNanos();
    this.fetcher = new BlockFetcher(this, services);
    this.producerState = services.producerStates().openTopic(getTopicId()).getState();
  }

  /** Creates an empty copy, which is fenced unless it is given a role at once. */
  static StreamReplica create(ReplicaServices services, StreamDescriptor descriptor) {
    StoredStream metadata = ReplicaMetadata.createMetadata(descriptor);
    StreamReplica replica = new StreamReplica(services, metadata);
    replica.lastRecords = new LastRecordTracker();
    // An accepted loss can replace an open marker with a filler.
    replica.lastRecords.openInterval(HashInterval.ALL);
    replica.storeMetadata(metadata);
    return replica;
  }

  /** Creates a copy from the blocks of a damaged stream whose metadata was lost. */
  static StreamReplica adopt(
      ReplicaServices services, StreamDescriptor descriptor, RecoveredStream stream) {
    return recover(
        services,
        new RecoveredStream(
            stream.streamId(),
            // Nothing is known of its blocks until they are verified.
            ReplicaMetadata.createMetadata(descriptor).toBuilder()
                .setBlockUnreadable(true)
                .build()
                .toByteString(),
            stream.lastPosition(),
            stream.lastRecordPosition(),
            stream.sizeBytes(),
            stream.markerSizeBytes(),
            /* damaged= */ true));
  }

  /** Loads a copy at start-up, and resumes its repair or the replay of its producer state. */
  static StreamReplica recover(ReplicaServices services, RecoveredStream stream) {
    StreamReplica replica = load(services, stream);
    StoredStream metadata = replica.metadata;
    if (stream.damaged() && !metadata.getDamaged()) {
      replica.storeMetadata(metadata.toBuilder().setDamaged(true).build());
    }
    if (metadata.getBlockUnreadable()) {
      replica.suspectDamage(BlockBoundary.START);
    } else if (services.context().storage().hasGap(stream.streamId())) {
      replica.onBlockUnreadable();
    }
    if (replica.isClosed()) {
      // The coordinator may not have committed the result of the previous process's scan.
      replica.needsLastRecordScan = metadata.getNeedsLastRecordScan();
      replica.applyClosure();
    }
    return replica;
  }

  /** Creates the object for a copy whose writes are all durable. It has no other effect. */
  static StreamReplica load(ReplicaServices services, RecoveredStream stream) {
    StoredStream metadata = ReplicaMetadata.parseMetadata(stream);
    StreamReplica replica = new StreamReplica(services, metadata);
    replica.setState(metadata.hasClosure() ? new Closed(metadata.getClosure()) : new Fenced(0));
    replica.lastPosition = stream.lastPosition();
    replica.durablePosition = stream.lastPosition();
    replica.lastRecordPosition = stream.lastRecordPosition();
    replica.durableRecordPosition = stream.lastRecordPosition();
    replica.recordSizeBytes = stream.sizeBytes() - stream.markerSizeBytes();
    return replica;
  }

  @Override
  public long getStreamId() {
    return streamId;
  }

  public long getTopicId() {
    return metadata.getStream().getTopicId();
  }

  @Override
  public StreamDescriptor getDescriptor() {
    return metadata.getStream();
  }

  /**
   * Excludes from an open copy the damaged blocks that no intact one follows, as a recovery does.
   */
  long getLastUsablePosition() {
    return !isClosed()
            && repair != null
            && repair.isSourceMissing()
            && repair.getResumePosition() == 0
        ? Math.min(lastPosition, repair.getIntactPosition())
        : lastPosition;
  }

  public StoredStream getMetadata() {
    return metadata;
  }

  /** Stores {@code topic} if it is later than the descriptor's, and returns whether it is. */
  public boolean updateTopic(TopicRecord topic) {
    Optional<StoredStream> updated = ReplicaMetadata.updateTopic(metadata, topic);
    updated.ifPresent(this::storeMetadata);
    return updated.isPresent();
  }

  public ProducerState getProducerState() {
    return producerState;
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
    return switch (state) {
      case Active active -> active.committed().getPosition();
      case Fenced fenced -> fenced.committedPosition();
      case Closed closed -> Math.min(lastPosition, closed.closure().getEndPosition());
      case Created _, Deleted _ -> 0;
    };
  }

  /** Returns the leader or follower, or null once the copy is not active. */
  public @Nullable ReplicaRole getRole() {
    return state instanceof Active active ? active.role() : null;
  }

  /** Appends the next block. It becomes durable with the other writes of this loop pass. */
  public void append(Block block) {
    if (block.getRecordCount() == 0) {
      // Written first, so that no durable block lacks its entries.
      ReplicaMetadata.addMarkers(metadata, block).ifPresent(this::storeMetadata);
    }
    if (state instanceof Fenced || state instanceof Created) {
      recordCopyStart();
    }
    context.storage().append(block);
    if (lastRecords != null) {
      trackLastRecords(lastRecords, block);
    }
    lastPosition = block.getLastPosition();
    lastRecordPosition = block.getLastRecordPosition();
    if (block.getRecordCount() > 0) {
      recordSizeBytes += block.getSizeBytes();
      lastRecordNanos = context.loop().getMonotonicNanos();
    }
    if (state instanceof Active active) {
      active.committed().addUncommitted(block);
      services.syncBatch().addAppendedBytes(block.getSizeBytes());
    }
    requestSync();
  }

  /** Appends a committed block of the backup if it continues this fenced or closed copy. */
  public void appendIfNext(Block block) {
    if (block.getStreamId() == streamId
        && block.getPreviousPosition() == lastPosition
        && (!isClosed() || block.getLastPosition() <= getEndPosition())) {
      append(block);
    }
  }

  /** Has the known damage repaired from {@code backup}, which is then told of the end. */
  public void repairFromBackup(BackupSource backup) {
    if (repair == null) {
      backup.onRepairEnded();
    } else {
      repair.setBackupSource(backup);
    }
  }

  /** Reports that the backup has supplied all that it can through {@code position}. */
  public void finishTailCopy(long position) {
    copiedTailPosition = position;
    reportStatus();
  }

  /** Precedes each copied block, so that none is durable without this position. */
  private void recordCopyStart() {
    positionBeforeCopy = Math.min(positionBeforeCopy, lastPosition);
    if (!metadata.hasPositionBeforeCopy()) {
      storeMetadata(metadata.toBuilder().setPositionBeforeCopy(positionBeforeCopy).build());
    }
  }

  /** Returns the last usable position, without the blocks that were copied while fenced. */
  long getReplicatedPosition() {
    return Math.min(positionBeforeCopy, getLastUsablePosition());
  }

  /** Applies and publishes the held blocks through a position that the leader has committed. */
  public void commit(long position) {
    if (state instanceof Active active) {
      List<Block> blocks = active.committed().applyCommittedBlocks(position);
      if (!blocks.isEmpty()) {
        publishView(active.committed(), active.advancing(), blocks);
      }
    }
  }

  /** Passes, never inline, whether {@code position} was committed before the copy stopped. */
  void awaitCommit(long position, Consumer<Boolean> callback) {
    Consumer<Boolean> deferred = result -> context.loop().execute(() -> callback.accept(result));
    if (state instanceof Active active) {
      active.committed().awaitCommit(position, deferred);
    } else {
      deferred.accept(getCommittedPosition() >= position);
    }
  }

  /** Adds all committed blocks to the producer table, which may otherwise lag by a tick. */
  public void updateProducerTable() {
    if (state instanceof Active active) {
      active.committed().updateProducerTable();
    }
  }

  /** Sets whether subscribers can expect further commits from this copy. */
  public void setAdvancing(boolean value) {
    if (state instanceof Active active && active.advancing() != value) {
      setState(new Active(active.role(), active.committed(), value));
      publishView(active.committed(), value, List.of());
    }
  }

  /** Stops acknowledging, and reports the last position once it is durable. */
  public void fence() {
    if (state instanceof Active active) {
      stopRole();
      stateNumber++;
      requestSync();
      publishView(active.committed(), /* advancing= */ false, List.of());
    }
  }

  /** Fences the copy, and names {@code roundId} in its later statuses unless that is 0. */
  public void fenceForRound(long roundId) {
    fence();
    if (roundId != 0) {
      fenceRoundId = roundId;
    }
  }

  /** Fences the copy, and fetches the blocks through {@code position} that it lacks. */
  public void copyThrough(long position) {
    fence();
    if (!isClosed()) {
      fetcher.fetchThrough(position);
    }
  }

  public void close(StreamDescriptor descriptor, StreamClosure closure, List<Successor> hints) {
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
    StreamDescriptor updated =
        wasClosed ? ReplicaMetadata.retainRecoveryLog(metadata, descriptor) : descriptor;
    if (!wasClosed || (!isOutdated && !updated.equals(getDescriptor()))) {
      StoredStream.Builder builder = metadata.toBuilder();
      if (!wasClosed && lastRecords == null) {
        builder.setNeedsLastRecordScan(true);
      }
      storeMetadata(builder.setStream(updated).setClosure(closure).clearMarkers().build());
    }
    if (!wasClosed) {
      setState(new Closed(closure));
      keepSuccessors(hints);
      needsLastRecordScan = lastRecords == null;
      scannedLastRecords = List.of();
      applyClosure();
      if (repair != null) {
        repair.retryAtNextTick();
      }
    }
  }

  boolean hasSuccessors() {
    return !successors.isEmpty();
  }

  private void keepSuccessors(List<Successor> hints) {
    successors = hints;
    if (!hints.isEmpty()) {
      context.loop().schedule(SUCCESSOR_TIMEOUT_NANOS, () -> successors = List.of());
    }
  }

  /** Reads a complete copy, and then reports that the one of {@code brokerId} is not needed. */
  public void verifyBeforeDeletion(int brokerId) {
    if (!isComplete()) {
      return;
    }
    if (surplusBrokerIds.isEmpty()) {
      suspectDamage(BlockBoundary.START);
    }
    surplusBrokerIds.add(brokerId);
  }

  @Override
  public void reportStatus() {
    if (state instanceof Active || isDeleted() || durableStateNumber != stateNumber) {
      return;
    }
    ReplicaStatus.Builder status = createStatus(getReportedState());
    long position = Math.min(durablePosition, getEndPosition());
    if (repair != null && repair.isSourceMissing()) {
      status.setUnreadablePosition(position).setResumePosition(repair.getResumePosition());
      position = Math.min(position, repair.getIntactPosition());
    }
    if (!isClosed()) {
      WriteLoss loss = context.getWriteLoss(getDescriptor());
      DiskGeneration diskGeneration = context.storage().getDiskGeneration();
      status
          .setLastPosition(position)
          .setFenceRoundId(fenceRoundId)
          .setRolledBack(loss.compareTo(WriteLoss.RESTORED) >= 0)
          .setStoppedAfterIncarnation(
              diskGeneration.containsStopAfter(context.getNamedIncarnation(getDescriptor())))
          .setDiskGenerationId(diskGeneration.getId());
    } else {
      status
          .setOnlyLags(
              !isComplete()
                  && !metadata.getDamaged()
                  && !context.storage().getDiskGeneration().isRolledBack())
          .setLastPosition(position)
          .setSizeBytes(lastRecordPosition > getEndPosition() ? 0 : recordSizeBytes)
          .setIdleNanos(context.loop().getMonotonicNanos() - lastRecordNanos);
    }
    if (isComplete()) {
      status.addAllLastRecords(
          lastRecords == null ? scannedLastRecords : lastRecords.listPositions(HashInterval.ALL));
    }
    if (repair == null && isComplete()) {
      status.addAllSurplusBrokerIds(surplusBrokerIds);
      surplusBrokerIds.clear();
    }
    status.setLastRecordPosition(Math.min(position, durableRecordPosition));
    if (durablePosition == lastPosition) {
      status.setCopiedTailPosition(copiedTailPosition);
    }
    nanosSinceReport = 0;
    services.reportSender().send(status.build());
  }

  void setRole(ReplicaRole newRole) {
    setState(new Active(newRole, new CommittedPrefix(producerState), /* advancing= */ true));
  }

  @Override
  public boolean isClosed() {
    return state instanceof Closed;
  }

  @Override
  public boolean isDeleted() {
    return state instanceof Deleted;
  }

  /** Returns whether the copy is closed and, as far as is known, whole. */
  boolean isComplete() {
    return isClosed() && durablePosition >= getEndPosition() && !metadata.getBlockUnreadable();
  }

  /** Returns whether known damage may have destroyed a block that this copy has acknowledged. */
  boolean hasUnrepairedDamage() {
    return metadata.getBlockUnreadable() || (metadata.getDamaged() && !isComplete());
  }

  /** Returns whether the copy is complete, and the storage has everything that this object has. */
  boolean isUnloadable() {
    return isComplete()
        && repair == null
        && runningReplayCount == 0
        && durableStateNumber == stateNumber
        && durablePosition == lastPosition;
  }

  void publishClosedView() {
    StreamClosure closure = metadata.getClosure();
    boolean holdsAll = lastPosition >= closure.getEndPosition();
    StreamView view =
        new StreamView(
            getTopicId(),
            Ownership.fromSealedRuns(closure.getRunsList()).addSuccessors(successors),
            Math.min(lastPosition, closure.getEndPosition()),
            /* complete= */ holdsAll,
            /* advancing= */ holdsAll);
    services.delivery().publishView(streamId, view, List.of());
  }

  @Override
  public long getEndPosition() {
    return isClosed() ? metadata.getClosure().getEndPosition() : lastPosition;
  }

  @Override
  public boolean isGivenUp(long afterPosition, long throughPosition) {
    return ClosureSpans.isGivenUp(metadata.getClosure(), afterPosition, throughPosition);
  }

  /** Has the copy verified from {@code boundary}, and repaired, beginning with the next tick. */
  void suspectDamage(BlockBoundary boundary) {
    if (repair == null) {
      repair =
          new BlockRepair(
              this,
              services.context(),
              services.transferClient(),
              services.repairBudget(),
              boundary);
    } else {
      repair.addSuspectedDamage(boundary);
    }
  }

  @Override
  public void onBlockUnreadable() {
    fence();
    if (!metadata.getBlockUnreadable()) {
      copiedTailPosition = 0;
      LOGGER.warn("Repairing a damaged block of stream {}", "%016x".formatted(streamId));
      storeMetadata(metadata.toBuilder().setBlockUnreadable(true).build());
    }
  }

  @Override
  public void onRepaired() {
    repair = null;
    if (metadata.getBlockUnreadable()) {
      storeMetadata(metadata.toBuilder().setBlockUnreadable(false).build());
    }
    if (isClosed()) {
      // Restarts a replay that stopped at the unreadable block.
      applyClosure();
    }
    if (!surplusBrokerIds.isEmpty()) {
      reportStatus();
    }
  }

  ReplicaStatus.Builder createStatus(ReplicaStatus.State state) {
    return ReplicaStatus.newBuilder()
        .setStreamId(streamId)
        .setTopicId(getTopicId())
        .setReplicaListVersion(getDescriptor().getReplicaListVersion())
        .setSettingsVersion(getDescriptor().getTopic().getSettingsVersion())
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
    setState(new Deleted());
    context.storage().deleteStream(streamId);
    services.delivery().removeView(streamId);
  }

  boolean hasUncoveredBlocks() {
    return state instanceof Active active && active.committed().hasUncoveredBlocks();
  }

  /** Does nothing once the copy is not active, since it was covered when it stopped. */
  void updateCoverage() {
    if (state instanceof Active active) {
      active.committed().addOpenCoverage();
    }
  }

  void onTick() {
    if (repair != null) {
      repair.onTick();
    }
    if (state instanceof Active active) {
      storeCommitIfDue(active.committed().getPosition());
      active.role().onTick();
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

  /** After a restart, nothing else may prove to a rebuild that these blocks were committed. */
  private void storeCommitIfDue(long position) {
    nanosSinceCommitStore += DataPlaneConfig.TICK_NANOS;
    if (nanosSinceCommitStore >= COMMIT_STORE_INTERVAL_NANOS
        && Math.min(position, lastRecordPosition) > metadata.getCommittedPosition()) {
      nanosSinceCommitStore = 0;
      storeMetadata(metadata.toBuilder().setCommittedPosition(position).build());
    }
  }

  private static void trackLastRecords(LastRecordTracker tracker, Block block) {
    if (block.getRecordCount() > 0) {
      tracker.addBlock(block);
      return;
    }
    for (Marker marker : block.readMarkers()) {
      if (marker.getKind() == Marker.Kind.OPEN) {
        tracker.openInterval(HashInterval.fromProto(marker.getInterval()));
      }
    }
  }

  private void onSynced(long position, long recordPosition, int syncedStateNumber) {
    if (isDeleted()) {
      return;
    }
    boolean advanced = position > durablePosition;
    boolean stateChanged = syncedStateNumber != durableStateNumber;
    durablePosition = position;
    durableRecordPosition = recordPosition;
    durableStateNumber = syncedStateNumber;
    if (state instanceof Active active) {
      if (advanced) {
        active.role().onDurable(position);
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
    // The damage may have removed the copy's creation too.
    boolean predatesDamage = context.getWriteLoss(getDescriptor()) == WriteLoss.DAMAGED;
    return metadata.getDamaged()
            || predatesDamage
            || blockLost
            || !context.isReplicaOf(getDescriptor())
        ? ReplicaStatus.State.UNKNOWN
        : ReplicaStatus.State.FENCED;
  }

  /** Serves what a closed copy holds, and fetches the rest or completes the producer state. */
  private void applyClosure() {
    publishClosedView();
    fetcher.fetchThrough(getEndPosition());
    if (lastPosition >= getEndPosition()) {
      runningReplayCount++;
      new ClosedStreamReplay(
              this,
              metadata.getClosure(),
              context,
              fetcher.isRepair() ? services.repairBudget() : null,
              () -> runningReplayCount--)
          .start();
      if (needsLastRecordScan) {
        needsLastRecordScan = false;
        scanLastRecords(metadata.getClosure());
      }
      context.storage().releaseStream(streamId);
    }
  }

  private void scanLastRecords(StreamClosure closure) {
    runningReplayCount++;
    new LastRecordScan(
            ClosedStreamReplay.createReader(this, closure, context, services.repairBudget()),
            closure,
            lastRecordPosition,
            positions -> {
              // The object stays loaded until then, so that it still owns the metadata.
              context.loop().schedule(SCAN_REPORT_NANOS, () -> finishLastRecordScan(closure));
              if (!positions.isEmpty() && closure.equals(metadata.getClosure())) {
                scannedLastRecords = positions;
                reportStatus();
              }
            })
        .start();
  }

  private void finishLastRecordScan(StreamClosure closure) {
    runningReplayCount--;
    if (!isDeleted()
        && metadata.getNeedsLastRecordScan()
        && closure.equals(metadata.getClosure())) {
      storeMetadata(metadata.toBuilder().clearNeedsLastRecordScan().build());
    }
  }

  private void publishView(CommittedPrefix committed, boolean advancing, List<Block> newBlocks) {
    StreamView view =
        new StreamView(
            getTopicId(),
            committed.getOwnership(),
            committed.getPosition(),
            /* complete= */ false,
            advancing);
    services.delivery().publishView(streamId, view, newBlocks);
  }

  private void stopRole() {
    if (state instanceof Active active) {
      setState(new Fenced(active.committed().getPosition()));
      active.committed().stop();
      active.role().onStopped();
    }
  }

  private void setState(ReplicaState next) {
    if (!state.allowsTransition(next)) {
      throw new IllegalStateException(
          "stream %016x cannot go from %s to %s".formatted(streamId, state, next));
    }
    state = next;
  }

  private void storeMetadata(StoredStream newMetadata) {
    metadata = newMetadata;
    ReplicaMetadata.writeMetadata(context.storage(), metadata);
    stateNumber++;
    requestSync();
  }

  private void requestSync() {
    if (!syncRequested) {
      syncRequested = true;
      services.syncBatch().requestSync(this);
    }
  }
}
