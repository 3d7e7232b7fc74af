package io.rangelog.consensus.raft;

import static io.rangelog.consensus.raft.RaftChecker.check;

import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.Watermarks;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;

/** Hosts one RaftNode across crashes and pauses, and checks the contract of its callbacks. */
final class SimulatedMember implements RaftHost {
  /** What the host believes, whether or not their messages arrive. */
  List<MemberId> reportedRunningMembers = List.of();

  MemberId id;
  final FakeStore store;
  private final RaftCluster cluster;
  private final ArrayDeque<Long> proposedIds = new ArrayDeque<>();

  RaftNode<Long> node;
  HashingStateMachine stateMachine;
  boolean running;
  boolean leading;
  boolean restored;
  int completedReadCount;
  int completedProposalCount;

  private int crashCount;
  private boolean flushRequested;
  private long resumeNanos;

  SimulatedMember(MemberId id, RaftCluster cluster) {
    this.id = id;
    this.cluster = cluster;
    this.store = new FakeStore(this, cluster);
  }

  void start() {
    running = true;
    stateMachine = new HashingStateMachine(id, cluster);
    node =
        new RaftNode<>(
            cluster.config,
            "test",
            id,
            cluster.scheduler::getNanos,
            cluster.random,
            store,
            stateMachine,
            this);
    if (cluster.founders.stream().anyMatch(id::hasSameDisk)) {
      node.bootstrap(cluster.founders);
    }
    schedule(cluster.random.nextLong(cluster.config.tickIntervalNanos()), this::tick);
  }

  void crash(boolean keepPendingWrite) {
    running = false;
    leading = false;
    flushRequested = false;
    resumeNanos = 0;
    crashCount++;
    proposedIds.clear();
    store.crash(keepPendingWrite);
  }

  void restart() {
    crash(false);
    start();
  }

  void pause(long durationNanos) {
    resumeNanos = cluster.scheduler.getNanos() + durationNanos;
  }

  boolean isActive() {
    return running && cluster.scheduler.getNanos() >= resumeNanos;
  }

  /** Runs action after delayNanos and any pause, unless the member crashes first. */
  void schedule(long delayNanos, Runnable action) {
    int expectedCrashCount = crashCount;
    cluster.scheduler.schedule(
        delayNanos,
        () -> {
          if (!running || crashCount != expectedCrashCount) {
            return;
          }
          if (isActive()) {
            action.run();
          } else {
            schedule(resumeNanos - cluster.scheduler.getNanos(), action);
          }
        });
  }

  boolean propose(int sizeBytes) {
    long commandId = ++cluster.lastCommandId;
    boolean accepted =
        node.propose(
            ByteBuffer.allocate(sizeBytes).putLong(commandId).array(),
            result -> {
              check(result == commandId, "result of another command", id, commandId);
              check(proposedIds.remove() == commandId, "proposal out of order", id, commandId);
              completedProposalCount++;
            });
    if (accepted) {
      check(leading, "proposal accepted without leadership", id);
      proposedIds.add(commandId);
    }
    return accepted;
  }

  boolean read() {
    long expectedCount = cluster.checker.getAppliedCount();
    return node.confirmLeadership(
        () -> {
          check(leading, "read completed without leadership", id);
          check(stateMachine.commandCount >= expectedCount, "read index: stale read", id);
          completedReadCount++;
          cluster.countEvent("read");
        });
  }

  RaftStatus getStatus() {
    return node.getStatus();
  }

  @Override
  public void send(MemberId recipient, RaftMessage message) {
    cluster.send(this, recipient, message);
  }

  @Override
  public boolean isDeclaredLost(MemberId member) {
    return false;
  }

  @Override
  public boolean isLossAccepted(MemberId member) {
    return false;
  }

  @Override
  public boolean isDamageAccepted(MemberId member) {
    return false;
  }

  @Override
  public boolean isRestoreDeclared(MemberId member) {
    return false;
  }

  @Override
  public boolean isRolledBackSince(long diskGenerationId) {
    return false;
  }

  @Override
  public boolean isExcludedFromRestore() {
    return true;
  }

  @Override
  public boolean isIdleSinceStop() {
    return false;
  }

  @Override
  public boolean mayHaveBeenRestoredSince(long diskGenerationId) {
    return restored && diskGenerationId == 0;
  }

  @Override
  public boolean isHistoryConfirmed() {
    return true;
  }

  @Override
  public Watermarks getWatermarks() {
    return Watermarks.getDefaultInstance();
  }

  @Override
  public long getAnnouncedTerm() {
    return 0;
  }

  @Override
  public List<MemberId> listWitnesses() {
    return cluster.witnesses;
  }

  @Override
  public List<MemberId> listReplacedDisks() {
    return List.of();
  }

  @Override
  public boolean isRunning(MemberId member) {
    return reportedRunningMembers.stream().anyMatch(member::hasSameDisk);
  }

  @Override
  public void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      schedule(cluster.flushDelayNanos.getAsLong(), this::flush);
    }
  }

  @Override
  public void onLeadershipStarted(long term) {
    check(!leading, "leadership started twice", id);
    leading = true;
  }

  @Override
  public void onLeadershipEnded() {
    check(leading, "leadership ended twice", id);
    leading = false;
    proposedIds.clear();
  }

  @Override
  public void onStatusChanged(RaftStatus status) {
    cluster.statusListener.accept(this, status);
  }

  private void tick() {
    node.tick();
    schedule(cluster.config.tickIntervalNanos(), this::tick);
  }

  private void flush() {
    flushRequested = false;
    node.flush();
    cluster.checker.onStatus(id, node.getStatus());
  }
}
