package io.rangelog.broker.cluster.routing;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.GroupWait;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.LeaderRequest;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.runtime.Backoff;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest known leader of each Raft group. */
public final class LeaderTable {
  private static final long MIN_REQUEST_INTERVAL_NANOS = 100_000_000;

  private static final Comparator<GroupLeader> AGE_ORDER =
      Comparator.comparingLong(GroupLeader::getTerm).thenComparingLong(GroupLeader::getRevision);

  /** The requests for a group whose leader has been unknown since {@code startNanos}. */
  private record Search(long startNanos, long nextRequestNanos) {}

  private record ReportedWait(int brokerId, DiskWait diskWait) {}

  private final LocalBroker local;
  private final ControlLinks links;
  private final MembershipStore store;
  private final BrokerDirectory directory;
  private final Runnable onChange;
  private final Map<Integer, GroupLeader> leadersByGroup = new TreeMap<>();
  private final Map<Integer, Search> searchesByGroup = new HashMap<>();
  private final Map<Integer, ReportedWait> waitsByGroup = new HashMap<>();

  /** The brokers whose last answer, since the group's last hint, was that their log is empty. */
  private final Map<Integer, Set<Integer>> emptyLogBrokerIdsByGroup = new HashMap<>();

  private long lastRevision;

  public LeaderTable(
      LocalBroker local,
      ControlLinks links,
      MembershipStore store,
      BrokerDirectory directory,
      Runnable onChange) {
    this.local = local;
    this.links = links;
    this.store = store;
    this.directory = directory;
    this.onChange = onChange;
  }

  /** Returns the group's leader if it is believed to be reachable. */
  public @Nullable GroupLeader findLeader(int group) {
    GroupLeader hint = leadersByGroup.get(group);
    return hint != null && !hint.getResigned() && directory.isReachable(hint.getLeader())
        ? hint
        : null;
  }

  /** Like {@link #findLeader}, but asks the group's members if no leader is known. */
  public @Nullable GroupLeader findOrRequestLeader(int group) {
    GroupLeader leader = findLeader(group);
    long now = local.getUptimeNanos();
    if (leader != null) {
      searchesByGroup.remove(group);
      return leader;
    }
    Search search = searchesByGroup.getOrDefault(group, new Search(now, now));
    if (now >= search.nextRequestNanos) {
      // A new leader announces itself, so the brokers of an isolated rack may ask rarely.
      long intervalNanos =
          Backoff.computeProportionalDelayNanos(
              now - search.startNanos, MIN_REQUEST_INTERVAL_NANOS);
      searchesByGroup.put(group, new Search(search.startNanos, now + intervalNanos));
      Set<Integer> brokerIds = new TreeSet<>(store.getView().getPlacement(group));
      brokerIds.addAll(getVoterIds(group));
      brokerIds.forEach(id -> requestLeader(id, group));
    }
    return null;
  }

  /** Returns how long {@link #findOrRequestLeader} has found no leader of the group. */
  long getSearchNanos(int group) {
    Search search = searchesByGroup.get(group);
    return search == null ? 0 : local.getUptimeNanos() - search.startNanos;
  }

  public void send(GroupLeader leader, LeaderMessage message) {
    directory.send(
        leader.getLeader().getBrokerId(), PeerFrame.newBuilder().setLeaderMessage(message));
  }

  /**
   * Returns the voters that the latest leader announced, or else the brokers that may be voters.
   */
  public List<Integer> getVoterIds(int group) {
    GroupLeader hint = leadersByGroup.get(group);
    if (hint != null) {
      return hint.getVoterBrokerIdsList();
    }
    List<Integer> placement = store.getView().getPlacement(group);
    List<Integer> previousIds = store.getView().getPreviousVoterIds(group);
    return previousIds.isEmpty()
        ? placement
        : Stream.concat(
                previousIds.stream(), placement.stream().filter(id -> !hasNeverHadLog(group, id)))
            .distinct()
            .toList();
  }

  /** Returns the highest term that a leader of the group has announced, or 0. */
  public long getTerm(int group) {
    return leadersByGroup.getOrDefault(group, GroupLeader.getDefaultInstance()).getTerm();
  }

  /** Returns what a member last reported as the reason why the group has no leader. */
  public @Nullable DiskWait findWait(int group) {
    if (findLeader(group) != null) {
      return null;
    }
    ReportedWait reported = waitsByGroup.get(group);
    boolean isCurrent = reported != null && mayHoldBallot(group, reported.brokerId());
    DiskWait memberlessWait = isCurrent ? null : findMemberlessWait(group);
    return memberlessWait == null && reported != null ? reported.diskWait() : memberlessWait;
  }

  /** Returns the wait of a group whose voters are all down or have empty logs, or else null. */
  public @Nullable DiskWait findMemberlessWait(int group) {
    if (findLeader(group) != null
        || getVoterIds(group).stream().anyMatch(brokerId -> mayHoldBallot(group, brokerId))) {
      return null;
    }
    List<Integer> brokerIds = listUnacceptedVoterIds(group);
    return brokerIds.isEmpty()
        ? null
        : DiskWait.newBuilder().addAllBrokerIds(brokerIds).setNeedsDataLoss(true).build();
  }

  /** Returns the voters for whose logs no operator has accepted a loss, in ID order. */
  public List<Integer> listUnacceptedVoterIds(int group) {
    return getVoterIds(group).stream().filter(id -> !hasAcceptedLoss(id)).sorted().toList();
  }

  private boolean hasAcceptedLoss(int brokerId) {
    Registration broker = store.getView().findBroker(brokerId);
    DeclaredLosses losses = local.getLosses();
    if (broker == null
        || !broker.getRetiredDiskIdsList().stream().allMatch(losses::isLossAccepted)) {
      return false;
    }
    BrokerIdentity process = directory.findLikelyProcess(brokerId, local.getUptimeNanos());
    return losses.isLossAccepted(broker.getDiskId())
        || broker.getRetiredDiskIdsCount() > 0
        || (process != null && losses.isDamageAccepted(process.getIncarnation()));
  }

  private boolean hasNeverHadLog(int group, int brokerId) {
    Registration broker = store.getView().findBroker(brokerId);
    return broker != null
        && broker.getRetiredDiskIdsCount() == 0
        && emptyLogBrokerIdsByGroup.getOrDefault(group, Set.of()).contains(brokerId);
  }

  private boolean mayHoldBallot(int group, int brokerId) {
    return directory.isAlive(brokerId)
        && !emptyLogBrokerIdsByGroup.getOrDefault(group, Set.of()).contains(brokerId);
  }

  /**
   * Asks every broker about each group without a leader. A former member may hold the only log that
   * can win.
   */
  public void requestWaits() {
    ClusterView view = store.getView();
    for (int group = ClusterView.ROOT_GROUP; group < view.getShardCount(); group++) {
      if (findLeader(group) == null) {
        for (Registration broker : view.getBrokers()) {
          requestLeader(broker.getEndpoint().getBrokerId(), group);
        }
      }
    }
  }

  public void offerWait(Sender sender, GroupWait wait) {
    if (!store.getView().hasGroup(wait.getGroup())) {
      return;
    }
    int brokerId = sender.getIdentity().getBrokerId();
    Set<Integer> emptyLogBrokerIds =
        emptyLogBrokerIdsByGroup.computeIfAbsent(wait.getGroup(), _ -> new HashSet<>());
    if (wait.getLogEmpty()) {
      emptyLogBrokerIds.add(brokerId);
    } else {
      emptyLogBrokerIds.remove(brokerId);
    }
    if (wait.hasWait()) {
      waitsByGroup.put(wait.getGroup(), new ReportedWait(brokerId, wait.getWait()));
    }
  }

  /** Returns the sum over the latest known terms of all groups. */
  public long countElections() {
    return leadersByGroup.values().stream()
        .mapToLong(hint -> RaftNode.countElections(hint.getTerm()))
        .sum();
  }

  /** Returns the hints about this process that no later leader has superseded. */
  public List<GroupLeader> getOwnHints() {
    return leadersByGroup.values().stream()
        .filter(hint -> hint.getLeader().equals(local.getIdentity()))
        .toList();
  }

  public void offerHint(GroupLeader hint) {
    GroupLeader known = leadersByGroup.get(hint.getGroup());
    if (store.getView().hasGroup(hint.getGroup())
        && (known == null || AGE_ORDER.compare(hint, known) > 0)) {
      leadersByGroup.put(hint.getGroup(), hint);
      searchesByGroup.remove(hint.getGroup());
      waitsByGroup.remove(hint.getGroup());
      emptyLogBrokerIdsByGroup.remove(hint.getGroup());
      onChange.run();
    }
  }

  /** Tells a broker that asked, or that sent to the wrong broker, what this one knows. */
  public void sendHint(Sender recipient, int group) {
    GroupLeader hint = leadersByGroup.get(group);
    if (hint != null) {
      links.send(recipient.getAddress(), PeerFrame.newBuilder().setGroupLeader(hint));
    }
  }

  /** Records the state of this broker's own leadership, which gossip then spreads. */
  public void setOwnHint(int group, long term, boolean resigned, List<Integer> voterIds) {
    offerHint(
        GroupLeader.newBuilder()
            .setGroup(group)
            .setTerm(term)
            .setRevision(++lastRevision)
            .setLeader(local.getIdentity())
            .setResigned(resigned)
            .addAllVoterBrokerIds(voterIds)
            .build());
  }

  /**
   * Sends the group's hint to every broker, because recoveries wait for their reports. The
   * acknowledgements also give a new coordinator direct evidence about each broker.
   */
  public void broadcastHint(int group) {
    GroupLeader hint = leadersByGroup.get(group);
    for (Registration broker : store.getView().getBrokers()) {
      if (hint != null && !broker.getAbsent()) {
        directory.send(
            broker.getEndpoint().getBrokerId(), PeerFrame.newBuilder().setGroupLeader(hint));
      }
    }
  }

  private void requestLeader(int brokerId, int group) {
    directory.send(
        brokerId,
        PeerFrame.newBuilder().setLeaderRequest(LeaderRequest.newBuilder().setGroup(group)));
  }
}
