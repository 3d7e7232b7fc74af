package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.loss.ScopeRebuilder;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.broker.dataplane.producerstate.table.RowBatch;
import io.rangelog.broker.dataplane.producerstate.table.SequencePages;
import io.rangelog.broker.dataplane.replica.ReplicaRole;
import io.rangelog.broker.dataplane.replica.StreamReplica;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamStart;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.protocol.proto.SequencePage;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.LatencyStage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns one stream's records and markers into blocks, and commits them. */
public final class StreamLeader implements ReplicaRole {

  private static final int STALL_DELAY_FACTOR = 3;
  private static final int MAX_STALL_TIMEOUT_FACTOR = 5;

  /** A pending barrier request counts as this many uncommitted bytes, which covers its callback. */
  private static final int HEAP_BYTES_PER_BARRIER_REQUEST = 256;

  private static final Marker BARRIER =
      Marker.newBuilder()
          .setKind(Marker.Kind.BARRIER)
          .setInterval(HashInterval.ALL.toProto())
          .build();

  private final LeaderServices services;
  private final DataContext context;
  private final StreamReplica replica;
  private final LeaderListener listener;
  private final ProducerTable producerTable;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private final LeaderOperations operations;
  private final StateCopies stateCopies;
  private final EndSchedule endSchedule;
  private final ScopeRebuilder scopeRebuilder;
  private final LostStateRule lostStateRule;
  private final RangeLoadMeter loadMeter = new RangeLoadMeter();
  private final PendingSequences pendingSequences;
  private final BlockBuilder blockBuilder;
  private final CompressionStage compressionStage;
  private final Deque<UncommittedBlock> uncommittedBlocks = new ArrayDeque<>();
  private final List<ObjLongConsumer<IntervalSet>> barrierCallbacks = new ArrayList<>();
  private final LeaderReporter reporter;
  private final long[] durablePositions;
  private CommitActions nextBlockActions = new CommitActions();
  private List<Integer> reportedStatelessIds = List.of();
  private long nextBlockStartNanos;
  private long retentionMillis;
  private long recordSizeBytes;
  private long markerSizeBytes;
  private long uncommittedBytes;
  private long nanosSinceCommit;
  private boolean attached;
  private boolean allowsCompression;
  private boolean flushRequested;
  private boolean commitUnsent;
  private DiskAdmission diskAdmission = DiskAdmission.APPEND;
  private boolean refusesProducerIds;
  private long lastCommitDelayNanos;
  private boolean commitsSlow;
  private boolean stalled;
  private boolean stopped;

  public StreamLeader(LeaderServices services, StreamReplica replica, LeaderListener listener) {
    this.services = services;
    this.context = services.context();
    this.replica = replica;
    this.listener = listener;
    this.producerTable = replica.getProducerState().getTable();
    this.pendingSequences = new PendingSequences(replica.getProducerState().getTableId());
    this.scopeRebuilder = services.producerStates().createScopeRebuilder(replica.getTopicId());
    this.blockBuilder = new BlockBuilder(replica.getStreamId());
    this.compressionStage = new CompressionStage(services.compressor());
    this.reporter = new LeaderReporter(services, this, loadMeter);
    this.endSchedule = new EndSchedule(services.clock().wrapLoop(context.loop()), this);
    this.lostStateRule =
        new LostStateRule(
            replica.getProducerState(), context.loop(), endSchedule::getClockPosition);
    List<Replica> replicas = replica.getDescriptor().getReplicasList();
    this.stateCopies =
        new StateCopies(replicas.stream().map(each -> each.getEndpoint().getBrokerId()).toList());
    this.operations =
        new LeaderOperations(
            services, replica.getTopicId(), this, listener, loadMeter, endSchedule, stateCopies);
    this.durablePositions = new long[replicas.size()];
    for (Replica follower : replicas.subList(1, replicas.size())) {
      OutboundReplicationConnection link = services.links().getLink(follower.getEndpoint());
      followers.add(new FollowerProgress(context, this, replica, follower, link));
    }
    services.totals().leaderCount++;
    replica
        .getProducerState()
        .addLeader(
            replica.getStreamId(),
            () ->
                stalled
                    ? IntervalSet.EMPTY
                    : getOpenIntervals().subtract(operations.getReplayWaits().getIntervals()));
  }

  public void onAssign(StreamCommand.Assign assign) {
    boolean retentionExtended = assign.getRetentionMillis() > retentionMillis;
    retentionMillis = Math.max(retentionMillis, assign.getRetentionMillis());
    replica.getProducerState().extendRetention(retentionMillis);
    lostStateRule.acknowledgeLosses(assign.getAcknowledgedOperationId());
    if (!attached) {
      attached = true;
      followers.forEach(FollowerProgress::attach);
    } else if (retentionExtended) {
      followers.forEach(FollowerProgress::sendStart);
    }
    if (assign.getVersion() >= operations.getVersion()) {
      scopeRebuilder.setOperations(assign.getOperationsList());
      allowsCompression = !assign.getForbidsCompression();
    }
    operations.onAssignment(assign.getVersion(), assign.getOperationsList());
    requestReport();
  }

  /** Passes a changed descriptor to the followers. */
  public void resendStart() {
    if (attached) {
      followers.forEach(FollowerProgress::sendStart);
    }
  }

  public long getStreamId() {
    return replica.getStreamId();
  }

  public IntervalSet getOpenIntervals() {
    return operations.getOpenIntervals();
  }

  public IntervalSet getClaimedIntervals() {
    return operations.getClaimedIntervals();
  }

  public IntervalSet getHeldIntervals() {
    return operations.getHeldIntervals();
  }

  /** Returns whether commits have stopped, so that records must be rejected rather than queued. */
  public boolean isStalled() {
    return stalled;
  }

  public ProducerState getProducerState() {
    return replica.getProducerState();
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Gives up the stream, which makes the coordinator recover it. */
  public void stop() {
    replica.fence();
  }

  /**
   * Adds the spans and the lowest unresolved sequence of a section without records to the next
   * record block. No answer depends on their arrival.
   */
  public void addReport(ProducerSummary report) {
    if (producerTable.isSparse(report.producerId())
        && pendingSequences.getNextBlockSummaryBytes() < context.config().maxBlockBytes() / 2) {
      pendingSequences.addReport(report);
    }
  }

  /** Loads what the records of these producers will look up into the CPU cache. */
  public void prefetchProducers(RowBatch batch) {
    producerTable.prefetchRows(batch);
    pendingSequences.prefetchProducers(batch);
  }

  /** Returns whether {@code record} cannot be judged before its keys' history is replayed. */
  public boolean awaitsReplay(IncomingRecord record) {
    return operations.getReplayWaits().mustWait(record, producerTable);
  }

  /** Returns whether {@link #appendRecord} would refuse {@code record}. */
  public boolean refusesRecord(IncomingRecord record) {
    ProducerSummary section = operations.getScopes().getSection(record);
    SequenceStatus status = producerTable.getStatus(section.producerId(), record.sequence);
    return findRefusal(record, section, status) != null;
  }

  /** Returns whether {@link #appendRecord} would answer {@code record} without storing it. */
  public boolean omitsRecord(IncomingRecord record) {
    ProducerSummary section = operations.getScopes().getSection(record);
    SequenceStatus status = producerTable.getStatus(section.producerId(), record.sequence);
    return status == SequenceStatus.STORED || findRefusal(record, section, status) != null;
  }

  /**
   * Appends a record of an open interval unless it is a duplicate, and answers {@code sender}.
   * Returns false if that answer is a refusal.
   */
  public boolean appendRecord(RecordSender sender, IncomingRecord record) {
    ProducerSummary section = operations.getScopes().getSection(record);
    SequenceStatus status =
        operations.getScopes().isEmpty()
            ? record.getStatus(producerTable)
            : producerTable.getStatus(section.producerId(), record.sequence);
    ProduceOutcome refusal = findRefusal(record, section, status);
    if (refusal != null) {
      sender.acknowledge(refusal, record.serial);
      return false;
    }
    if (status == SequenceStatus.STORED) {
      // Only a commit proves that the topic has not been deleted, and the record with it.
      nextBlockActions.addAcknowledgement(sender, ProduceOutcome.DUPLICATE, record.serial);
      requestFlush(record.lingerNanos);
    } else {
      if (status == SequenceStatus.UNKNOWN_PRODUCER
          && !record.established
          && !pendingSequences.containsProducer(section.producerId())) {
        services
            .producerStates()
            .getBudget()
            .getOwners()
            .addProducer(record.ownerId, section.producerId(), context.loop().getMonotonicNanos());
      }
      appendUnstoredRecord(sender, record, section);
    }
    return true;
  }

  /**
   * Returns whether the acceptance of {@code record} also holds for the next record of its section,
   * whatever its key and its new sequence are.
   */
  public boolean acceptsNextRecord(IncomingRecord record) {
    return record.isKnownNew()
        && operations.getScopes().isEmpty()
        && operations.getReplayWaits().isEmpty()
        && !replica.getProducerState().hasLostHistory()
        && !isRefusingRecords()
        && !isSpanBudgetExhausted();
  }

  /** Appends a record for which {@link IncomingRecord#inheritAcceptance} was true. */
  public void appendAcceptedRecord(RecordSender sender, IncomingRecord record) {
    appendUnstoredRecord(sender, record, record.producer);
  }

  private void appendUnstoredRecord(
      RecordSender sender, IncomingRecord record, ProducerSummary section) {
    if (pendingSequences.add(section, record.sequence)) {
      if (blockBuilder.getRecordCount() == 0) {
        nextBlockStartNanos = context.loop().getMonotonicNanos();
      }
      blockBuilder.addRecord(record.keyHash, record.array, record.offset, record.length);
      nextBlockActions.addAcknowledgement(sender, ProduceOutcome.APPENDED, record.serial);
      requestFlush(record.lingerNanos);
      if (isNextBlockFull()) {
        flushRecords();
      }
    } else {
      // The original is not committed yet, and is at the latest in the newest block.
      CommitActions actions =
          blockBuilder.getRecordCount() > 0
              ? nextBlockActions
              : uncommittedBlocks.getLast().actions;
      actions.addAcknowledgement(sender, ProduceOutcome.DUPLICATE, record.serial);
    }
  }

  /** Commits a barrier, then passes the intervals that were open at it, and its position. */
  public void appendBarrier(ObjLongConsumer<IntervalSet> onCommitted) {
    barrierCallbacks.add(onCommitted);
    addUncommittedBytes(HEAP_BYTES_PER_BARRIER_REQUEST);
    requestFlush(/* lingerNanos= */ 0);
  }

  /** After a barrier for {@code intervals}, the page has their earlier records (I5). */
  public SequencePage readSequences(
      ProducerId producerId, long endSequence, IntervalSet intervals) {
    return SequencePages.readPage(
        producerTable, operations.getScopes().listIds(producerId, intervals), endSequence);
  }

  @Override
  public void onDurable(long durablePosition) {
    advanceCommit();
  }

  @Override
  public void onStopped() {
    stopped = true;
    scopeRebuilder.setOperations(List.of());
    services.totals().leaderCount--;
    replica.getProducerState().removeLeader(replica.getStreamId());
    setStalled(true);
    sendCommit();
    followers.forEach(FollowerProgress::detach);
    uncommittedBlocks.clear();
    compressionStage.clear();
    listener.onIntervalsChanged(this);
  }

  @Override
  public void onTick() {
    followers.forEach(FollowerProgress::onTick);
    nanosSinceCommit =
        uncommittedBlocks.isEmpty() ? 0 : nanosSinceCommit + DataPlaneConfig.TICK_NANOS;
    updateStalled();
    if (refusesProducerIds == canAdmitProducer(/* established= */ false)) {
      refusesProducerIds = !refusesProducerIds;
      requestReport();
    }
    reportCommitDelay();
    pendingSequences.releaseUnusedMemory();
    stateCopies.onTick();
    reportStateCopies();
    reporter.onTick(operations.hasUnconfirmedMarker() || diskAdmission == DiskAdmission.STALL);
  }

  private void reportCommitDelay() {
    CommitDelayMonitor monitor = services.totals().getCommitDelays();
    if (!stalled && !uncommittedBlocks.isEmpty()) {
      monitor.recordDelay(
          context.loop().getMonotonicNanos() - uncommittedBlocks.element().cutNanos);
    }
    if (commitsSlow != monitor.isSlow()) {
      commitsSlow = !commitsSlow;
      requestReport();
    }
  }

  LeaderOperations getOperations() {
    return operations;
  }

  /** Returns the last assigned position, which the replica may not have reached yet. */
  long getLastPosition() {
    return blockBuilder.getLastPosition();
  }

  List<FollowerProgress> getFollowers() {
    return followers;
  }

  int getMajoritySize() {
    return durablePositions.length / 2 + 1;
  }

  StreamStart createStart() {
    return StreamStart.newBuilder()
        .setStream(replica.getDescriptor())
        .setRetentionMillis(retentionMillis)
        .build();
  }

  void requestReport() {
    reporter.requestReport();
  }

  void reportStateCopies() {
    if (!stateCopies.listLackingBrokerIds().equals(reportedStatelessIds)) {
      requestReport();
    }
  }

  void flushRecords() {
    if (blockBuilder.getRecordCount() == 0) {
      if (nextBlockActions.hasAcknowledgements()) {
        Block barrier =
            blockBuilder.buildMarkerBlock(endSchedule.getClockPosition(), List.of(BARRIER));
        appendBlock(barrier, nextBlockActions);
        nextBlockActions = new CommitActions();
      }
      return;
    }
    WireWriter summaries = pendingSequences.finishBlock();
    Block block = blockBuilder.buildRecordBlock(endSchedule.getClockPosition(), summaries);
    operations.getLastRecords().addBlock(block);
    loadMeter.addBlock(block);
    services.totals().addBlock(block);
    long nowNanos = context.loop().getMonotonicNanos();
    context
        .loop()
        .recordLatency(
            LatencyStage.LEADER_QUEUE, nowNanos - nextBlockStartNanos, block.getRecordCount());
    appendBlock(block, nextBlockActions);
    nextBlockActions = new CommitActions();
  }

  void appendMarkers(List<Marker> markers, long minPosition, Consumer<Block> onCommitted) {
    Block block = blockBuilder.buildMarkerBlock(minPosition, markers);
    CommitActions actions = new CommitActions();
    actions.addCallback(() -> onCommitted.accept(block));
    appendBlock(block, actions);
  }

  /** Commits what any majority has made durable, whether or not the leader is part of it. */
  void advanceCommit() {
    durablePositions[0] = replica.getDurablePosition();
    for (int i = 0; i < followers.size(); i++) {
      durablePositions[i + 1] = followers.get(i).getAcknowledgedPosition();
    }
    Arrays.sort(durablePositions);
    long position = durablePositions[durablePositions.length - getMajoritySize()];
    if (position <= replica.getCommittedPosition()) {
      return;
    }
    replica.commit(position);
    replica.updateProducerTable();
    commitUnsent = true;
    // One slow sync may be reported in several commits, of which only the first follows a long gap.
    long waitNanos =
        uncommittedBlocks.isEmpty()
            ? 0
            : context.loop().getMonotonicNanos() - uncommittedBlocks.element().cutNanos;
    lastCommitDelayNanos = Math.max(nanosSinceCommit, Math.min(lastCommitDelayNanos, waitNanos));
    nanosSinceCommit = 0;
    updateStalled();
    long nowNanos = context.loop().getMonotonicNanos();
    while (!uncommittedBlocks.isEmpty() && uncommittedBlocks.getFirst().lastPosition <= position) {
      UncommittedBlock committed = uncommittedBlocks.removeFirst();
      context
          .loop()
          .recordLatency(LatencyStage.COMMIT, nowNanos - committed.cutNanos, committed.recordCount);
      addUncommittedBytes(-committed.plainBytes);
      services.totals().committedBytes += committed.plainBytes;
      if (committed.recordCount > 0) {
        pendingSequences.releaseBlock();
        recordSizeBytes += committed.storedBytes;
      } else {
        markerSizeBytes += committed.storedBytes;
      }
      committed.actions.run();
    }
    services.flushPacer().onCommit();
    // The notice shares a socket write with the next block, unless that would delay deliveries.
    if (!flushRequested || !services.flushPacer().isFlushImminent()) {
      sendCommit();
    }
  }

  void onFollowerRefused() {
    long memberCount = 1 + followers.stream().filter(follower -> !follower.isDetached()).count();
    if (memberCount < getMajoritySize()) {
      stop();
    }
  }

  /** Returns the outcome that refuses {@code record}, or null if it is accepted. */
  private @Nullable ProduceOutcome findRefusal(
      IncomingRecord record, ProducerSummary section, SequenceStatus status) {
    if (status == SequenceStatus.STORED) {
      return null;
    }
    if (status == SequenceStatus.STALE
        || producerTable.isExpired(section)
        || operations
            .getScopes()
            .mayHaveExpired(record, producerTable, scopeRebuilder.getExpiredPosition())) {
      return ProduceOutcome.STALE_SEQUENCE;
    }
    if (lostStateRule.mayBeStored(record, section)) {
      return ProduceOutcome.PRODUCER_STATE_LOST;
    }
    if (isRefusingRecords() && !pendingSequences.contains(section.producerId(), record.sequence)) {
      return ProduceOutcome.DISK_FULL;
    }
    if (record.sequence != section.lowestUnresolvedSequence()
        && isSpanBudgetExhausted()
        && producerTable.extendsLargeSet(section.producerId(), record.sequence)
        && !pendingSequences.contains(section.producerId(), record.sequence)) {
      return ProduceOutcome.TOO_MANY_SPANS;
    }
    if (status == SequenceStatus.UNKNOWN_PRODUCER
        && !canAdmitProducer(
            /* established= */ record.established
                || producerTable.containsProducer(record.getProducerId()))
        && !pendingSequences.containsProducer(section.producerId())
        && !canAdmitFromReserve(record.ownerId)) {
      return ProduceOutcome.TOO_MANY_PRODUCERS;
    }
    return null;
  }

  /** Returns whether new records fail, because no majority of the replicas has disk space. */
  private boolean isRefusingRecords() {
    return diskAdmission == DiskAdmission.REFUSE;
  }

  private boolean isSpanBudgetExhausted() {
    // This runs for each record, so it allocates no stream or iterator.
    for (int index = 0; index < followers.size(); index++) {
      if (followers.get(index).getAdmission().spansExhausted()) {
        return true;
      }
    }
    return producerTable.isSpanBudgetExhausted();
  }

  /** Returns whether all replicas have room for the unknown producer of {@code section}. */
  private boolean canAdmitProducer(boolean established) {
    return producerTable.admitsProducer(established)
        && followers.stream()
            .allMatch(
                follower ->
                    follower.getAdmission().admitsProducer(replica.getTopicId(), established));
  }

  /** Returns whether a full topic admits a new ID, because its token has added few. */
  private boolean canAdmitFromReserve(long ownerId) {
    return producerTable.admitsFromReserve(ownerId, context.loop().getMonotonicNanos())
        && followers.stream().allMatch(follower -> follower.getAdmission().hasReserve());
  }

  private boolean isNextBlockFull() {
    return blockBuilder.getRecordCount() == BlockBuilder.MAX_RECORD_COUNT
        || blockBuilder.getRecordBytes() + pendingSequences.getNextBlockSummaryBytes()
            >= context.config().maxBlockBytes();
  }

  private void requestFlush(long lingerNanos) {
    if (!flushRequested) {
      flushRequested = true;
      services.flushPacer().addLeader(this);
    }
    services.flushPacer().requestFlush(lingerNanos);
  }

  private void sendCommit() {
    if (commitUnsent) {
      commitUnsent = false;
      followers.forEach(FollowerProgress::sendCommit);
    }
  }

  void flush() {
    flushRequested = false;
    if (stopped) {
      return;
    }
    sendCommit();
    endSchedule.appendDueMarkers();
    flushRecords();
    if (!barrierCallbacks.isEmpty()) {
      // An interval that ended before the barrier may have newer records on another stream.
      IntervalSet intervals = getOpenIntervals();
      List<ObjLongConsumer<IntervalSet>> callbacks = List.copyOf(barrierCallbacks);
      barrierCallbacks.clear();
      appendMarkers(
          List.of(BARRIER),
          endSchedule.getClockPosition(),
          block -> {
            addUncommittedBytes(-(long) callbacks.size() * HEAP_BYTES_PER_BARRIER_REQUEST);
            callbacks.forEach(c -> c.accept(intervals, block.getLastPosition()));
          });
    }
  }

  private void appendBlock(Block plain, CommitActions actions) {
    endSchedule.checkBlock(plain);
    UncommittedBlock uncommitted =
        new UncommittedBlock(plain, actions, context.loop().getMonotonicNanos());
    uncommittedBlocks.add(uncommitted);
    addUncommittedBytes(uncommitted.plainBytes);
    compressionStage.addBlock(
        plain,
        allowsCompression && context.features().isEnabled(FeatureVersion.V0_5),
        stored -> {
          uncommitted.storedBytes = stored.getSizeBytes();
          replica.append(stored);
          FollowerProgress.sendBlock(context.loop(), stored, followers);
        });
  }

  private void addUncommittedBytes(long deltaBytes) {
    uncommittedBytes += deltaBytes;
    if (!stalled) {
      services.totals().uncommittedBytes += deltaBytes;
    }
  }

  private void updateStalled() {
    int reachableCount = 1;
    for (FollowerProgress follower : followers) {
      reachableCount += follower.isReachable() ? 1 : 0;
    }
    // Half of the budget stays free, so that one stream's backlog does not pause the others.
    boolean backlogged =
        nanosSinceCommit > DataPlaneConfig.TICK_NANOS
            && uncommittedBytes > context.config().maxBufferedBytes() / 2;
    diskAdmission =
        DiskAdmission.evaluateReplicas(
            context.storage().getDiskSpace(), followers, getMajoritySize());
    setStalled(
        reachableCount < getMajoritySize()
            || diskAdmission == DiskAdmission.STALL
            || nanosSinceCommit >= getStallTimeoutNanos()
            || backlogged);
  }

  /** A stall drops the waiting acknowledgements, so slow commits must not all count as stalls. */
  private long getStallTimeoutNanos() {
    long minTimeoutNanos = context.config().stallTimeoutNanos();
    return Math.clamp(
            STALL_DELAY_FACTOR * lastCommitDelayNanos,
            minTimeoutNanos,
            MAX_STALL_TIMEOUT_FACTOR * minTimeoutNanos)
        + context.loop().getTimeoutExtensionNanos();
  }

  private void setStalled(boolean value) {
    if (stalled == value) {
      return;
    }
    stalled = value;
    services.totals().uncommittedBytes += stalled ? -uncommittedBytes : uncommittedBytes;
    replica.setAdvancing(!stalled);
    requestReport();
    if (stalled) {
      Set<RecordSender> senders = new LinkedHashSet<>();
      uncommittedBlocks.forEach(block -> block.actions.drainSenders(senders));
      nextBlockActions.drainSenders(senders);
      listener.onCommitInterrupted(senders, getClaimedIntervals());
    }
  }

  LeaderStatus.Builder createStatus() {
    reportedStatelessIds = stateCopies.listLackingBrokerIds();
    LeaderStatus.Builder status =
        LeaderStatus.newBuilder()
            .setStreamId(replica.getStreamId())
            .setAssignmentVersion(operations.getVersion())
            .addAllCompletions(operations.getCompletions())
            .setSizeBytes(recordSizeBytes)
            .setMarkerSizeBytes(markerSizeBytes)
            .setLastRecordPosition(replica.getLastRecordPosition())
            .setCommittedRecordPosition(
                Math.min(replica.getCommittedPosition(), replica.getLastRecordPosition()))
            .setRefusesProducerIds(refusesProducerIds)
            .setLacksProducerState(scopeRebuilder.lacksProducerState())
            .setProducerStateLost(scopeRebuilder.isProducerStateLost())
            .setLossUnacknowledged(lostStateRule.hasUnacknowledgedLoss(getOpenIntervals()))
            .addAllStatelessBrokerIds(reportedStatelessIds)
            .setCommitsSlow(commitsSlow)
            .setHasQuorum(!stalled);
    for (FollowerProgress follower : followers) {
      if (follower.isFailed()) {
        status.addFailedFollowerBrokerIds(follower.getBrokerId());
      }
    }
    return status;
  }
}
