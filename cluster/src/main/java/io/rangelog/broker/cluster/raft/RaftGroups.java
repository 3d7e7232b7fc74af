package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.GroupMessage;
import io.rangelog.broker.cluster.proto.GroupWait;
import io.rangelog.broker.cluster.proto.HistoryResponse;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.storage.Storage;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All Raft members of this broker. */
public final class RaftGroups {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroups.class);
  private static final String LOG_NAME_PREFIX = "raft-";
  private static final long BOOTSTRAP_INTERVAL_NANOS = 1_000_000_000;

  private final RaftConfig config;
  private final GroupEnvironment environment;
  private final LocalBroker local;
  private final LeaderTable leaders;
  private final AnnouncedTerms announcedTerms;
  private final RestoreEpochCheck historyCheck;
  private final IntFunction<ShardStateMachine<?>> shardFactory;
  private final Map<Integer, RaftGroup<?>> groups = new TreeMap<>();
  private boolean hadWaits;

  public RaftGroups(
      GroupEnvironment environment,
      LeaderTable leaders,
      IntFunction<ShardStateMachine<?>> shardFactory) {
    this.environment = environment;
    this.local = environment.local();
    this.config = local.getConfig().raft();
    this.leaders = leaders;
    this.announcedTerms = new AnnouncedTerms(local);
    this.historyCheck = new RestoreEpochCheck(environment, leaders, announcedTerms);
    this.shardFactory = shardFactory;
  }

  static String getGroupName(int group) {
    return group == ClusterView.ROOT_GROUP ? "root" : "shard-" + group;
  }

  static String getLogName(int group, long diskId) {
    return LOG_NAME_PREFIX + getGroupName(group) + getLogNameSuffix(diskId);
  }

  private static String getLogNameSuffix(long diskId) {
    return "-" + Long.toHexString(diskId);
  }

  /** Recovers the members of this disk, and founds the groups in which it is a first voter. */
  public void start() {
    Storage storage = local.getStorage();
    List<String> logNames = storage.getRecoveredStateLogNames();
    for (String name : logNames) {
      if (name.startsWith(LOG_NAME_PREFIX) && !name.endsWith(getLogNameSuffix(local.getDiskId()))) {
        storage.openStateLog(name, local.getLoop()).delete();
      }
    }
    ClusterView initialView = environment.store().getInitialView();
    MemberId self = local.getMemberId();
    for (int group = ClusterView.ROOT_GROUP; initialView.hasGroup(group); group++) {
      List<MemberId> founders = listFounders(group);
      if (founders.stream().anyMatch(self::hasSameDisk)) {
        openGroup(group).getNode().bootstrap(founders);
      } else if (logNames.contains(getLogName(group, local.getDiskId()))) {
        openGroup(group);
      }
    }
    groups.forEach(
        (group, member) -> {
          if (environment.store().getView().getPlacement(group).getFirst() == self.brokerId()) {
            member.getNode().campaign();
          }
        });
    local.getLoop().scheduleRepeating(config.tickIntervalNanos(), this::tickGroups);
  }

  /** Delivers a Raft message. The first one of a group creates an empty member. */
  public void onRaftMessage(Sender sender, GroupMessage envelope) {
    RaftMessage message = Messages.parse(RaftMessage.parser(), envelope.getPayload().toByteArray());
    // A voter must first stop listening to the disks that the candidate leaves out as lost.
    boolean hasSameLosses =
        sender.getLossDeclarationsHash() == local.getSender().getLossDeclarationsHash();
    if ((hasSameLosses || !message.hasVoteRequest())
        && message.getRecipient().getDiskId() == local.getDiskId()
        && environment.store().getView().hasGroup(envelope.getGroup())) {
      openGroup(envelope.getGroup()).receiveMessage(message, envelope.getDurableStateVersion());
    }
  }

  /** Delivers to the group's leader role, or tells the sender that it is not here. */
  public void onLeaderMessage(Sender sender, LeaderMessage message) {
    RaftGroup<?> member = groups.get(message.getGroup());
    if (member != null && member.offerMessage(sender, message)) {
      return;
    }
    leaders.sendHint(sender, message.getGroup());
    if (message.hasRequest()) {
      ControlResponse.Builder response =
          Failures.createCoordinatorChange(message.getGroup()).toBuilder()
              .setRequestId(message.getRequest().getRequestId());
      environment
          .links()
          .send(sender.getAddress(), PeerFrame.newBuilder().setControlResponse(response));
    }
  }

  public void onHistoryResponse(HistoryResponse response) {
    historyCheck.onResponse(response);
  }

  public void onPeerDown(int brokerId) {
    groups.values().forEach(member -> member.onPeerDown(brokerId));
  }

  public void onBrokersChanged() {
    groups.values().forEach(RaftGroup::onBrokersChanged);
  }

  public SortedMap<Integer, RaftStatus> getStatuses() {
    SortedMap<Integer, RaftStatus> statuses = new TreeMap<>();
    groups.forEach((group, member) -> statuses.put(group, member.getNode().getStatus()));
    return statuses;
  }

  public List<DiskWait> listWaits() {
    List<DiskWait> shardWaits =
        IntStream.range(0, environment.store().getView().getShardCount())
            .mapToObj(this::findWait)
            .filter(Objects::nonNull)
            .toList();
    return Stream.concat(Stream.ofNullable(findWait(ClusterView.ROOT_GROUP)), shardWaits.stream())
        .map(wait -> environment.directory().createWaitAdvice().completeWait(wait))
        .map(
            wait ->
                shardWaits.isEmpty()
                    ? wait
                    : environment.directory().createLossProof().addUnprovenBrokers(wait))
        .toList();
  }

  private @Nullable DiskWait findWait(int group) {
    RaftGroup<?> member = groups.get(group);
    DiskWait wait = member == null ? null : member.findWait();
    return wait != null ? wait : leaders.findMemberlessWait(group);
  }

  /** Skips the first call of an outage, at which gossip may not show a partition's extent yet. */
  public void logWaits() {
    List<DiskWait> waits = listWaits();
    boolean isOutageNew = !hadWaits;
    hadWaits = !waits.isEmpty();
    if (isOutageNew) {
      return;
    }
    waits.stream()
        .distinct()
        .forEach(
            wait ->
                LOG.warn(
                    "{} metadata shards have no leader, and {}",
                    Collections.frequency(waits, wait),
                    Findings.describeWait(wait)));
  }

  /** Tells a broker that looks for the leader of {@code group} why there is none. */
  public void sendWait(Sender recipient, int group) {
    if (leaders.findLeader(group) != null) {
      return;
    }
    RaftGroup<?> member = groups.get(group);
    GroupWait.Builder response =
        GroupWait.newBuilder()
            .setGroup(group)
            .setLogEmpty(member == null || member.getNode().getStatus().lastIndex() == 0);
    DiskWait wait = member == null ? null : member.findWait();
    if (wait != null) {
      response.setWait(wait);
    }
    environment.links().send(recipient.getAddress(), PeerFrame.newBuilder().setGroupWait(response));
  }

  public void reconcile() {
    if (local.isIntervalDue(BOOTSTRAP_INTERVAL_NANOS)) {
      bootstrapLostGroups();
    }
    groups.values().forEach(RaftGroup::reconcile);
  }

  /** Hands over all leaderships, and returns whether any such transfer is still under way. */
  public boolean handOverLeaderships() {
    boolean underWay = false;
    for (RaftGroup<?> member : groups.values()) {
      underWay |= member.handOverLeadership();
    }
    return underWay;
  }

  private List<MemberId> listFounders(int group) {
    ClusterView initialView = environment.store().getInitialView();
    return initialView.getPlacement(group).stream()
        .map(id -> Objects.requireNonNull(initialView.findBroker(id)))
        .map(
            founder ->
                new MemberId(
                    founder.getEndpoint().getBrokerId(),
                    founder.getDiskId(),
                    founder.getFounderDiskGenerationId()))
        .toList();
  }

  /**
   * Only a member with a log campaigns, so a group that has lost all its disks needs one. The first
   * entry is a prefix of every log, and wins only a unanimous ballot in which no disk has more. A
   * ballot asks only registered disks, so candidates on other disks could each win one alone.
   */
  private void bootstrapLostGroups() {
    ClusterView view = environment.store().getView();
    Registration registration = view.findBroker(local.getBrokerId());
    if (registration == null || registration.getDiskId() != local.getDiskId()) {
      return;
    }
    for (int group = ClusterView.ROOT_GROUP; view.hasGroup(group); group++) {
      if (leaders.findLeader(group) == null && leaders.listUnacceptedVoterIds(group).isEmpty()) {
        openGroup(group).getNode().bootstrap(listFounders(group));
      }
    }
  }

  private void tickGroups() {
    historyCheck.sendDueRequest();
    ClusterView view = environment.store().getView();
    for (int group = ClusterView.ROOT_GROUP; view.hasGroup(group); group++) {
      // The next process must be able to repeat an unfinished or failed check.
      if (group != ClusterView.ROOT_GROUP || local.isHistoryConfirmed()) {
        announcedTerms.raiseTerm(group, leaders.getTerm(group));
      }
    }
    if (local.isHistoryConfirmed()) {
      announcedTerms.setRegistryPosition(environment.store().getDurablePosition());
    }
    announcedTerms.writeChanges();
    groups.values().forEach(RaftGroup::tickNode);
  }

  private RaftGroup<?> openGroup(int group) {
    return groups.computeIfAbsent(
        group,
        _ ->
            new RaftGroup<>(
                group, config, environment, leaders, announcedTerms, createService(group)));
  }

  private RaftGroupService<?> createService(int group) {
    return group == ClusterView.ROOT_GROUP
        ? new RootService(environment, leaders)
        : new ShardService<>(group, environment, leaders, shardFactory.apply(group));
  }
}
