package io.rangelog.broker.consumergroup;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.IdempotencyKeyLog;
import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.broker.consumergroup.proto.GroupCommand;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.Filter;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupStatus;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The replicated state of all groups of one shard. Changes are validated before they get here. */
final class GroupTable {
  private static final int MAX_APPLIED_KEY_COUNT = 4096;

  private final TreeMap<GroupKey, Group> groups = new TreeMap<>(GroupKey.ORDER);

  /** The idempotency keys of the latest changes, whose retries do nothing. */
  private final SequencedSet<Long> appliedKeys = new LinkedHashSet<>();

  /** From feature version 0.4, joins are kept apart, so that they evict no key of an operator. */
  private final SequencedSet<Long> appliedJoinKeys = new LinkedHashSet<>();

  /** The names of the staging topics of deleted groups, until their deletion is confirmed. */
  private final SortedSet<String> obsoleteStagingTopics = new TreeSet<>();

  private final GenerationCounter generations;
  private final GroupLoss loss;
  private final GroupCursors cursors;

  private final GroupUsage usage = new GroupUsage(groups.values());

  /** Of the command that is being applied. */
  private boolean remembersSlices;

  /** Whether all members of the shard have feature version 0.5. */
  private boolean tracksOutputLosses;

  GroupTable(GroupSnapshot snapshot) {
    generations = new GenerationCounter(snapshot);
    loss = new GroupLoss(snapshot);
    cursors = new GroupCursors(generations, usage);
    appliedKeys.addAll(snapshot.getAppliedIdempotencyKeysList());
    appliedJoinKeys.addAll(snapshot.getAppliedJoinKeysList());
    snapshot.getObsoleteStagingTopicsList().forEach(this::addObsoleteStagingTopic);
    snapshot
        .getGroupsList()
        .forEach(group -> addGroup(Group.fromSnapshot(group, generations::createGeneration)));
  }

  GroupSnapshot toSnapshot() {
    return generations
        .toSnapshot()
        .setLossWallClockMillis(loss.getLossMillis())
        .addAllAppliedIdempotencyKeys(appliedKeys)
        .addAllAppliedJoinKeys(appliedJoinKeys)
        .addAllObsoleteStagingTopics(obsoleteStagingTopics)
        .addAllGroups(groups.values().stream().map(Group::toSnapshot).toList())
        .build();
  }

  Collection<Group> getGroups() {
    return Collections.unmodifiableCollection(groups.values());
  }

  @Nullable Group findGroup(GroupKey key) {
    return groups.get(key);
  }

  Set<String> getObsoleteStagingTopics() {
    return Collections.unmodifiableSet(obsoleteStagingTopics);
  }

  GenerationCounter getGenerations() {
    return generations;
  }

  IdempotencyKeyLog getKeyHistory() {
    return new IdempotencyKeyLog(List.copyOf(appliedKeys), MAX_APPLIED_KEY_COUNT);
  }

  GroupLoss getLoss() {
    return loss;
  }

  void trackOutputLosses() {
    tracksOutputLosses = true;
  }

  /** The shard may have forgotten commits of any group. */
  void recordOutputLosses() {
    if (tracksOutputLosses) {
      groups.values().forEach(Group::recordShardLoss);
    }
  }

  List<Outcome> applyCommand(GroupCommand command) {
    remembersSlices = command.getRemembersSlices();
    // Every command of feature version 0.4 has that flag, and no earlier one has.
    usage.setAdmitsCommitsAboveLimit(remembersSlices);
    usage.setMaxStateBytes(command.getMaxStateBytes());
    loss.observeClock(command.getWallClockMillis());
    generations.observeClock(command.getWallClockMillis());
    return command.getChangesList().stream().map(this::applyChange).toList();
  }

  private Outcome applyChange(GroupChange change) {
    GroupKey key = GroupKey.fromChange(change);
    Group group = groups.get(key);
    long idempotencyKey = change.getIdempotencyKey();
    if (appliedKeys.contains(idempotencyKey) || appliedJoinKeys.contains(idempotencyKey)) {
      GroupMember joined = group == null ? null : group.findJoinedWorker(idempotencyKey);
      if (joined != null) {
        return Outcome.createJoined(joined.workerId());
      }
      return change.hasJoin() ? Outcome.FENCED : Outcome.OK;
    }
    Outcome outcome =
        switch (change.getKindCase()) {
          case JOIN -> joinGroup(key, group, change);
          case HEARTBEAT -> applyHeartbeat(group, change.getHeartbeat());
          case RESET ->
              group == null && change.getCreatesGroup()
                  ? createResetGroup(key, change)
                  : resetGroup(group, change.getReset(), change.getResetId());
          case DELETE -> deleteGroup(group);
          case SKIP -> group == null ? Outcome.NOT_FOUND : addSkip(group, change.getSkip());
          case ACKNOWLEDGE_LOSS -> {
            loss.acknowledgeLoss();
            yield Outcome.OK;
          }
          case IMPORT_GROUPS -> importGroups(change.getImportGroups());
          case DROP -> dropGroup(group);
          case TARGETS -> setTargets(group, change.getTargets());
          case OPEN_OUTBOX, DISCARD_OUTPUT, DRAIN ->
              OutboxChanges.applyChange(group, change, usage);
          case FORGET_STAGING_TOPIC -> forgetStagingTopic(change.getForgetStagingTopic());
          // Skipping it would let this member diverge from those that know the change.
          case KIND_NOT_SET -> throw new MalformedDataException("unknown group change: " + change);
        };
    if (outcome.isOk() && group == null && change.hasJoin() && change.getCreatesGroup()) {
      clearStartPositions(Objects.requireNonNull(groups.get(key)));
    }
    if (outcome.isOk() && idempotencyKey != 0) {
      // A change has an instance ID only from feature version 0.4.
      SequencedSet<Long> keys =
          change.hasJoin() && change.getInstanceId() != 0 ? appliedJoinKeys : appliedKeys;
      keys.add(idempotencyKey);
      if (keys.size() > MAX_APPLIED_KEY_COUNT) {
        keys.removeFirst();
      }
    }
    return outcome;
  }

  private Outcome importGroups(GroupSnapshot source) {
    generations.skipTo(source.getLastGeneration());
    // The source may have created groups after its restore point.
    loss.recordLoss();
    loss.requireAcknowledgement();
    source.getGroupsList().stream()
        .map(group -> Group.fromSnapshot(group, generations::createGeneration))
        .filter(group -> !groups.containsKey(group.getKey()))
        .forEach(this::addPossiblyErasedGroup);
    return Outcome.OK;
  }

  private Outcome joinGroup(GroupKey key, @Nullable Group existing, GroupChange change) {
    GroupRequest.Join join = change.getJoin();
    observeGeneration(existing, join.getMaxSeenGeneration());
    if (existing == null && join.getStartCursor().isEmpty()) {
      return Outcome.NOT_FOUND;
    }
    if (join.getInstanceId() != 0
        && (existing == null || existing.getInstanceId() != join.getInstanceId())) {
      return Outcome.createRefusal(
          GroupStatus.GROUP_STATUS_NOT_FOUND,
          "the group that this worker has joined no longer exists; another one may have its name");
    }
    long ownerId =
        existing == null || existing.ownerId == 0 ? change.getOwnerId() : existing.ownerId;
    Outcome capacity = usage.checkNewWorker(ownerId);
    if (!capacity.isOk()) {
      return capacity;
    }
    Group group =
        existing != null
            ? existing
            : new Group(
                key,
                change.getInstanceId(),
                decodeCursor(join.getStartCursor()),
                generations::createGeneration);
    if (existing == null) {
      join.getFurtherInputsList().forEach(group::addInput);
    }
    group.streamInputs().forEach(input -> input.ownerId = ownerId);
    Outcome admission = existing == null ? usage.checkNewGroup(group) : checkNewWorker(group, join);
    if (!admission.isOk()) {
      return admission;
    }
    if (existing == null) {
      addPossiblyErasedGroup(group);
    }
    group.usesCheckpointStore = join.getUsesCheckpointStore();
    group.filter = HeaderFilter.fromProto(join.getFilter());
    usage.addWorkers(1);
    return Outcome.createJoined(
        group.addWorker(
            change.getIdempotencyKey(), join.getWorkerName(), join.getSessionTimeoutMillis()));
  }

  /**
   * The group's start then counts as progress, so a claim refuses the keys that its store lacks.
   */
  private void clearStartPositions(Group group) {
    usage.addSteps(-group.getStepCount());
    group.startPositions = new IntervalMap<>();
    group.startPositions.put(HashInterval.ALL, 0L);
    usage.addSteps(group.getStepCount());
  }

  private static Outcome checkNewWorker(Group group, GroupRequest.Join join) {
    if (group.getSessionCount() >= GroupLimits.MAX_WORKERS_PER_GROUP) {
      return Outcome.createLimitExceeded(GroupLimits.MAX_WORKERS_PER_GROUP, "workers per group");
    }
    if (!group.getWorkers().isEmpty()
        && group.usesCheckpointStore != join.getUsesCheckpointStore()) {
      return Outcome.createRefusal(
          GroupStatus.GROUP_STATUS_OPTIONS_MISMATCH,
          group.usesCheckpointStore
              ? "its workers use a checkpoint store, and this one has none"
              : "its workers use no checkpoint store, and this one has one");
    }
    if (!GroupCursors.hasTopics(group, join.getFurtherInputsList())) {
      return GroupCursors.createTopicsMismatch(group);
    }
    Outcome outcome = checkFilter(group, join.getFilter());
    for (int index = 0; outcome.isOk() && index < group.furtherInputs.size(); index++) {
      outcome =
          checkFilter(group.furtherInputs.get(index), join.getFurtherInputs(index).getFilter());
    }
    return outcome;
  }

  private static Outcome checkFilter(Group group, Filter workerFilter) {
    HeaderFilter filter = HeaderFilter.fromProto(workerFilter);
    if (group.filter != null && !group.filter.equals(filter)) {
      // The worker would skip records that the others need, or get records that they skip.
      return Outcome.createRefusal(
          GroupStatus.GROUP_STATUS_OPTIONS_MISMATCH,
          "its filter is '%s', and this worker's is '%s'; another filter needs another group"
              .formatted(group.filter, filter));
    }
    return Outcome.OK;
  }

  /** A generation that this history has not issued proves that the members' may be too low. */
  private void observeGeneration(@Nullable Group group, long generation) {
    if (generations.skipTo(generation) && group != null) {
      group.renewGenerations();
    }
  }

  private Outcome applyHeartbeat(@Nullable Group group, GroupRequest.Heartbeat heartbeat) {
    observeGeneration(group, heartbeat.getMaxSeenGeneration());
    GroupMember worker = group == null ? null : group.findSender(heartbeat);
    if (group == null || worker == null) {
      return Outcome.FENCED;
    }
    Outcome capacity = usage.checkOutboxProgress(group, heartbeat.getOutbox());
    if (!capacity.isOk()) {
      return capacity;
    }
    Outcome historyOutcome = cursors.matchHistories(group, heartbeat);
    if (!historyOutcome.isOk()) {
      return historyOutcome;
    }
    if (heartbeat.getStoreId() != 0 && heartbeat.getStoreId() != group.storeId) {
      // The progress so far is that of another store, and thus the start of this one.
      group.storeId = heartbeat.getStoreId();
      cursors.setPositions(group, group.timeline, group.positionMap, null);
    }
    Outcome cursorOutcome = cursors.commitCursors(group, worker, heartbeat);
    if (!cursorOutcome.isOk()) {
      return cursorOutcome;
    }
    if (heartbeat.hasOutbox()) {
      usage.changeSessions(group, () -> group.outboxes.advanceOutbox(heartbeat.getOutbox()));
    }
    if (heartbeat.getReportedLossNumber() != 0
        && heartbeat.getEpochId() == generations.getEpochId()) {
      group.outboxes.markLossReported(heartbeat.getReportedLossNumber());
    }
    if (heartbeat.getResetApplied()) {
      group.completeReset(heartbeat.getReplacedCursorHash());
    }
    if (heartbeat.getLeave()) {
      removeWorker(group, worker);
    } else if (needsNewGeneration(heartbeat, worker)) {
      group.renewGeneration(worker.workerId());
    } else if (heartbeat.getRelease() && heartbeat.getGeneration() == worker.generation()) {
      group.releaseKeys(worker.workerId());
    }
    return Outcome.OK;
  }

  private void removeWorker(Group group, GroupMember worker) {
    if (remembersSlices && group.getWorkers().size() > 1 && !worker.targetKeys().isEmpty()) {
      usage.rememberWorkers(group, group.getWorkers());
    }
    usage.changeSessions(group, () -> group.removeWorker(worker.workerId()));
  }

  /** The generation of another epoch may stand for other keys, or be below a previous owner's. */
  boolean needsNewGeneration(GroupRequest.Heartbeat heartbeat, GroupMember worker) {
    return (heartbeat.getJoinKey() != 0 && heartbeat.getEpochId() != generations.getEpochId())
        || (heartbeat.getClaimRefused() && worker.generation() <= heartbeat.getMaxSeenGeneration());
  }

  /** See {@link GroupCursors#needsTimelineLookup}. */
  boolean needsTimelineLookup(GroupKey key, GroupRequest.Heartbeat heartbeat) {
    Group group = groups.get(key);
    return group != null
        && group.findSender(heartbeat) != null
        && cursors.needsTimelineLookup(group, heartbeat);
  }

  private Outcome resetGroup(@Nullable Group group, GroupRequest.Reset reset, long resetId) {
    if (group == null || group.getSessionCount() > 0) {
      return refuseChange(group);
    }
    Outcome outcome = cursors.resetCursors(group, reset);
    if (outcome.isOk()) {
      group.startReset(resetId);
      group.streamInputs().forEach(input -> usage.changeSkips(input, input.skips::clearSkips));
    }
    return outcome;
  }

  private Outcome createResetGroup(GroupKey key, GroupChange change) {
    GroupRequest.Reset reset = change.getReset();
    Group group =
        new Group(
            key,
            change.getInstanceId(),
            decodeCursor(reset.getCursor()),
            generations::createGeneration);
    if (reset.getFurtherInputsCount() > 0) {
      return Outcome.NOT_FOUND;
    }
    Outcome admission = usage.checkNewGroup(group);
    if (!admission.isOk()) {
      return admission;
    }
    addPossiblyErasedGroup(group);
    group.filter = change.getAwaitsFilter() ? null : HeaderFilter.MATCH_ALL;
    return resetGroup(group, reset, change.getResetId());
  }

  private Outcome addSkip(Group group, RecordSkip skip) {
    Group input =
        skip.getInputTopic().isEmpty()
            ? group
            : group.furtherInputs.stream()
                .filter(each -> each.getKey().topicName().equals(skip.getInputTopic()))
                .findFirst()
                .orElse(null);
    if (input == null) {
      return GroupCursors.createTopicsMismatch(group);
    }
    if (PendingSkips.isPassed(skip, input.positionMap, input.timeline)) {
      return Outcome.createRefusal(
          GroupStatus.GROUP_STATUS_ALREADY_COMMITTED,
          "it has committed those records, so nothing was skipped");
    }
    if (input.skips.containsSkip(skip)) {
      return Outcome.OK;
    }
    Outcome outcome = usage.checkNewSkip(input, skip);
    if (outcome.isOk()) {
      usage.changeSkips(input, () -> group.addSkip(input, skip));
    }
    return outcome;
  }

  private Outcome deleteGroup(@Nullable Group group) {
    return group == null || group.getSessionCount() > 0 ? refuseChange(group) : dropGroup(group);
  }

  private Outcome dropGroup(@Nullable Group group) {
    if (group != null && group.outboxes.hasOutputs()) {
      List.copyOf(group.getWorkers()).forEach(worker -> removeWorker(group, worker));
    }
    // Committed outputs outlive their input topic.
    if (group != null && group.outboxes.getOrphanCount() == 0) {
      groups.remove(group.getKey());
      usage.removeGroup(group);
      if (group.outboxes.hasOutputs()) {
        addObsoleteStagingTopic(group.getStagingTopic().formatName());
      }
    }
    return Outcome.OK;
  }

  private void addObsoleteStagingTopic(String name) {
    if (obsoleteStagingTopics.add(name)) {
      usage.addOutboxBytes(Outboxes.estimateHeapBytes(name));
    }
  }

  private Outcome forgetStagingTopic(String name) {
    if (obsoleteStagingTopics.remove(name)) {
      usage.addOutboxBytes(-Outboxes.estimateHeapBytes(name));
    }
    return Outcome.OK;
  }

  private Outcome setTargets(@Nullable Group group, GroupChange.Targets targets) {
    if (group == null) {
      return Outcome.NOT_FOUND;
    }
    Map<Long, IntervalSet> targetsByWorkerId = new HashMap<>();
    for (GroupChange.Targets.Target target : targets.getTargetsList()) {
      targetsByWorkerId.put(target.getWorkerId(), IntervalSet.fromProto(target.getKeysList()));
    }
    group.setTargets(targetsByWorkerId);
    if (targets.getForgetsSlices()
        && targetsByWorkerId.keySet().stream().allMatch(id -> group.findWorker(id) != null)) {
      usage.forgetWorkers(group);
    }
    return Outcome.OK;
  }

  private static Outcome refuseChange(@Nullable Group group) {
    if (group == null) {
      return Outcome.NOT_FOUND;
    }
    return Outcome.createRefusal(
        GroupStatus.GROUP_STATUS_NOT_EMPTY,
        group.getWorkers().isEmpty()
            ? "it has committed outputs that are not published yet; 'group describe' lists the blocked ones"
            : "its worker count is %d; stop the workers first"
                .formatted(group.getWorkers().size()));
  }

  private void addPossiblyErasedGroup(Group group) {
    addGroup(group);
    if (tracksOutputLosses && loss.awaitsAcknowledgement()) {
      group.recordShardLoss();
    }
  }

  private void addGroup(Group group) {
    groups.put(group.getKey(), group);
    usage.addGroup(group);
  }

  private static TopicCursor decodeCursor(ByteString cursor) {
    return CursorCodec.decode(cursor.toByteArray());
  }
}
