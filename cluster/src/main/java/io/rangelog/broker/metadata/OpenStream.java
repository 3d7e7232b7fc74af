package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A stream that may still commit blocks. Its replicas and leader never change. */
public final class OpenStream {
  /** Names no process, so that the replica never acknowledges and no recovery waits for it. */
  public static final long NO_INCARNATION = -1;

  private final long streamId;
  private final Topic topic;
  private final List<ReplicaId> replicas;
  private final NewStream members;
  private final long openElapsedNanos;

  final TreeMap<Long, PendingOperation> operations = new TreeMap<>();

  /** By operation ID. Unlike {@link #operations}, these delay no split, merge or handoff. */
  final TreeMap<Long, PendingOperation> replays = new TreeMap<>();

  /** For each owned hash, the position after which the stream owns it. */
  final IntervalMap<Long> ownershipStarts = new IntervalMap<>();

  final List<Run> sealedRuns = new ArrayList<>();
  long assignmentVersion;

  /** How far its latest marker's position was ahead of the coordinator's wall clock, or 0. */
  long clockLeadNanos;

  OpenStream(long streamId, Topic topic, NewStream members, long openElapsedNanos) {
    this.streamId = streamId;
    this.topic = topic;
    this.members = members;
    this.replicas = ReplicaId.fromProtos(members.getReplicasList());
    this.openElapsedNanos = openElapsedNanos;
  }

  public long getStreamId() {
    return streamId;
  }

  public Topic getTopic() {
    return topic;
  }

  /** Returns the replicas, the leader first. */
  public List<ReplicaId> getReplicas() {
    return replicas;
  }

  public List<Integer> getBrokerIds() {
    return ReplicaId.getBrokerIds(replicas);
  }

  public int getLeaderId() {
    return replicas.getFirst().brokerId();
  }

  public int getMajorityCount() {
    return replicas.size() / 2 + 1;
  }

  public long getLeaderIncarnation() {
    return members.getLeaderIncarnation();
  }

  /** Returns the replica's last known process at the stream's creation, or 0 if none is stored. */
  public long getIncarnation(int brokerId) {
    int followerIndex = getBrokerIds().indexOf(brokerId) - 1;
    if (followerIndex < 0) {
      return getLeaderIncarnation();
    }
    return followerIndex < members.getFollowerIncarnationsCount()
        ? members.getFollowerIncarnations(followerIndex)
        : 0;
  }

  NewStream getMembers() {
    return members;
  }

  public long getOpenElapsedNanos() {
    return openElapsedNanos;
  }

  public long getAssignmentVersion() {
    return assignmentVersion;
  }

  /** Returns the pending operations, the oldest first. */
  public Collection<PendingOperation> getOperations() {
    return Collections.unmodifiableCollection(operations.values());
  }

  /** Also finds a replay. */
  public @Nullable PendingOperation findOperation(long operationId) {
    return operations.getOrDefault(operationId, replays.get(operationId));
  }

  /** Returns the replays: what remains of completed Opens whose producer scopes are not rebuilt. */
  public Collection<PendingOperation> getReplays() {
    return Collections.unmodifiableCollection(replays.values());
  }

  /** Returns the owned intervals, each with the position after which it is owned. */
  public List<IntervalMap.Entry<Long>> getOwnershipStarts() {
    return ownershipStarts.getEntries();
  }

  /** Returns the position after which this stream has owned all of {@code interval}. */
  public long getLatestOwnershipStart(HashInterval interval) {
    return ownershipStarts.getEntries(interval).stream()
        .mapToLong(IntervalMap.Entry::value)
        .max()
        .orElseThrow();
  }

  public List<HashInterval> getOwnedIntervals() {
    return ownershipStarts.findIntervals(start -> true).getIntervals();
  }

  /** Returns what the stream owned earlier and has handed off. */
  public List<Run> getSealedRuns() {
    return Collections.unmodifiableList(sealedRuns);
  }
}
