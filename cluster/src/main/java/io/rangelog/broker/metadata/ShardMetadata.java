package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.CheckedDiskGeneration;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.broker.metadata.proto.DeletedTopic;
import io.rangelog.broker.metadata.proto.PendingDeletion;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The replicated state of one topic shard. */
public final class ShardMetadata {
  /** The newest version of commands and snapshots. */
  public static final int FORMAT_VERSION = 6;

  private static final int MIN_FORMAT_VERSION = 1;

  public static final int MAX_DELETED_TOPIC_COUNT = TopicChanges.MAX_DELETED_TOPIC_COUNT;
  public static final int MAX_APPLIED_CALL_COUNT = TopicChanges.MAX_APPLIED_CALL_COUNT;

  private static final int MAX_SKIPPED_RANGE_COUNT = 1024;

  /** Exceeds the streams that the uncommitted commands of one coordinator create. */
  private static final long SKIPPED_STREAM_COUNT_PER_ELECTION = 1 << 14;

  private final int shard;

  final TreeMap<String, Topic> topicsByName = new TreeMap<>();
  final Map<Long, Topic> topicsById = new HashMap<>();
  final Map<Long, Topic> topicsByStreamId = new Long2ObjectHashMap<>();
  final ArrayDeque<DeletedTopic> deletedTopics = new ArrayDeque<>();
  final SequencedSet<Long> appliedCallKeys = new LinkedHashSet<>();
  final TreeMap<Long, CheckedDiskGeneration> checkedDiskGenerationsByDiskId = new TreeMap<>();
  final TreeMap<String, PendingDeletion> pendingDeletionsByName = new TreeMap<>();
  final ReplicaLists replicaLists = new ReplicaLists();
  private final ArchiveLedger archiveLedger = new ArchiveLedger();
  private FeatureVersion featureVersion = FeatureVersion.OLDEST;
  long elapsedNanos;

  /** The latest command's wall clock minus the elapsed time, or 0. */
  long clockOffsetNanos;

  long lastStreamNumber;
  long electionCount;
  long lastOperationId;

  /** The stream number that the latest loss of log entries skipped to, or 0. */
  long lossFloor;

  boolean reconciling;
  long epochId;

  /** The last stream number at the latest restore of the whole cluster, or 0. */
  long restoreStreamNumber;

  /** The highest position that any machine, disk or topic had at that restore. */
  long restorePosition;

  /** The shard is reconciling after a restore, and has served between it and its declaration. */
  boolean restoreUndetected;

  Timeline timeline = Timeline.INITIAL;

  /** The last number of each range of stream numbers that was skipped, by its first. */
  final TreeMap<Long, Long> skippedStreamNumbers = new TreeMap<>();

  public ShardMetadata(int shard) {
    this.shard = shard;
  }

  /** Returns the version of the commands and snapshots that {@code version} writes. */
  public static int getFormatVersion(FeatureVersion version) {
    return switch (version) {
      case V0_2 -> 3;
      case V0_3 -> 4;
      case V0_4 -> 5;
      case V0_5 -> FORMAT_VERSION;
    };
  }

  /**
   * Returns the newest version of any command so far, including one that is being applied. It is
   * equal on all members at the same log index, so it may decide how a change is applied.
   */
  public FeatureVersion getFeatureVersion() {
    return featureVersion;
  }

  public Effects apply(Command command) {
    acceptFormatVersion("command", command.getFormatVersion());
    elapsedNanos = Math.max(elapsedNanos, command.getElapsedNanos());
    observeElectionCount(command.getElectionCount());
    StreamEditor editor = new StreamEditor(this, command.getWallClockNanos());
    TopicChanges topics = new TopicChanges(this, editor);
    SealChanges seals = new SealChanges(this, editor, command.getFormatVersion());
    ClosedStreamChanges history =
        new ClosedStreamChanges(this, editor, command.getWallClockNanos());
    LossChanges losses = new LossChanges(this, editor);
    RebuildChanges rebuilds = new RebuildChanges(this, editor);
    if (command.getFormatVersion() >= 3) {
      losses.observeClock();
    }
    for (Change change : command.getChangesList()) {
      switch (change.getKindCase()) {
        case CREATE_TOPIC -> topics.createTopic(change.getCreateTopic());
        case ALTER_TOPIC -> topics.alterTopic(change.getAlterTopic());
        case DELETE_TOPIC -> topics.deleteTopic(change.getDeleteTopic());
        case ADD_FORCED_REQUEST -> topics.addForcedRequest(change.getAddForcedRequest());
        case ABANDON_FORCED_REQUEST ->
            topics.abandonForcedRequest(change.getAbandonForcedRequest());
        case START_SPLIT_OR_MERGE -> seals.startSplitOrMerge(change.getStartSplitOrMerge());
        case START_HANDOFF -> seals.startHandoff(change.getStartHandoff());
        case DROP_HANDOFF -> seals.dropHandoff(change.getDropHandoff());
        case COMPLETE_OPERATION -> seals.completeOperation(change.getCompleteOperation());
        case RECOVER_STREAM -> seals.recoverStream(change.getRecoverStream());
        case MARK_REPLICA -> history.markReplica(change.getMarkReplica());
        case REPLACE_REPLICAS -> history.replaceReplicas(change.getReplaceReplicas());
        case EXPIRE_STREAM -> history.expireStream(change.getExpireStream());
        case FINISH_DELETION -> topics.finishDeletion(change.getFinishDeletion());
        case TRUNCATE_STREAM -> losses.truncateStream(change.getTruncateStream());
        case RESTORE_TOPIC -> rebuilds.recreateTopic(change.getRestoreTopic());
        case ADOPT_STREAM -> rebuilds.adoptStream(change.getAdoptStream());
        case REOPEN_TOPIC -> rebuilds.reopenTopic(change.getReopenTopic());
        case ACKNOWLEDGE_LOSS -> losses.acknowledgeLosses();
        case FINISH_RECONCILIATION -> {
          reconciling = false;
          restoreUndetected = false;
        }
        case SET_STREAM_SIZE -> history.setStreamSize(change.getSetStreamSize());
        case ARCHIVE -> new ArchiveChanges(this, editor).applyChange(change.getArchive());
        case BACKUP -> new BackupChanges(this, editor).applyChange(change.getBackup());
        case ADVANCE_CLOCK -> {}
        case CHECKED_DISK_GENERATION ->
            checkedDiskGenerationsByDiskId.put(
                change.getCheckedDiskGeneration().getDiskId(), change.getCheckedDiskGeneration());
        // Skipping it would let this member diverge from those that know the change.
        case KIND_NOT_SET -> throw new MalformedDataException("unknown metadata change: " + change);
      }
    }
    return editor.getEffects();
  }

  /** Skips the stream IDs that another history may have used, by as much as the epoch ID rises. */
  public void startEpoch(long newEpochId) {
    skipStreamNumbers(lastStreamNumber + newEpochId - epochId);
    epochId = newEpochId;
  }

  /**
   * Returns the random ID of the present epoch, or 0 in the first. Every restore changes it, and so
   * does a reboot of a majority of the shard's members. Another history may have a higher one.
   */
  public long getEpochId() {
    return epochId;
  }

  /** Records that the streams so far continue from backups, whatever these lack. */
  public void applyClusterRestore(long highestPosition) {
    restorePosition = Math.max(restorePosition, highestPosition);
    restoreStreamNumber = lastStreamNumber;
    if (featureVersion.isAtLeast(FeatureVersion.V0_3)) {
      archiveLedger.startGeneration(Long.hashCode(epochId) | 1, restorePosition);
    }
  }

  /** Follows {@link #applyClusterRestore} if the shard has served before the declaration. */
  public void markRestoreUndetected() {
    restoreUndetected = featureVersion.isAtLeast(FeatureVersion.V0_4);
  }

  /** Returns whether the shard has never had a topic, or been restored. */
  public boolean isUnused() {
    return topicsById.isEmpty() && deletedTopics.isEmpty() && restoreStreamNumber == 0;
  }

  public ArchiveLedger getArchiveLedger() {
    return archiveLedger;
  }

  /**
   * Starts a new timeline. It follows {@link #startEpoch}, and an {@link #applyClusterRestore}
   * whose position is at or above the blocks of all disks.
   */
  public void forkTimeline() {
    for (Topic topic : getTopics()) {
      for (Range range : topic.getRanges()) {
        restorePosition = Math.max(restorePosition, range.segmentStartPosition());
      }
    }
    addFork(restorePosition);
  }

  private void addFork(long position) {
    if (!getFeatureVersion().isAtLeast(FeatureVersion.V0_3)) {
      timeline = timeline.addFork(new Timeline.Fork(Long.hashCode(epochId), position));
    }
  }

  public Timeline getTimeline() {
    return timeline;
  }

  /** Returns the shard's forks with the history of {@code topic}. */
  public Timeline getTimeline(Topic topic) {
    return timeline.withHistory(topic.history);
  }

  public long getRestorePosition() {
    return restorePosition;
  }

  /** Returns whether the whole cluster has been restored since the stream's creation. */
  public boolean precedesClusterRestore(long streamId) {
    return ShardIds.getLocalId(streamId) <= restoreStreamNumber;
  }

  /** Applies the loss of commands that were committed before election {@code electionNumber}. */
  public void applyLossOfEntries(long electionNumber) {
    new LossChanges(this, new StreamEditor(this, /* wallClockNanos= */ 0))
        .startReconciliation(electionNumber);
    // The lost entries may have had forks that cursors still list, and new cursors must not seem to
    // precede those. This fork lowers no position. Entries of commit ab1abc30 have no epoch.
    if (epochId != 0) {
      addFork(Timeline.Fork.LOSS_POSITION);
    }
  }

  /** Repeats the start of the reconciliation above {@code streamNumber}, unless that is used. */
  void raiseLossFloor(long streamNumber) {
    if (streamNumber > lastStreamNumber) {
      // The margin is that of an epoch.
      skipStreamNumbers(streamNumber + (1L << 36));
      new LossChanges(this, new StreamEditor(this, /* wallClockNanos= */ 0))
          .startReconciliation(/* electionNumber= */ 0);
    }
  }

  public long getLastStreamId() {
    return ShardIds.createId(shard, lastStreamNumber);
  }

  /** Returns whether streams may still commit on the strength of commands that were lost. */
  public boolean isReconciling() {
    return reconciling;
  }

  /** Returns an unused stream ID. Lost commands may have affected any stream with a lower one. */
  public long getLossFloorId() {
    return ShardIds.createId(shard, lossFloor);
  }

  /** Returns the lowest stream ID that the latest loss of log entries can have erased. */
  public long getFirstForgottenStreamId() {
    Map.Entry<Long, Long> skipped = skippedStreamNumbers.floorEntry(lossFloor);
    boolean containsFloor = skipped != null && skipped.getValue() >= lossFloor;
    return ShardIds.createId(
        shard, skipped != null && containsFloor ? skipped.getKey() : lossFloor);
  }

  /** Returns the deleted topics whose streams may still commit, in name order. */
  public Collection<PendingDeletion> getPendingDeletions() {
    return Collections.unmodifiableCollection(pendingDeletionsByName.values());
  }

  public @Nullable PendingDeletion findPendingDeletion(String name) {
    return pendingDeletionsByName.get(name);
  }

  public int getShard() {
    return shard;
  }

  /** Returns the monotonic time that the shard's coordinators have accumulated and committed. */
  public long getElapsedNanos() {
    return elapsedNanos;
  }

  /**
   * Returns a process of the disk generation for which the marks of the disk's copies hold, or 0.
   */
  public long getCheckedIncarnation(long diskId) {
    return checkedDiskGenerationsByDiskId
        .getOrDefault(diskId, CheckedDiskGeneration.getDefaultInstance())
        .getIncarnation();
  }

  /** Returns the topics in name order. */
  public Collection<Topic> getTopics() {
    return Collections.unmodifiableCollection(topicsByName.values());
  }

  public @Nullable Topic findTopic(String name) {
    return topicsByName.get(name);
  }

  public @Nullable Topic findTopic(long topicId) {
    return topicsById.get(topicId);
  }

  /** Returns the IDs of the deleted topics of {@code name} that this shard remembers. */
  public List<Long> listPredecessorIds(String name) {
    return deletedTopics.stream()
        .filter(topic -> topic.getName().equals(name))
        .map(DeletedTopic::getTopicId)
        .toList();
  }

  /** Returns the latest deleted topics, the oldest first. */
  public List<DeletedTopic> getDeletedTopics() {
    return List.copyOf(deletedTopics);
  }

  /** Returns the keys of the recent alterations and forced requests, oldest first. */
  public List<Long> listAppliedCallKeys() {
    return List.copyOf(appliedCallKeys);
  }

  /** Returns whether a recent alteration or forced request had {@code idempotencyKey}. */
  public boolean isCallApplied(long idempotencyKey) {
    return appliedCallKeys.contains(idempotencyKey);
  }

  public @Nullable OpenStream findOpenStream(long streamId) {
    Topic topic = topicsByStreamId.get(streamId);
    return topic == null ? null : topic.openStreams.get(streamId);
  }

  public @Nullable ClosedStream findClosedStream(long streamId) {
    Topic topic = topicsByStreamId.get(streamId);
    return topic == null ? null : topic.closedStreams.get(streamId);
  }

  /**
   * Returns whether the stream existed and was deleted. Stream IDs come from a counter, so true is
   * final even if this state is stale. A skipped ID may belong to a stream that a lost command
   * created, whose copies are kept.
   */
  public boolean isStreamDeleted(long streamId) {
    long streamNumber = ShardIds.getLocalId(streamId);
    Map.Entry<Long, Long> skipped = skippedStreamNumbers.floorEntry(streamNumber);
    return ShardIds.getShard(streamId) == shard
        && (skipped == null || streamNumber > skipped.getValue())
        && streamNumber >= 1
        && streamNumber <= lastStreamNumber
        && !topicsByStreamId.containsKey(streamId);
  }

  private void skipStreamNumbers(long lastSkippedNumber) {
    Map.Entry<Long, Long> previous = skippedStreamNumbers.lastEntry();
    boolean isAdjacent = previous != null && previous.getValue() == lastStreamNumber;
    skippedStreamNumbers.put(
        previous != null && isAdjacent ? previous.getKey() : lastStreamNumber + 1,
        lastSkippedNumber);
    if (skippedStreamNumbers.size() > MAX_SKIPPED_RANGE_COUNT) {
      skippedStreamNumbers.pollFirstEntry();
    }
    lastStreamNumber = lastSkippedNumber;
  }

  /**
   * Gives each term stream IDs of its own. An accepted loss may commit the last commands of a
   * deposed coordinator, while disks hold the streams that its successor created instead.
   */
  private void observeElectionCount(long count) {
    if (electionCount != 0 && count > electionCount) {
      lastStreamNumber += (count - electionCount) * SKIPPED_STREAM_COUNT_PER_ELECTION;
    }
    electionCount = count;
  }

  void addTopic(Topic topic) {
    topicsByName.put(topic.getName(), topic);
    topicsById.put(topic.getTopicId(), topic);
  }

  void acceptFormatVersion(String subject, int formatVersion) {
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new MalformedDataException(
          "metadata %s has format version %d, expected %d to %d"
              .formatted(subject, formatVersion, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    featureVersion =
        FeatureVersion.selectNewer(
            featureVersion,
            FeatureVersion.findNewest(ShardMetadata::getFormatVersion, formatVersion));
  }
}
