package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.MachineWatermarks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.GroupMessage;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.consensus.raft.ElectionWait;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.consensus.raft.RaftHost;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.consensus.raft.RaftStore;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.proto.WriteLoss;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This broker's member of one Raft group, connected to its state log, peers and service. */
final class RaftGroup<R> implements RaftHost {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

  private record Leadership(
      long term, RaftGroupService.Role role, RaftGroupReconciler reconciler) {}

  private record StateLogStore(StateLog log) implements RaftStore {
    @Override
    public List<byte[]> takeRecoveredEntries() {
      return log.takeRecoveredEntries();
    }

    @Override
    public List<byte[]> takeSalvagedEntries() {
      return log.takeSalvagedEntries();
    }

    @Override
    public void append(byte[] entry, Runnable onDurable) {
      log.append(entry, onDurable);
    }

    @Override
    public void replace(List<byte[]> entries, Runnable onDurable) {
      log.replace(entries, onDurable);
    }
  }

  private final int group;
  private final GroupEnvironment environment;
  private final LeaderTable leaders;
  private final AnnouncedTerms announcedTerms;
  private final RaftGroupService<R> service;
  private final RaftNode<R> node;
  private final CoalescedTask flushTask;
  private final RestartGracePeriod gracePeriod;
  private final ResumeDetector resumeDetector;
  private @Nullable Leadership leadership;
  private List<Integer> announcedVoterIds = List.of();
  private @Nullable MemberId knownLeader;
  private DeclaredLosses knownLosses = DeclaredLosses.NONE;
  private boolean removed;

  RaftGroup(
      int group,
      RaftConfig config,
      GroupEnvironment environment,
      LeaderTable leaders,
      AnnouncedTerms announcedTerms,
      RaftGroupService<R> service) {
    this.group = group;
    this.environment = environment;
    this.leaders = leaders;
    this.announcedTerms = announcedTerms;
    this.service = service;
    LocalBroker local = environment.local();
    String logName = RaftGroups.getLogName(group, local.getDiskId());
    this.node =
        new RaftNode<>(
            config,
            RaftGroups.getGroupName(group),
            local.getMemberId(),
            local.getLoop()::getMonotonicNanos,
            local.getLoop().getRandom(),
            new StateLogStore(local.getStorage().openStateLog(logName, local.getLoop())),
            service,
            this);
    this.flushTask = new CoalescedTask(local.getLoop(), node::flush);
    this.gracePeriod = new RestartGracePeriod(local.getLoop(), node.getStatus().term());
    this.resumeDetector = new ResumeDetector(local.getLoop(), node::getRestoreTerm);
  }

  RaftNode<R> getNode() {
    return node;
  }

  void receiveMessage(RaftMessage message, long senderStateVersion) {
    if (leadership != null) {
      leadership.reconciler().onStateVersion(message.getSender().getBrokerId(), senderStateVersion);
    }
    node.receive(message);
  }

  void onPeerDown(int brokerId) {
    // The link to a stalled leader goes down too, but stays connected.
    if (gracePeriod.getExtensionNanos() == 0 || environment.directory().isDisconnected(brokerId)) {
      node.onPeerDown(brokerId);
    }
  }

  void tickNode() {
    resumeDetector.onTick();
    if (leadership != null) {
      // Brokers route to the highest term, even if restored backups produced it and then stopped.
      node.onTermAnnounced(leaders.getTerm(group));
    }
    DeclaredLosses losses = environment.local().getLosses();
    if (removed && !losses.equals(knownLosses)) {
      // Its log may now be the only one.
      node.clearRemoval();
      removed = false;
    }
    knownLosses = losses;
    if (!removed) {
      node.tick();
    }
  }

  /** Returns false, without effect, if this member does not lead. */
  boolean offerMessage(Sender sender, LeaderMessage message) {
    if (leadership == null) {
      return false;
    }
    if (message.getRequest().hasRestoreCluster()) {
      ControlResponse.Builder response =
          declareRestore(message.getRequest().getRestoreCluster()).toBuilder()
              .setRequestId(message.getRequest().getRequestId());
      environment
          .directory()
          .sendResponse(sender, PeerFrame.newBuilder().setControlResponse(response));
    } else {
      leadership.role().onMessage(sender, message);
    }
    return true;
  }

  private ControlResponse declareRestore(RestoreCluster request) {
    boolean hasName = !request.getName().isEmpty();
    if (hasName && request.getAppliedGroupsList().contains(group)) {
      return ControlResponse.newBuilder().setRestoreApplied(true).build();
    }
    boolean mayHaveResumed = resumeDetector.mayHaveResumed(request);
    boolean hasResumed = hasName && !resumeDetector.isRestoreCausedBy(request);
    boolean isApplied = node.declareRestore(hasResumed);
    if (isApplied && mayHaveResumed && !hasName && !request.getIsRepetition()) {
      return Failures.createResponse(
          StatusCode.INVALID_ARGUMENT,
          "these broker processes have applied a restore before, and a pause or a clock difference"
              + " hides whether they have resumed from snapshots since. If they have, run 'rangelog"
              + " cluster restore --name NAME' with a new name; otherwise run 'rangelog cluster"
              + " restore --repeat'");
    }
    return ControlResponse.newBuilder().setRestoreApplied(isApplied).build();
  }

  void onBrokersChanged() {
    if (leadership != null) {
      leadership.role().onBrokersChanged();
    }
  }

  /** Moves the membership and the leadership one step toward the group's placement. */
  void reconcile() {
    if (leadership != null) {
      leadership.reconciler().reconcile();
    }
  }

  /** Tries to hand the leadership to any other voter, and returns whether that is under way. */
  boolean handOverLeadership() {
    return leadership != null && leadership.reconciler().handOverLeadership();
  }

  @Override
  public long getTimeoutExtensionNanos() {
    return Math.max(
        gracePeriod.getExtensionNanos(), environment.local().getLoop().getTimeoutExtensionNanos());
  }

  @Override
  public void send(MemberId recipient, RaftMessage message) {
    GroupMessage.Builder envelope =
        GroupMessage.newBuilder()
            .setGroup(group)
            .setPayload(message.toByteString())
            .setDurableStateVersion(environment.store().getDurableVersion());
    environment.directory().send(recipient.brokerId(), PeerFrame.newBuilder().setRaft(envelope));
  }

  /** Returns null unless the group has no leader, because it waits for disks. */
  @Nullable DiskWait findWait() {
    ElectionWait wait = node.findElectionWait();
    // A former member with an outdated log may campaign in vain while the group has a leader.
    return wait == null || leaders.findLeader(group) != null
        ? null
        : DiskWait.newBuilder()
            .addAllBrokerIds(wait.listBrokerIds())
            .addAllDisks(describeDisks(wait.disks()))
            .setNeedsDataLoss(wait.needsDataLoss())
            .setNeedsRestore(wait.needsRestore())
            .build();
  }

  private static List<DiskWait.Disk> describeDisks(List<MemberId> disks) {
    return disks.stream()
        .filter(disk -> disk.diskId() != UNKNOWN_DISK_ID)
        .map(
            disk ->
                DiskWait.Disk.newBuilder()
                    .setBrokerId(disk.brokerId())
                    .setDiskId(disk.diskId())
                    .build())
        .toList();
  }

  @Override
  public boolean isDeclaredLost(MemberId member) {
    return environment.local().getLosses().isLost(member.diskId());
  }

  @Override
  public boolean isRunning(MemberId member) {
    return environment.directory().isAlive(member.brokerId())
        && environment.store().getView().getDiskId(member.brokerId()) == member.diskId();
  }

  @Override
  public boolean isLossAccepted(MemberId member) {
    return environment.local().getLosses().isLossAccepted(member.diskId());
  }

  @Override
  public boolean isDamageAccepted(MemberId member) {
    return isRestoreDeclared(member)
        || environment.local().getLosses().declarations().getAcceptedIncarnationsList().stream()
            .anyMatch(
                incarnation ->
                    DiskGeneration.isSameDiskGeneration(incarnation, member.diskGenerationId()));
  }

  @Override
  public boolean isRestoreDeclared(MemberId member) {
    return environment.local().getLosses().isRestoreDeclared(member.diskGenerationId());
  }

  @Override
  public boolean isRolledBackSince(long diskGenerationId) {
    return getLossSince(diskGenerationId).compareTo(WriteLoss.RESTORED) >= 0;
  }

  @Override
  public boolean isExcludedFromRestore() {
    long diskGenerationId = announcedTerms.getDiskGenerationId(group);
    return diskGenerationId != 0
        && switch (getLossSince(diskGenerationId)) {
          // A snapshot of a process that went on writing is a truncation.
          case UNDETECTABLE, RESTORED, POSSIBLY_TRUNCATED, TRUNCATED -> false;
          // A backup may be damaged too.
          case FORGOTTEN, DAMAGED -> !isRestoreDeclared(environment.local().getMemberId());
          case NO_KNOWN_LOSS, UNRECOGNIZED -> true;
        };
  }

  @Override
  public boolean isIdleSinceStop() {
    return environment.local().getStorage().getDiskGeneration().isAfterGracefulStop()
        && leaders.getTerm(group) == 0
        && getLossSince(announcedTerms.getDiskGenerationId(group)) == WriteLoss.NO_KNOWN_LOSS;
  }

  @Override
  public boolean mayHaveBeenRestoredSince(long diskGenerationId) {
    return getLossSince(diskGenerationId) != WriteLoss.NO_KNOWN_LOSS;
  }

  @Override
  public boolean isHistoryConfirmed() {
    return environment.local().isHistoryConfirmed();
  }

  @Override
  public Watermarks getWatermarks() {
    return new MachineWatermarks(environment.local().getStorage())
        .getValues().toBuilder()
            .setCoversAllBrokers(
                PotentialVoters.containsAllBrokers(environment.store().getView(), listWitnesses()))
            .build();
  }

  @Override
  public long getAnnouncedTerm() {
    return announcedTerms.getTerm(group);
  }

  @Override
  public List<MemberId> listWitnesses() {
    return PotentialVoters.listWitnesses(environment, group, node.getStatus().membership());
  }

  @Override
  public List<MemberId> listReplacedDisks() {
    return PotentialVoters.listReplacedDisks(
        environment.store().getView(), leaders.getVoterIds(group));
  }

  @Override
  public void requestFlush() {
    flushTask.request();
  }

  @Override
  public void onLeadershipStarted(long term) {
    // First, so that a broker knows where to answer the coordinator's first commands.
    announcedVoterIds = getVoterIds(node.getStatus());
    leaders.setOwnHint(group, term, false, announcedVoterIds);
    leaders.broadcastHint(group);
    leadership =
        new Leadership(
            term, service.startLeading(node), new RaftGroupReconciler(group, environment, node));
  }

  @Override
  public void onLeadershipEnded() {
    Leadership ended = leadership;
    if (ended == null) {
      throw new IllegalStateException("leadership of group " + group + " ended but never started");
    }
    leadership = null;
    leaders.setOwnHint(group, ended.term(), true, announcedVoterIds);
    ended.role().stop();
  }

  @Override
  public void onStatusChanged(RaftStatus status) {
    removed = status.removed();
    gracePeriod.onStatusChanged(status);
    if (knownLeader != null && !knownLeader.equals(status.leader()) && !removed) {
      environment.directory().onLeaderLost(knownLeader.brokerId());
    }
    if (!Objects.equals(knownLeader, status.leader())) {
      LOG.info(
          "Raft group {} has {} in term {}, at a timeout extension of {} ms",
          RaftGroups.getGroupName(group),
          status.leader() == null ? "no leader" : "the leader " + status.leader().brokerId(),
          status.term(),
          TimeUnit.NANOSECONDS.toMillis(getTimeoutExtensionNanos()));
    }
    knownLeader = status.leader();
    List<Integer> voterIds = getVoterIds(status);
    if (leadership != null && !status.changeInProgress() && !voterIds.equals(announcedVoterIds)) {
      announcedVoterIds = voterIds;
      leaders.setOwnHint(group, leadership.term(), false, voterIds);
    }
  }

  private WriteLoss getLossSince(long diskGenerationId) {
    DiskGeneration diskGeneration = environment.local().getStorage().getDiskGeneration();
    WriteLoss loss = diskGeneration.getLossSince(diskGenerationId);
    // The first membership may name a founder's disk generation that ended before its first write.
    return loss == WriteLoss.FORGOTTEN ? diskGeneration.getLossSince(0) : loss;
  }

  private static List<Integer> getVoterIds(RaftStatus status) {
    return status.membership().voters().stream().map(MemberId::brokerId).distinct().toList();
  }
}
