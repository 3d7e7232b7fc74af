package io.rangelog.broker.consumergroup;

import com.google.protobuf.ByteString;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.DrainResult;
import io.rangelog.protocol.proto.Filter;
import io.rangelog.protocol.proto.GroupInput;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.RecordSkip;
import io.rangelog.protocol.proto.StoreRewind;
import io.rangelog.protocol.proto.WorkerAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cursor of one group, and which worker owns which keys. */
final class Group {
  private static final int MAX_REWIND_COUNT = 16;
  private static final int MAX_REPLACED_RESET_COUNT = 16;

  /** Stands for every group that was created before feature version 0.4. */
  private static final long LEGACY_INSTANCE_ID = 1;

  private final GroupKey key;
  private final long instanceId;
  private final LongSupplier generations;
  private final TreeMap<Long, GroupMember> workers = new TreeMap<>();

  /** Covers all keys. */
  IntervalMap<Long> positionMap;

  /**
   * Where keys start that the checkpoint store does not hold. Null unless {@link #positionMap} has
   * since become a copy of the store's progress, which a restore of the store may undo.
   */
  @Nullable IntervalMap<Long> startPositions;

  /** Of both position maps. */
  Timeline timeline;

  /** Identifies the token name whose share of the shard's limits it uses, or is 0. */
  long ownerId;

  boolean usesCheckpointStore;

  /** Null until the first worker joins. */
  @Nullable HeaderFilter filter;

  // Both describe a reset that no checkpoint store is known to have applied, or are 0.
  long resetGeneration;
  long resetId;

  /** The latest resets that the pending one has replaced. A backup may have one as pending. */
  private final List<Long> replacedResetIds = new ArrayList<>();

  /** Of the last checkpoint store in which a worker has claimed keys, or 0. */
  long storeId;

  /** The latest resets that have moved the store back, oldest first. */
  private final List<StoreRewind> rewinds = new ArrayList<>();

  final PendingSkips skips = new PendingSkips();
  final Outboxes outboxes = new Outboxes();

  /** The cursor and the filter of each other topic, as a group without workers. */
  final List<Group> furtherInputs = new ArrayList<>();

  /** Lets a new coordinator return their slices to workers that have left. Empty without one. */
  List<GroupMember> workersBeforeLeave = List.of();

  /** Whether some key is in no target or some worker has none. Derived from the workers. */
  private boolean needsTargets;

  private long keyChangeCount;

  Group(GroupKey key, long instanceId, TopicCursor cursor, LongSupplier generations) {
    this.key = key;
    this.instanceId = instanceId;
    this.positionMap = cursor.positions();
    this.timeline = cursor.timeline();
    this.generations = generations;
  }

  static Group fromSnapshot(GroupSnapshot.Group snapshot, LongSupplier generations) {
    TopicCursor cursor = CursorCodec.decode(snapshot.getCursor().toByteArray());
    GroupKey key = new GroupKey(snapshot.getTopicName(), cursor.topicId(), snapshot.getName());
    Group group = new Group(key, snapshot.getInstanceId(), cursor, generations);
    group.usesCheckpointStore = snapshot.getUsesCheckpointStore();
    group.filter = snapshot.getAwaitsFilter() ? null : HeaderFilter.fromProto(snapshot.getFilter());
    group.resetGeneration = snapshot.getResetGeneration();
    group.resetId = snapshot.getResetId();
    group.replacedResetIds.addAll(snapshot.getReplacedResetIdsList());
    group.ownerId = snapshot.getOwnerId();
    group.storeId = snapshot.getStoreId();
    group.rewinds.addAll(snapshot.getRewindsList());
    snapshot.getSkipsList().forEach(group.skips::addSkip);
    if (!snapshot.getStartCursor().isEmpty()) {
      group.startPositions =
          CursorCodec.decode(snapshot.getStartCursor().toByteArray()).positions();
    }
    snapshot
        .getWorkersList()
        .forEach(
            worker -> group.workers.put(worker.getWorkerId(), GroupMember.fromSnapshot(worker)));
    group.workersBeforeLeave =
        snapshot.getWorkersBeforeLeaveList().stream().map(GroupMember::fromSnapshot).toList();
    snapshot
        .getFurtherInputsList()
        .forEach(input -> group.furtherInputs.add(fromSnapshot(input, generations)));
    group.outboxes.loadSnapshot(snapshot.getOutboxes());
    group.updateNeedsTargets();
    return group;
  }

  GroupSnapshot.Group toSnapshot() {
    GroupSnapshot.Group.Builder snapshot = GroupSnapshot.Group.newBuilder();
    encodeFilter().ifPresent(snapshot::setFilter);
    outboxes.toSnapshot().ifPresent(snapshot::setOutboxes);
    return snapshot
        .addAllFurtherInputs(furtherInputs.stream().map(Group::toSnapshot).toList())
        .setAwaitsFilter(filter == null)
        .addAllSkips(skips.listSkips(IntervalSet.ALL))
        .setTopicName(key.topicName())
        .setName(key.name())
        .setInstanceId(instanceId)
        .setOwnerId(ownerId)
        .setCursor(encodePositions(positionMap))
        .setUsesCheckpointStore(usesCheckpointStore)
        .setResetGeneration(resetGeneration)
        .setResetId(resetId)
        .addAllReplacedResetIds(replacedResetIds)
        .setStoreId(storeId)
        .addAllRewinds(rewinds)
        .setStartCursor(startPositions == null ? ByteString.EMPTY : encodePositions(startPositions))
        .addAllWorkers(workers.values().stream().map(GroupMember::toSnapshot).toList())
        .addAllWorkersBeforeLeave(workersBeforeLeave.stream().map(GroupMember::toSnapshot).toList())
        .build();
  }

  /** Returns the group as a restore finds it: all its sessions have ended. */
  GroupSnapshot.Group toBackup() {
    Group copy = fromSnapshot(toSnapshot(), generations);
    workers
        .values()
        .forEach(worker -> copy.outboxes.endSession(worker.workerId(), worker.ownedKeys()));
    return copy.toSnapshot().toBuilder().clearWorkers().clearWorkersBeforeLeave().build();
  }

  StagingTopic getStagingTopic() {
    return new StagingTopic(
        streamInputs().map(input -> input.key.topicName()).toList(), key.name(), getInstanceId());
  }

  /** Counts the workers and the orphaned outboxes, which share their limits. */
  int getSessionCount() {
    return workers.size() + outboxes.getOrphanCount();
  }

  void recordShardLoss() {
    outboxes.recordShardLoss(
        streamInputs()
            .mapToLong(input -> PositionMaps.findMinPosition(input.positionMap))
            .min()
            .orElseThrow());
  }

  /** Returns this group and its further inputs. */
  Stream<Group> streamInputs() {
    return Stream.concat(Stream.of(this), furtherInputs.stream());
  }

  void addInput(GroupInput input) {
    Group added =
        new Group(
            new GroupKey(input.getTopicName(), input.getTopicId(), key.name()),
            instanceId,
            CursorCodec.decode(input.getCursor().toByteArray()),
            generations);
    added.filter = HeaderFilter.fromProto(input.getFilter());
    furtherInputs.add(added);
  }

  /** Returns the steps of all topics. */
  int getTotalStepCount() {
    return streamInputs().mapToInt(Group::getStepCount).sum();
  }

  GroupKey getKey() {
    return key;
  }

  /** Returns what separates this group from others of its name. It is never 0. */
  long getInstanceId() {
    return instanceId == 0 ? LEGACY_INSTANCE_ID : instanceId;
  }

  /** Returns the workers in the order of joining. */
  Collection<GroupMember> getWorkers() {
    return Collections.unmodifiableCollection(workers.values());
  }

  @Nullable GroupMember findWorker(long workerId) {
    return workers.get(workerId);
  }

  /** The coordinator's own heartbeats have no join key. */
  @Nullable GroupMember findSender(GroupRequest.Heartbeat heartbeat) {
    GroupMember worker = workers.get(heartbeat.getWorkerId());
    long joinKey = heartbeat.getJoinKey();
    if (heartbeat.hasOutbox()
        && !outboxes.isOutboxOf(heartbeat.getWorkerId(), heartbeat.getOutbox().getOutboxId())) {
      // A restore has erased the outbox, so its outputs could not be drained.
      return null;
    }
    return worker != null && (joinKey == 0 || joinKey == worker.joinKey()) ? worker : null;
  }

  /** Returns the steps that count against the limits, which thus bound both position maps. */
  int getStepCount() {
    return countSteps(positionMap, startPositions);
  }

  static int countSteps(IntervalMap<Long> positionMap, @Nullable IntervalMap<Long> startPositions) {
    return Math.max(
        positionMap.getStepCount(), startPositions == null ? 0 : startPositions.getStepCount());
  }

  IntervalMap<Long> getStartPositions() {
    return startPositions == null ? positionMap : startPositions;
  }

  @Nullable GroupMember findJoinedWorker(long joinKey) {
    return workers.values().stream()
        .filter(worker -> joinKey != 0 && worker.joinKey() == joinKey)
        .findFirst()
        .orElse(null);
  }

  void startReset(long newResetId) {
    if (resetId != 0) {
      replacedResetIds.add(resetId);
      if (replacedResetIds.size() > MAX_REPLACED_RESET_COUNT) {
        replacedResetIds.removeFirst();
      }
    }
    resetGeneration = generations.getAsLong();
    resetId = newResetId;
  }

  /** Ends the pending reset, if any. {@code replacedCursorHash} is 0 unless it was a rewind. */
  void completeReset(long replacedCursorHash) {
    if (resetGeneration != 0 && replacedCursorHash != 0) {
      rewinds.add(
          StoreRewind.newBuilder()
              .setResetGeneration(resetGeneration)
              .setReplacedCursorHash(replacedCursorHash)
              .build());
      if (rewinds.size() > MAX_REWIND_COUNT) {
        rewinds.removeFirst();
      }
    }
    resetGeneration = 0;
    resetId = 0;
    replacedResetIds.clear();
  }

  /** Rises with each change of the workers or their keys. Not replicated. */
  long getKeyChangeCount() {
    return keyChangeCount;
  }

  boolean needsTargets() {
    return needsTargets;
  }

  boolean hasUntargetedKeys() {
    return needsTargets && !uniteKeys(GroupMember::targetKeys).equals(IntervalSet.ALL);
  }

  /** Returns the target of each of {@link #getWorkers}. */
  List<IntervalSet> getTargets() {
    return workers.values().stream().map(GroupMember::targetKeys).toList();
  }

  boolean isRebalancing() {
    return needsTargets
        || workers.values().stream()
            .anyMatch(worker -> !worker.ownedKeys().equals(worker.targetKeys()));
  }

  long addWorker(long joinKey, String name, int sessionTimeoutMillis) {
    long workerId = generations.getAsLong();
    workers.put(
        workerId,
        new GroupMember(
            workerId,
            joinKey,
            name,
            sessionTimeoutMillis,
            workerId,
            /* cursorSequence= */ 0,
            IntervalSet.EMPTY,
            IntervalSet.EMPTY));
    grantKeys(GroupMember::targetKeys);
    return workerId;
  }

  void removeWorker(long workerId) {
    outboxes.endSession(workerId, Objects.requireNonNull(workers.remove(workerId)).ownedKeys());
    grantKeys(GroupMember::targetKeys);
  }

  void advanceOrphan(GroupSnapshot.Outbox orphan, DrainResult result) {
    outboxes.advanceOrphan(orphan, result);
    grantKeys(GroupMember::targetKeys);
  }

  void releaseKeys(long workerId) {
    GroupMember worker = Objects.requireNonNull(workers.get(workerId));
    IntervalSet keptKeys = worker.ownedKeys().intersect(worker.targetKeys());
    workers.put(
        worker.workerId(), worker.withKeys(generations.getAsLong(), keptKeys, worker.targetKeys()));
    grantKeys(GroupMember::targetKeys);
  }

  /** Gives the worker a new generation for the same keys. */
  void renewGeneration(long workerId) {
    workers.computeIfPresent(
        workerId,
        (_, worker) ->
            worker.withKeys(generations.getAsLong(), worker.ownedKeys(), worker.targetKeys()));
  }

  /** The key's owner gets a new generation, because only that makes it read its assignment. */
  void addSkip(Group input, RecordSkip skip) {
    input.skips.addSkip(skip);
    long keyHash = PendingSkips.hashKey(skip);
    workers.values().stream()
        .filter(worker -> worker.ownedKeys().contains(keyHash))
        .findFirst()
        .ifPresent(owner -> renewGeneration(owner.workerId()));
  }

  void renewGenerations() {
    List.copyOf(workers.keySet()).forEach(this::renewGeneration);
  }

  void setCursorSequence(long workerId, long cursorSequence) {
    workers.computeIfPresent(workerId, (_, worker) -> worker.withCursorSequence(cursorSequence));
  }

  void setTargets(Map<Long, IntervalSet> targetsByWorkerId) {
    grantKeys(worker -> targetsByWorkerId.getOrDefault(worker.workerId(), IntervalSet.EMPTY));
  }

  /** Omits what a worker that has {@code knownGeneration} already knows. */
  WorkerAssignment.Builder createAssignment(GroupMember worker, long knownGeneration) {
    WorkerAssignment.Builder assignment =
        WorkerAssignment.newBuilder()
            .setWorkerId(worker.workerId())
            .setJoinKey(worker.joinKey())
            .setGeneration(worker.generation())
            .setTimeline(timeline.toBytes())
            .setAwaitsKeys(needsTargets || !worker.ownedKeys().containsAll(worker.targetKeys()));
    outboxes.findUnreportedLoss().ifPresent(assignment::setOutputLoss);
    for (Group input : furtherInputs) {
      WorkerAssignment.Input.Builder assigned =
          assignment.addFurtherInputsBuilder().setTimeline(input.timeline.toBytes());
      if (knownGeneration != worker.generation()) {
        assigned
            .setCursor(
                input.encodePositions(
                    PositionMaps.restrictPositions(input.positionMap, worker.ownedKeys())))
            .addAllSkips(input.skips.listSkips(worker.ownedKeys()));
      }
    }
    if (knownGeneration != worker.generation()) {
      assignment
          .setCursor(
              encodePositions(PositionMaps.restrictPositions(positionMap, worker.ownedKeys())))
          .addAllSkips(skips.listSkips(worker.ownedKeys()))
          .addAllRevoked(worker.getRevokedKeys().toProto());
      if (usesCheckpointStore) {
        IntervalSet startKeys = resetGeneration != 0 ? IntervalSet.ALL : worker.ownedKeys();
        assignment
            .setResetGeneration(resetGeneration)
            .setResetId(resetId)
            .addAllReplacedResetIds(replacedResetIds)
            .setStoreId(storeId)
            .addAllRewinds(rewinds)
            .setStartCursor(
                encodePositions(PositionMaps.restrictPositions(getStartPositions(), startKeys)));
      }
    }
    return assignment;
  }

  GroupSummary.Builder createSummary() {
    GroupSummary.Builder summary =
        GroupSummary.newBuilder()
            .setName(key.name())
            .setCursor(encodePositions(positionMap))
            .setUsesCheckpointStore(usesCheckpointStore)
            .addAllPendingSkips(skips.summarizeSkips())
            .setRebalancing(isRebalancing());
    encodeFilter().ifPresent(summary::setFilter);
    for (Group input : furtherInputs) {
      GroupInput.Builder described =
          summary
              .addFurtherInputsBuilder()
              .setTopicName(input.key.topicName())
              .setTopicId(input.key.topicId())
              .setCursor(input.encodePositions(input.positionMap));
      input.encodeFilter().ifPresent(described::setFilter);
    }
    for (GroupMember worker : workers.values()) {
      summary
          .addWorkersBuilder()
          .setName(worker.name())
          .setGeneration(worker.generation())
          .setKeyShare(SliceLayout.computeKeyShare(worker.ownedKeys()))
          .addAllOwnedKeys(worker.ownedKeys().toProto());
    }
    return summary;
  }

  /**
   * Sets each worker's target, and gives it the keys of that target that are neither owned nor
   * held.
   */
  private void grantKeys(Function<GroupMember, IntervalSet> getTarget) {
    keyChangeCount++;
    IntervalSet freeKeys =
        uniteKeys(GroupMember::ownedKeys).union(outboxes.computeHeldKeys()).getComplement();
    for (GroupMember worker : List.copyOf(workers.values())) {
      IntervalSet target = workers.size() == 1 ? IntervalSet.ALL : getTarget.apply(worker);
      if (target.equals(worker.targetKeys())
          && (freeKeys.isEmpty() || target.equals(worker.ownedKeys()))) {
        continue;
      }
      IntervalSet ownedKeys = worker.ownedKeys().union(target.intersect(freeKeys));
      boolean isUnchanged =
          ownedKeys.equals(worker.ownedKeys())
              && ownedKeys.subtract(target).equals(worker.getRevokedKeys());
      long generation = isUnchanged ? worker.generation() : generations.getAsLong();
      workers.put(worker.workerId(), worker.withKeys(generation, ownedKeys, target));
    }
    updateNeedsTargets();
  }

  private void updateNeedsTargets() {
    needsTargets =
        !workers.isEmpty()
            && (!uniteKeys(GroupMember::targetKeys).equals(IntervalSet.ALL)
                || workers.values().stream().anyMatch(worker -> worker.targetKeys().isEmpty()));
  }

  private IntervalSet uniteKeys(Function<GroupMember, IntervalSet> getKeys) {
    return GroupMember.uniteKeys(workers.values(), getKeys);
  }

  private Optional<Filter> encodeFilter() {
    return filter == null || filter.matchesAll() ? Optional.empty() : Optional.of(filter.toProto());
  }

  ByteString encodePositions(IntervalMap<Long> positions) {
    if (positions.isEmpty()) {
      return ByteString.EMPTY;
    }
    int topicNameHash = TopicCursor.hashTopicName(key.topicName());
    return ByteString.copyFrom(
        CursorCodec.encode(new TopicCursor(key.topicId(), topicNameHash, positions, timeline)));
  }
}
