package io.rangelog.broker.coordinator;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.ClusterView;
import io.rangelog.broker.policy.ReplicaSelector;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences a stream, has the longest log of a majority copied to a majority, and proposes the
 * closure. A recovery ends only when its stream is closed, since a fence cannot be undone.
 */
final class RecoveryDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryDriver.class);

  /** A returning replica reports by itself, so a recovery that waits may resend rarely. */
  private static final int MAX_RESEND_BACKOFF_FACTOR = 10;

  /** Why a recovery started. */
  enum Cause {
    REPLICA_STOPPED,
    LEADER_DRAINING,
    LEADER_DEAD,
    LEADER_SILENT,
    LEADER_ISOLATED
  }

  private record Reply(
      BrokerIdentity sender, long lastPosition, long lastRecordPosition, boolean restarted) {}

  private static final class Recovery {
    final OpenStream stream;
    final long startNanos;
    final Map<Integer, Reply> repliesByBrokerId = new TreeMap<>();
    final Set<Integer> unknownBrokerIds = new HashSet<>();
    // The most replies while one was of a restarted replica, and when the last of them came.
    int witnessCount;
    long witnessNanos;
    long sentNanos;
    long copyPosition;
    boolean leadershipConfirmed;
    boolean proposed;

    Recovery(OpenStream stream, long startNanos) {
      this.stream = stream;
      this.startNanos = startNanos;
    }
  }

  private final Services services;
  private final SealConfig config;
  private final PollTimer pollTimer;
  private final Map<Long, Recovery> recoveries = new LinkedHashMap<>();

  RecoveryDriver(Services services) {
    this.services = services;
    this.config = services.config().seal();
    this.pollTimer = new PollTimer(services.loop(), config.resendIntervalNanos() / 2, this::poll);
  }

  boolean isRecovering(OpenStream stream) {
    return recoveries.containsKey(stream.getStreamId());
  }

  void startRecovery(OpenStream stream, Cause cause) {
    if (isRecovering(stream)) {
      return;
    }
    LOG.info(
        "Recovering stream {} of topic {} on brokers {}: {}",
        Long.toHexString(stream.getStreamId()),
        stream.getTopic().getName(),
        stream.getBrokerIds(),
        cause);
    if (cause == Cause.LEADER_SILENT || cause == Cause.LEADER_ISOLATED) {
      services.brokers().suspect(stream.getLeaderId(), cause == Cause.LEADER_SILENT);
    }
    Recovery recovery = new Recovery(stream, services.getElapsedNanos());
    recoveries.put(stream.getStreamId(), recovery);
    // A coordinator that is cut off sees every leader as dead. Its fences would stop healthy
    // streams that it cannot close.
    services.proposer().confirmLeadership(() -> onLeadershipConfirmed(recovery));
    pollTimer.ensureScheduled();
    // Their ranges are healthy, and must not wait for a recovery that may lack a majority.
    for (PendingOperation operation : stream.getOperations()) {
      if (operation.hasPrepare()) {
        services.proposer().propose(Changes.createDropHandoff(stream, operation));
      }
    }
  }

  /** Takes the FENCED or UNKNOWN status of a replica of a stream that is being recovered. */
  void onReplicaStatus(BrokerIdentity sender, ReplicaStatus status) {
    Recovery recovery = recoveries.get(status.getStreamId());
    if (recovery == null || recovery.proposed) {
      return;
    }
    // Another disk never saw the blocks that the descriptor's disk acknowledged.
    if (status.getState() == ReplicaStatus.State.FENCED
        && recovery.stream.getReplicas().contains(ReplicaId.fromIdentity(sender))) {
      boolean restarted =
          status.getRestarted()
              || (status.getCreatedFenced()
                  && recovery.stream.hasRestartedSinceCreation(
                      sender.getBrokerId(), sender.getIncarnation()));
      recovery.repliesByBrokerId.merge(
          sender.getBrokerId(),
          new Reply(sender, status.getLastPosition(), status.getLastRecordPosition(), restarted),
          (old, next) -> next.lastPosition >= old.lastPosition ? next : old);
      advance(recovery);
    } else {
      recovery.repliesByBrokerId.remove(sender.getBrokerId());
      recovery.unknownBrokerIds.add(sender.getBrokerId());
    }
  }

  void onStreamEnded(long streamId) {
    Recovery recovery = recoveries.remove(streamId);
    if (recovery != null) {
      long durationMillis = (services.getElapsedNanos() - recovery.startNanos) / 1_000_000;
      LOG.info(
          "Recovery of stream {} ended after {} ms", Long.toHexString(streamId), durationMillis);
    }
  }

  private void onLeadershipConfirmed(Recovery recovery) {
    recovery.leadershipConfirmed = true;
    if (isRecovering(recovery.stream) && !recovery.proposed) {
      sendCommands(recovery);
    }
  }

  private void advance(Recovery recovery) {
    int majorityCount = recovery.stream.getMajorityCount();
    List<Reply> replies = new ArrayList<>(recovery.repliesByBrokerId.values());
    if (replies.size() < majorityCount) {
      return;
    }
    replies.sort(Comparator.comparingLong(Reply::lastPosition));
    Reply longest = selectLongestLog(recovery, replies);
    if (longest == null) {
      return;
    }
    long holderCount =
        replies.stream().filter(reply -> reply.lastPosition >= longest.lastPosition).count();
    if (holderCount >= majorityCount) {
      recovery.proposed = true;
      services
          .proposer()
          .propose(
              Change.newBuilder()
                  .setRecoverStream(
                      Change.RecoverStream.newBuilder()
                          .setStreamId(recovery.stream.getStreamId())
                          .setEndPosition(longest.lastPosition)
                          .setLastRecordPosition(longest.lastRecordPosition)
                          .setSuccessor(selectSuccessor(recovery, longest.lastPosition))));
    } else if (recovery.copyPosition != longest.lastPosition) {
      recovery.copyPosition = longest.lastPosition;
      sendCommands(recovery);
    }
  }

  /**
   * Returns the reply whose log becomes the stream's, or null to wait for another reply.
   *
   * <p>Every majority holds each committed block. The one with the shortest logs needs the least
   * copying, and lets the recovery finish if the holder of a longer log fails. But a restarted
   * replica may have lost its last writes unnoticed, if the witnesses of its sync counter lost
   * power too (I8). A majority that needs such a replica is therefore used only once the other
   * replicas have been unavailable for the rollback witness timeout.
   */
  private @Nullable Reply selectLongestLog(Recovery recovery, List<Reply> sortedReplies) {
    int majorityCount = recovery.stream.getMajorityCount();
    Reply ofAnyMajority = sortedReplies.get(majorityCount - 1);
    if (sortedReplies.stream().noneMatch(Reply::restarted)) {
      return ofAnyMajority;
    }
    long nowNanos = services.getElapsedNanos();
    // A late reply restarts the timeout, so that its log can still be copied.
    if (sortedReplies.size() > recovery.witnessCount) {
      recovery.witnessCount = sortedReplies.size();
      recovery.witnessNanos = nowNanos;
    }
    if (nowNanos - recovery.witnessNanos >= config.rollbackWitnessTimeoutNanos()) {
      return ofAnyMajority;
    }
    List<Reply> continuous = sortedReplies.stream().filter(reply -> !reply.restarted).toList();
    boolean hasContinuousMajority = continuous.size() >= majorityCount;
    if (!hasContinuousMajority && isReplyAwaited(recovery)) {
      return null;
    }
    Reply preferred =
        hasContinuousMajority ? continuous.get(majorityCount - 1) : sortedReplies.getLast();
    return isAbandoned(preferred.sender.getBrokerId()) ? ofAnyMajority : preferred;
  }

  private boolean isReplyAwaited(Recovery recovery) {
    return recovery.stream.getReplicas().stream()
        .anyMatch(
            replica ->
                !recovery.repliesByBrokerId.containsKey(replica.brokerId())
                    && !recovery.unknownBrokerIds.contains(replica.brokerId())
                    && !services.brokers().isDiskReplaced(replica)
                    && !isAbandoned(replica.brokerId()));
  }

  private boolean isAbandoned(int brokerId) {
    return services.brokers().isDownFor(brokerId, config.rollbackWitnessTimeoutNanos());
  }

  /** A majority of the successor has just replied, whatever the gossip says about it. */
  private NewStream selectSuccessor(Recovery recovery, long endPosition) {
    OpenStream stream = recovery.stream;
    List<Reply> survivors = rankSurvivors(recovery, endPosition);
    List<Integer> survivorIds =
        survivors.stream().map(reply -> reply.sender.getBrokerId()).toList();
    // A missing reply may only be slower than the majority's.
    boolean timedOut =
        services.getElapsedNanos() - recovery.startNanos >= config.responseTimeoutNanos();
    List<Integer> failedIds =
        stream.getBrokerIds().stream()
            .filter(id -> !survivorIds.contains(id) && (timedOut || id == stream.getLeaderId()))
            .toList();
    ReplicaSelector selector = services.brokers().createSelector(stream.getTopic());
    List<Integer> brokerIds =
        selector.selectReplicas(
            survivorIds.subList(0, stream.getMajorityCount()), stream.getBrokerIds(), failedIds);
    return services.brokers().createMembers(brokerIds).toBuilder()
        .setLeaderIncarnation(survivors.getFirst().sender.getIncarnation())
        .build();
  }

  /** Returns the replies, the best leader first. */
  private List<Reply> rankSurvivors(Recovery recovery, long endPosition) {
    ClusterView cluster = services.brokers().getView();
    List<Integer> otherLeaderIds =
        recovery.stream.getTopic().getOpenStreams().stream()
            .filter(other -> !isRecovering(other))
            .map(OpenStream::getLeaderId)
            .toList();
    List<Reply> survivors = new ArrayList<>(recovery.repliesByBrokerId.values());
    // Ties are broken at random, so that the streams of one failed leader spread.
    Collections.shuffle(survivors, services.loop().getRandom());
    survivors.sort(
        Comparator.<Reply, Boolean>comparing(
                reply -> cluster.isDraining(reply.sender.getBrokerId()))
            .thenComparing(reply -> cluster.isSuspected(reply.sender.getBrokerId()))
            .thenComparing(reply -> cluster.isSlow(reply.sender.getBrokerId()))
            .thenComparing(reply -> reply.lastPosition < endPosition)
            .thenComparing(reply -> reply.sender.getBrokerId() != recovery.stream.getLeaderId())
            .thenComparingInt(
                reply -> Collections.frequency(otherLeaderIds, reply.sender.getBrokerId())));
    return survivors;
  }

  private boolean poll() {
    long nowNanos = services.getElapsedNanos();
    for (Recovery recovery : recoveries.values()) {
      if (!recovery.proposed && recovery.witnessCount > 0) {
        advance(recovery);
      }
      long intervalNanos =
          Math.clamp(
              (nowNanos - recovery.startNanos) / MAX_RESEND_BACKOFF_FACTOR,
              config.resendIntervalNanos(),
              config.resendIntervalNanos() * MAX_RESEND_BACKOFF_FACTOR);
      if (!recovery.proposed && nowNanos - recovery.sentNanos >= intervalNanos) {
        sendCommands(recovery);
      }
    }
    return !recoveries.isEmpty();
  }

  private void sendCommands(Recovery recovery) {
    if (!recovery.leadershipConfirmed) {
      return;
    }
    recovery.sentNanos = services.getElapsedNanos();
    for (int brokerId : recovery.stream.getBrokerIds()) {
      Reply reply = recovery.repliesByBrokerId.get(brokerId);
      if (reply == null) {
        services.sender().sendFence(brokerId, recovery.stream);
      } else if (reply.lastPosition < recovery.copyPosition) {
        services.sender().sendCopy(brokerId, recovery.stream, recovery.copyPosition);
      }
    }
  }
}
