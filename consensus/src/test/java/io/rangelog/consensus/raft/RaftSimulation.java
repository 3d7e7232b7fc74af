package io.rangelog.consensus.raft;

import static io.rangelog.consensus.VirtualScheduler.NANOS_PER_MILLI;

import io.rangelog.consensus.proto.RaftMessage;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One seeded run: dense faults, load and membership churn, then convergence without faults. The
 * seed also draws the group size, the size limits and the intensity of each kind of fault.
 */
final class RaftSimulation {
  private static final int BROKER_COUNT = 6;
  private static final long FAULT_PHASE_MILLIS = 20_000;
  private static final long IDLE_PHASE_MILLIS = 2000;

  private final SplittableRandom random;
  private final RaftCluster cluster;
  private final boolean[][] linkCut = new boolean[BROKER_COUNT][BROKER_COUNT];
  private final TreeMap<Long, MemberId> leadersByTerm = new TreeMap<>();
  private final double lossProbability;
  private final double churnProbability;
  private final double proposalProbability;

  /** How often a fault follows at once on an election, a change or a commit. */
  private final double targetedFaultProbability;

  private final int faultIntervalMillis;
  private boolean faultsEnabled = true;

  /** How often a crash starts a new disk generation, half of the time with a restored store. */
  private double rebootProbability;

  RaftSimulation(long seed) {
    random = new SplittableRandom(seed);
    RaftConfig defaults = RaftConfig.createDefault();
    RaftConfig config =
        new RaftConfig(
            defaults.tickIntervalNanos(),
            defaults.heartbeatIntervalNanos(),
            defaults.minElectionTimeoutNanos(),
            defaults.maxElectionTimeoutNanos(),
            choose(600L, 5000L) * NANOS_PER_MILLI,
            choose(100, 400, 10_000),
            choose(200, 1000, 100_000),
            choose(400, 100_000, 100_000),
            choose(300, 3000, 100_000));
    cluster = new RaftCluster(config, random.nextLong(), choose(1, 2, 3, 3, 4, 4, 5));
    cluster.snapshotPaddingBytes = choose(0, 300, 900);
    for (int brokerId = cluster.founders.size(); brokerId < BROKER_COUNT; brokerId++) {
      cluster.startMember(new MemberId(brokerId, 1));
    }
    cluster.startMember(new MemberId(0, 2));

    lossProbability = choose(0.0, 0.02, 0.2);
    churnProbability = choose(0.02, 0.1, 0.5);
    proposalProbability = choose(0.05, 0.3, 0.8);
    targetedFaultProbability = choose(0.0, 0.1, 0.4);
    faultIntervalMillis = choose(200, 600, 1500);
    double duplicateProbability = choose(0.0, 0.1);
    int messageMillis = choose(2, 10, 60);
    int writeMillis = choose(2, 20, 150);
    double outlierProbability = choose(0.0, 0.005, 0.03);
    cluster.dropFilter = this::isDropped;
    cluster.copyCount = () -> drawBoolean(duplicateProbability) ? 2 : 1;
    cluster.messageDelayNanos =
        () -> drawNanos(drawBoolean(outlierProbability) ? 3000 : messageMillis);
    cluster.writeDelayNanos = () -> drawNanos(drawBoolean(outlierProbability) ? 1500 : writeMillis);
    cluster.flushDelayNanos = () -> drawBoolean(0.2) ? drawNanos(5) : 0;
    cluster.statusListener = this::onStatusChanged;
  }

  RaftSimulation enableReboots() {
    rebootProbability = choose(0.1, 0.5, 1.0);
    cluster.witnesses = cluster.members.stream().map(member -> member.id).toList();
    return this;
  }

  /** Returns how often rare events happened. */
  Map<String, Long> run() {
    for (long elapsedMillis = 0; elapsedMillis < FAULT_PHASE_MILLIS; elapsedMillis += 20) {
      cluster.members.stream().filter(SimulatedMember::isActive).forEach(this::applyLoad);
      if (drawBoolean(20.0 / faultIntervalMillis)) {
        injectFault(chooseMember());
      }
      cluster.runForMillis(20);
    }
    converge();
    cluster.eventCounts.put("leader", (long) cluster.checker.getLeaderCount());
    cluster.eventCounts.put("command", cluster.checker.getAppliedCount());
    return cluster.eventCounts;
  }

  private void applyLoad(SimulatedMember member) {
    if (!member.id.equals(member.getStatus().leader())) {
      return;
    }
    while (drawBoolean(proposalProbability)) {
      member.propose(random.nextInt(8, 60));
    }
    if (drawBoolean(0.2)) {
      member.read();
    }
    if (drawBoolean(churnProbability)) {
      changeMembership(member);
    }
    if (drawBoolean(0.02)) {
      member.node.transferLeadership(chooseMember().id);
    }
  }

  private void changeMembership(SimulatedMember leader) {
    // Removals get likelier as the group grows, which keeps it around three or four voters.
    boolean removal = random.nextInt(1, 9) <= leader.getStatus().membership().voters().size();
    MemberId member = chooseMember().id;
    member = leader.getStatus().membership().findMemberOnDisk(member).orElse(member);
    if (removal ? leader.node.removeMember(member) : leader.node.addLearner(member)) {
      cluster.countEvent(removal ? "removal" : "addition");
      if (removal && member.equals(leader.id)) {
        cluster.countEvent("removal of the leader");
      }
    }
  }

  private void onStatusChanged(SimulatedMember member, RaftStatus status) {
    boolean leader = member.id.equals(status.leader());
    if (leader) {
      leadersByTerm.put(status.term(), member.id);
      if (status.term() != RaftNode.countElections(status.term())) {
        cluster.countEvent("leader after a unanimous ballot");
      }
    }
    if (faultsEnabled && drawBoolean(targetedFaultProbability / (leader ? 1 : 10))) {
      member.schedule(drawNanos(choose(1, 30)), () -> injectFault(member));
    }
  }

  private void injectFault(SimulatedMember member) {
    if (!faultsEnabled) {
      return;
    }
    int brokerId = member.id.brokerId();
    switch (random.nextInt(10)) {
      case 0, 1 -> crash(member);
      case 2 -> member.pause(drawNanos(2500));
      case 3 -> cutLinks(1 << brokerId, true);
      case 4, 5 -> cutLinks(random.nextInt(1 << BROKER_COUNT), true);
      case 6 -> cutLinks(random.nextInt(1 << BROKER_COUNT), false);
      case 7 -> cutLinks(0, true);
      case 8 -> {
        cutLinks(0, true);
        for (int count = random.nextInt(10); count > 0; count--) {
          linkCut[random.nextInt(BROKER_COUNT)][random.nextInt(BROKER_COUNT)] = true;
        }
      }
      default -> {
        if (drawBoolean(0.2)) {
          cluster.members.forEach(this::crash);
        } else {
          // The hint is wrong, or at least not known to be right.
          cutLinks(drawBoolean(0.5) ? 1 << brokerId : 0, true);
          reportDown(brokerId);
        }
      }
    }
  }

  private void crash(SimulatedMember member) {
    if (!member.running) {
      return;
    }
    member.crash(drawBoolean(0.3));
    if (rebootProbability > 0 && drawBoolean(rebootProbability)) {
      rebootMember(member);
    }
    if (drawBoolean(0.6)) {
      reportDown(member.id.brokerId());
    }
    cluster.scheduler.schedule(drawNanos(choose(5, 300, 2000)), member::start);
  }

  /** A restore is limited only in that it never destroys the last copy of an entry. */
  private void rebootMember(SimulatedMember member) {
    member.id = new MemberId(member.id.brokerId(), member.id.diskId(), random.nextLong());
    if (drawBoolean(0.5)) {
      member.store.takeBackup();
    } else if (cluster.members.stream()
        .anyMatch(other -> !other.equals(member) && other.store.coversStore(member.store))) {
      member.store.restoreBackup();
      cluster.countEvent("store restored");
    }
  }

  private void reportDown(int brokerId) {
    for (SimulatedMember member : cluster.members) {
      member.schedule(drawNanos(20), () -> member.node.onPeerDown(brokerId));
    }
  }

  /** Replaces the partition with one between the brokers in sideMask and the rest. */
  private void cutLinks(int sideMask, boolean bothWays) {
    for (int from = 0; from < BROKER_COUNT; from++) {
      for (int to = 0; to < BROKER_COUNT; to++) {
        int fromSide = (sideMask >> from) & 1;
        int toSide = (sideMask >> to) & 1;
        linkCut[from][to] = bothWays ? fromSide != toSide : fromSide > toSide;
      }
    }
  }

  private boolean isDropped(RaftMessage message) {
    return linkCut[message.getSender().getBrokerId()][message.getRecipient().getBrokerId()]
        || drawBoolean(lossProbability);
  }

  /** Requires that one leader lasts, commits, and brings every member to the same state. */
  private void converge() {
    faultsEnabled = false;
    cluster.heal();
    cluster.messageDelayNanos = () -> drawNanos(5);
    cluster.writeDelayNanos = () -> drawNanos(10);
    cluster.runForMillis(7000);
    waitForBacklog();
    SimulatedMember leader =
        cluster
            .findLeader()
            .orElseThrow(() -> new AssertionError("convergence: no leader" + describeMembers()));
    int expectedProposalCount = leader.completedProposalCount + 1;
    int expectedReadCount = leader.completedReadCount + 1;
    RaftChecker.check(leader.propose(8) && leader.read(), "convergence: request refused");
    cluster.runForMillis(200);
    RaftChecker.check(
        leader.completedProposalCount == expectedProposalCount
            && leader.completedReadCount == expectedReadCount,
        "convergence: request not completed");
    Membership membership = leader.getStatus().membership();
    RaftChecker.check(membership.learners().isEmpty(), "convergence: learner left", membership);
    for (SimulatedMember member : cluster.members) {
      RaftChecker.check(
          !membership.contains(member.id)
              || (member.getStatus().equals(leader.getStatus())
                  && member.stateMachine.commandCount == cluster.checker.getAppliedCount()),
          "convergence: member differs from the leader",
          member.id,
          member.getStatus(),
          leader.getStatus());
    }
    RaftStatus convergedStatus = leader.getStatus();
    cluster.runForMillis(IDLE_PHASE_MILLIS);
    RaftChecker.check(
        leader.getStatus().equals(convergedStatus),
        "convergence: status changed when idle",
        convergedStatus,
        leader.getStatus());
  }

  /**
   * A small window or reordered messages drain a backlog slowly. The wait is bounded, because logs
   * must keep advancing, and a leader without load appends only promotions and its first entry. An
   * election is allowed only if the backlog ends in the leader's own removal.
   */
  private void waitForBacklog() {
    long term = getMaxTerm();
    // A member with a new disk generation is first replaced, and then promoted.
    int entriesPerMember = rebootProbability > 0 ? 2 : 1;
    long maxIndex = getLastIndexes().getMax() + (long) entriesPerMember * cluster.members.size();
    MemberId leaderId = leadersByTerm.lastEntry().getValue();
    long previousCount;
    do {
      previousCount = getLastIndexes().getSum();
      cluster.runForMillis(200);
      RaftChecker.check(getLastIndexes().getMax() <= maxIndex, "convergence: log grows when idle");
      RaftChecker.check(getMaxTerm() <= term + 1, "convergence: repeated elections");
    } while (getLastIndexes().getSum() > previousCount);
    RaftChecker.check(
        getMaxTerm() == term
            || cluster.findLeader().stream()
                .noneMatch(leader -> leader.getStatus().membership().voters().contains(leaderId)),
        "convergence: election without removal of the leader",
        leaderId);
  }

  private long getMaxTerm() {
    return cluster.members.stream().mapToLong(member -> member.getStatus().term()).max().orElse(0);
  }

  private LongSummaryStatistics getLastIndexes() {
    return cluster.members.stream()
        .mapToLong(member -> member.getStatus().lastIndex())
        .summaryStatistics();
  }

  private String describeMembers() {
    return cluster.members.stream()
        .map(member -> "\n" + member.id + ": " + member.getStatus())
        .collect(Collectors.joining());
  }

  private SimulatedMember chooseMember() {
    return cluster.getMember(random.nextInt(cluster.members.size()));
  }

  @SafeVarargs
  private <T> T choose(T... options) {
    return List.of(options).get(random.nextInt(options.length));
  }

  private boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  private long drawNanos(long maxMillis) {
    return random.nextLong(maxMillis * NANOS_PER_MILLI);
  }
}
