package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.dataplane.common.CommitCycle;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.ReportSender;
import io.rangelog.broker.dataplane.common.TickSpreader;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.producerstate.ProducerStates;
import io.rangelog.broker.dataplane.replica.repair.RepairBudget;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.protocol.ShardIds;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.proto.WriteLoss;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * All stream copies of a broker. A complete copy is <i>unloaded</i>: only the storage describes it,
 * until a command, a transfer or a subscriber needs it.
 */
public final class ReplicaStore {
  /** Complete copies are reported in turn, so that a Delete that was lost is sent again. */
  private static final long INVENTORY_INTERVAL_NANOS = 10_000_000_000L;

  private static final int INVENTORY_BATCH_SIZE = 512;
  private static final int TARGET_COPY_LIST_BYTES = 256 << 10;
  private static final int COVERAGE_UPDATES_PER_TASK = 16;

  private final DataContext context;
  private final DeliveryService delivery;
  private final ProducerStates producerStates;
  private final ReplicaServices services;
  private final ReportSender reportSender;
  private final DeletionFloors deletionFloors;
  private final Tombstones tombstones;
  private final Map<Long, StreamReplica> loadedReplicasById = new LinkedHashMap<>();

  /** Damaged streams whose metadata was lost. The next command about one supplies it again. */
  private final Map<Long, RecoveredStream> unidentifiedStreamsById = new LinkedHashMap<>();

  private final Map<Long, Integer> streamCountsByTopicId = new HashMap<>();

  /** The streams that were ever unloaded, in reporting order. A deleted one leaves at its turn. */
  private final LongArrayQueue inventoryIds = new LongArrayQueue();

  /** The loaded streams that are in the inventory already. */
  private final Set<Long> reloadedIds = new HashSet<>();

  /** Of the damaged copies that {@link #listCopies} has selected, until they are closed. */
  private final Map<Long, MarkerScanner> markerScannersById = new HashMap<>();

  private @Nullable AccessControl accessControl;
  private volatile boolean areCopiesIntact;
  private long nanosSinceInventory = INVENTORY_INTERVAL_NANOS;

  public ReplicaStore(
      DataContext context,
      DeliveryService delivery,
      ProducerStates producerStates,
      TransferClient transferClient,
      ReportSender reportSender,
      CommitCycle commitCycle) {
    this.context = context;
    this.delivery = delivery;
    this.producerStates = producerStates;
    this.reportSender = reportSender;
    this.deletionFloors =
        new DeletionFloors(context.storage().openStateLog(DeletionFloors.LOG_NAME, context.loop()));
    this.tombstones =
        new Tombstones(context.storage().openStateLog(Tombstones.LOG_NAME, context.loop()));
    this.services =
        new ReplicaServices(
            context,
            delivery,
            producerStates,
            transferClient,
            reportSender,
            new SyncBatch(context, commitCycle),
            new RepairBudget(context.loop(), context.config().repairBytesPerSecond()),
            new CatchUpMonitor(context));
  }

  /** Reports the topic of each stream to {@code control}. Must precede {@link #recoverStreams}. */
  public void setAccessControl(AccessControl control) {
    accessControl = control;
  }

  /** Loads the streams on disk, and reports the open ones so that their recovery starts. */
  public void recoverStreams() {
    context.storage().setDamageListener(this::onDamageSuspected);
    delivery.setViewLoader(this::find);
    for (RecoveredStream stream : context.storage().getRecoveredStreams()) {
      if (stream.damaged() && stream.metadata().isEmpty()) {
        unidentifiedStreamsById.put(stream.streamId(), stream);
        continue;
      }
      StreamReplica replica = register(StreamReplica.recover(services, stream));
      if (!replica.isClosed()) {
        replica.reportStatus();
      } else if (replica.isUnloadable()) {
        unloadReplica(replica);
      }
    }
    producerStates.deleteStoredTopicsExcept(streamCountsByTopicId.keySet());
  }

  /** Returns a copy, after loading it if needed. A complete one is valid until the next tick. */
  public @Nullable StreamReplica find(long streamId) {
    StreamReplica replica = loadedReplicasById.get(streamId);
    return replica != null || unidentifiedStreamsById.containsKey(streamId)
        ? replica
        : reloadReplica(streamId);
  }

  /**
   * Returns the copy of a stream that a coordinator names. An unknown stream is created fenced.
   *
   * @throws MembershipException if the copy with that stream ID belongs to another topic
   */
  public StreamReplica findOrCreateFenced(StreamDescriptor descriptor) {
    StreamReplica replica = find(descriptor.getStreamId());
    if (replica != null) {
      if (replica.getTopicId() != descriptor.getTopicId()) {
        throw new MembershipException(
            ("the data directory holds stream %016x for topic %016x, and the cluster for topic %016x,"
                    + " so it is from another cluster or history; move it away, and start the broker with an empty one")
                .formatted(
                    descriptor.getStreamId(), replica.getTopicId(), descriptor.getTopicId()));
      }
      return replica;
    }
    RecoveredStream unidentified = unidentifiedStreamsById.remove(descriptor.getStreamId());
    if (unidentified == null) {
      return register(StreamReplica.create(services, descriptor));
    }
    return register(StreamReplica.adopt(services, descriptor, unidentified));
  }

  /** Returns the copy of a stream. An unknown stream is created active, if it is safe to. */
  public StreamReplica findOrCreateActive(
      StreamDescriptor descriptor, Function<StreamReplica, ReplicaRole> roleFactory) {
    StreamReplica existing = find(descriptor.getStreamId());
    if (existing != null) {
      return existing;
    }
    boolean mayStart =
        !unidentifiedStreamsById.containsKey(descriptor.getStreamId())
            && context.mayAcknowledge(descriptor)
            && deletionFloors.isAboveFloor(descriptor.getStreamId());
    StreamReplica replica = findOrCreateFenced(descriptor);
    if (mayStart) {
      replica.setRole(roleFactory.apply(replica));
    }
    return replica;
  }

  /** Deletes a copy, unless its broker has been listed again since {@code command} was sent. */
  public void delete(long streamId, StreamCommand.Delete command) {
    if (!command.hasReplicaListVersion()) {
      tombstones.addStream(streamId);
    }
    StreamReplica existing = find(streamId);
    if (existing == null
        || !command.hasReplicaListVersion()
        || existing.getDescriptor().getReplicaListVersion() <= command.getReplicaListVersion()) {
      delete(streamId);
    }
  }

  /**
   * Fences the streams of {@code floorId}'s shard with lower IDs, and reports their highest
   * position.
   */
  public void fenceShard(long floorId) {
    deletionFloors.raiseFloor(floorId);
    LongPredicate isAffected =
        id -> ShardIds.getShard(id) == ShardIds.getShard(floorId) && id < floorId;
    long lastPosition = 0;
    for (StreamReplica replica : List.copyOf(loadedReplicasById.values())) {
      if (isAffected.test(replica.getStreamId())) {
        replica.fence();
        lastPosition = Math.max(lastPosition, replica.getLastPosition());
      }
    }
    for (long streamId : inventoryIds) {
      RecoveredStream stream =
          isAffected.test(streamId) ? context.storage().findStream(streamId) : null;
      lastPosition = Math.max(lastPosition, stream == null ? 0 : stream.lastPosition());
    }
    ReplicaStatus status =
        ReplicaStatus.newBuilder()
            .setStreamId(floorId)
            .setState(ReplicaStatus.State.FENCED)
            .setRestoredStreamId(findRestoredStreamId(floorId))
            .setLastPosition(lastPosition)
            .build();
    context.storage().sync(() -> reportSender.send(status));
  }

  public void recordTopicDeletion(long topicId) {
    tombstones.addTopic(topicId);
  }

  /**
   * Reports one page of the copies that {@link #fenceShard} has fenced for {@code floorId}. While
   * the markers of a damaged one are being read, only a repeated request is answered.
   */
  public void listCopies(long floorId, StreamCommand.ListCopies request) {
    Set<Long> openStreamIds = new HashSet<>(request.getOpenStreamIdsList());
    Set<Long> streamIds = new TreeSet<>(loadedReplicasById.keySet());
    inventoryIds.forEach(streamIds::add);
    streamIds.removeIf(
        id ->
            Long.compareUnsigned(id, request.getAfterStreamId()) <= 0
                || id >= floorId
                || ShardIds.getShard(id) != ShardIds.getShard(floorId));
    CopyList.Builder page =
        CopyList.newBuilder().setFloorId(floorId).setAfterStreamId(request.getAfterStreamId());
    Map<Long, Long> settingsVersionsByTopicId = new HashMap<>();
    boolean scanning = false;
    Iterator<Long> remainingIds = streamIds.iterator();
    for (int sizeBytes = 0; remainingIds.hasNext() && sizeBytes < TARGET_COPY_LIST_BYTES; ) {
      long streamId = remainingIds.next();
      boolean isSelected =
          streamId >= request.getFirstForgottenStreamId()
              || openStreamIds.contains(streamId)
              || ReplicaMetadata.hasRebuildEvidence(
                  context.storage().findStream(streamId), settingsVersionsByTopicId);
      StreamReplica replica = isSelected ? find(streamId) : null;
      if (replica != null) {
        CopyList.Copy.Builder copy = ReplicaMetadata.describeCopy(replica);
        if (!replica.isClosed() && replica.getMetadata().getDamaged()) {
          MarkerScanner scanner =
              markerScannersById.computeIfAbsent(
                  streamId, _ -> new MarkerScanner(context, replica));
          scanning |= !scanner.advanceScan();
          if (scanner.describeMarkers(copy)
              > replica.getMetadata().getMarkers().getEntriesCount()) {
            // The stored recovery log may be older than an open marker, so it excludes no recovery.
            copy.getStreamBuilder()
                .getTopicBuilder()
                .getRecoveryLogBuilder()
                .clearCompleteAfterStreamId();
          }
        }
        page.addCopies(copy);
        sizeBytes += copy.build().getSerializedSize();
      }
    }
    if (scanning) {
      return;
    }
    markerScannersById.values().forEach(MarkerScanner::clearFailure);
    if (!remainingIds.hasNext()) {
      int shard = ShardIds.getShard(floorId);
      tombstones.describeShard(shard, page.setIsLast(true));
      // Damage removes blocks without a deletion.
      if (areCopiesIntact()
          && context.storage().getDiskGeneration().getLossSince(0) != WriteLoss.DAMAGED) {
        page.setMaxDeletedStreamNumber(deletionFloors.getMaxDeletedNumber(shard));
      }
    }
    context.storage().sync(() -> reportSender.send(page.build()));
  }

  private long findRestoredStreamId(long floorId) {
    return Stream.concat(loadedReplicasById.keySet().stream(), inventoryIds.stream())
        .filter(
            id ->
                ShardIds.getShard(id) == ShardIds.getShard(floorId)
                    && id > floorId
                    && context.storage().findStream(id) != null)
        .max(Long::compare)
        .map(this::find)
        .filter(
            replica ->
                replica.getDescriptor().getArchiveGenerationsList().stream()
                    .anyMatch(ArchiveGeneration::hasSource))
        .map(StreamReplica::getStreamId)
        .orElse(0L);
  }

  private void delete(long streamId) {
    deletionFloors.addDeletion(streamId);
    StreamReplica replica = find(streamId);
    if (replica == null) {
      unidentifiedStreamsById.remove(streamId);
      context.storage().deleteStream(streamId);
      return;
    }
    replica.delete();
    if (accessControl != null) {
      accessControl.removeStream(streamId);
    }
    loadedReplicasById.remove(streamId);
    markerScannersById.remove(streamId);
    reloadedIds.remove(streamId);
    if (streamCountsByTopicId.merge(replica.getTopicId(), -1, Integer::sum) == 0) {
      streamCountsByTopicId.remove(replica.getTopicId());
      producerStates.deleteTopic(replica.getTopicId());
    }
    services.syncBatch().requestSync();
  }

  public long countActiveReplicas() {
    return loadedReplicasById.values().stream()
        .filter(replica -> replica.getRole() != null)
        .count();
  }

  public Set<Integer> listShardsWithOpenCopies() {
    return loadedReplicasById.values().stream()
        .filter(replica -> !replica.isClosed())
        .map(replica -> ShardIds.getShard(replica.getStreamId()))
        .collect(Collectors.toSet());
  }

  public int getReplicaCount() {
    return streamCountsByTopicId.values().stream().mapToInt(Integer::intValue).sum();
  }

  public long getAppendedBytes() {
    return services.syncBatch().getAppendedBytes();
  }

  public RepairBudget getRepairBudget() {
    return services.repairBudget();
  }

  /** Returns whether no copy had known damage at the last tick. Any thread may call this. */
  public boolean areCopiesIntact() {
    return areCopiesIntact;
  }

  public void onTick() {
    areCopiesIntact =
        unidentifiedStreamsById.isEmpty()
            && loadedReplicasById.values().stream().noneMatch(StreamReplica::hasUnrepairedDamage);
    services.catchUpMonitor().onTick();
    for (StreamReplica replica : List.copyOf(loadedReplicasById.values())) {
      if (!replica.isUnloadable()) {
        replica.onTick();
      } else if (!replica.hasSuccessors()) {
        unloadReplica(replica);
      }
    }
    TickSpreader.runInGroups(
        context.loop(),
        loadedReplicasById.values().stream().filter(StreamReplica::hasUncoveredBlocks).toList(),
        COVERAGE_UPDATES_PER_TASK,
        StreamReplica::updateCoverage);
    nanosSinceInventory += DataPlaneConfig.TICK_NANOS;
    if (nanosSinceInventory >= INVENTORY_INTERVAL_NANOS) {
      nanosSinceInventory = 0;
      reportInventory();
    }
  }

  ReplicaServices getServices() {
    return services;
  }

  private void onDamageSuspected(long streamId, BlockBoundary boundary) {
    StreamReplica replica = find(streamId);
    if (replica != null) {
      replica.suspectDamage(boundary);
    }
  }

  private StreamReplica register(StreamReplica replica) {
    loadedReplicasById.put(replica.getStreamId(), replica);
    streamCountsByTopicId.merge(replica.getTopicId(), 1, Integer::sum);
    if (accessControl != null) {
      accessControl.addStream(replica.getStreamId(), replica.getTopicId());
    }
    return replica;
  }

  private void unloadReplica(StreamReplica replica) {
    long streamId = replica.getStreamId();
    loadedReplicasById.remove(streamId);
    markerScannersById.remove(streamId);
    delivery.releaseView(streamId);
    if (!reloadedIds.remove(streamId)) {
      inventoryIds.addLong(streamId);
    }
  }

  private @Nullable StreamReplica reloadReplica(long streamId) {
    RecoveredStream stream = context.storage().findStream(streamId);
    if (stream == null) {
      return null;
    }
    StreamReplica replica = StreamReplica.load(services, stream);
    loadedReplicasById.put(streamId, replica);
    reloadedIds.add(streamId);
    replica.publishClosedView();
    return replica;
  }

  private void reportInventory() {
    // No command would follow if the stream was deleted, or moved away, while this broker was down.
    unidentifiedStreamsById.keySet().stream()
        .limit(INVENTORY_BATCH_SIZE)
        .forEach(
            streamId ->
                reportSender.send(
                    ReplicaStatus.newBuilder()
                        .setStreamId(streamId)
                        .setState(ReplicaStatus.State.UNKNOWN)
                        .build()));
    int reportCount = 0;
    for (int i = inventoryIds.size(); i > 0 && reportCount < INVENTORY_BATCH_SIZE; i--) {
      StreamReplica replica = find(inventoryIds.pollLong());
      if (replica != null && replica.isClosed()) {
        replica.reportStatus();
        inventoryIds.addLong(replica.getStreamId());
        reportCount++;
      }
    }
  }
}
