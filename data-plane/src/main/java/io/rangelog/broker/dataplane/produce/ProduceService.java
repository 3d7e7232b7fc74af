package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.common.CommitCycle;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.TickSpreader;
import io.rangelog.broker.dataplane.leader.LeaderListener;
import io.rangelog.broker.dataplane.leader.LeaderTotals;
import io.rangelog.broker.dataplane.leader.StreamLeader;
import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.runtime.bridge.IoLoops;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A broker's produce connections and topic routers, and the memory limit that they share. */
public final class ProduceService {
  private static final long RESUME_CHECK_INTERVAL_NANOS = 1_000_000;
  private static final int CONNECTIONS_PER_TICK_TASK = 32;

  /** What one connection has in flight when it is paused must not cause a rejection. */
  private static final long MIN_QUEUE_LIMIT_BYTES = 2L * Limits.MAX_PRODUCE_REQUEST_BYTES;

  /** The admission queue, the uncommitted records and the held ones, as a multiple of the limit. */
  private static final int TOTAL_LIMIT_FACTOR = 3;

  private final DataContext context;
  private final CommitCycle commitCycle;
  private final SharedHeapBudget.Account heapAccount;
  private final AdmissionBudget admissionBudget;
  private final AdmissionQueue admissionQueue;
  private final LeaderTotals leaderTotals;
  private final ProducerPrefetcher prefetcher = new ProducerPrefetcher();
  private final Long2ObjectHashMap<TopicRouter> routersByTopicId = new Long2ObjectHashMap<>();
  private final List<TopicRouter> routers = new ArrayList<>();
  private final Map<Long, ProduceConnection> connectionsByClientId = new LinkedHashMap<>();

  /** The direct connections, and the few of thousands of channels that wait for a quota. */
  private final Set<ProduceConnection> tickedConnections = new LinkedHashSet<>();

  private final Set<ProduceConnection> pausedConnections = new LinkedHashSet<>();

  // Paused because their topics fill the admission queue, in the order in which they will resume.
  private final SequencedSet<ProduceConnection> backloggedConnections = new LinkedHashSet<>();
  private final long processId;
  private long heldBytes;

  public ProduceService(
      DataContext context, IoLoops ioLoops, LeaderTotals leaderTotals, CommitCycle commitCycle) {
    this.commitCycle = commitCycle;
    this.context = context;
    this.processId = context.loop().getRandom().nextLong();
    this.heapAccount = context.sharedHeap().createAccount(1);
    this.leaderTotals = leaderTotals;
    this.admissionBudget = new AdmissionBudget(context, ioLoops, leaderTotals);
    this.admissionQueue = new AdmissionQueue(context.loop(), admissionBudget);
  }

  /** The ID is random and not stored, so that no restored disk can repeat it. */
  public long getProcessId() {
    return processId;
  }

  public LeaderListener getLeaderListener(long topicId) {
    TopicRouter router = findRouter(topicId);
    if (router == null) {
      router = new TopicRouter(topicId, this);
      routersByTopicId.put(topicId, router);
      routers.add(router);
    }
    return router;
  }

  /** Keeps only a client's newest connection, so that its older attempts are never processed. */
  public ConnectionHandler acceptConnection(
      Hello hello, Connection connection, TopicAccess access) {
    ProduceConnection accepted =
        new ProduceConnection(this, context.loop(), hello, connection, access);
    ProduceConnection existing = connectionsByClientId.get(hello.getClientId());
    if (existing != null && existing.getConnectionNumber() > hello.getConnectionNumber()) {
      accepted.close();
    } else {
      if (existing != null) {
        existing.close();
      }
      connectionsByClientId.put(hello.getClientId(), accepted);
      if (!connection.isChannel()) {
        startTicks(accepted);
      }
      if (hello.getRequestsProcessId() && connection.getWireVersion() >= WireVersion.V0_5) {
        connection.send(FrameType.CREDIT, Credit.newBuilder().setProcessId(processId).build());
      }
    }
    return accepted;
  }

  /** Returns the delays since the previous call. */
  public AdmissionDelays.Tick takeAdmissionDelays() {
    return admissionQueue.takeDelays();
  }

  public void onTick() {
    admissionBudget.onTick();
    chargeBufferedBytes();
    // Each idle connection costs a socket write.
    TickSpreader.runInGroups(
        context.loop(),
        List.copyOf(tickedConnections),
        CONNECTIONS_PER_TICK_TASK,
        ProduceConnection::onTick);
    routers.forEach(router -> router.onTick(context.config().holdTimeoutNanos()));
    if (routers.removeIf(TopicRouter::isUnused)) {
      routersByTopicId.values().removeIf(TopicRouter::isUnused);
    }
  }

  CommitCycle getCommitCycle() {
    return commitCycle;
  }

  ProducerPrefetcher getPrefetcher() {
    return prefetcher;
  }

  AdmissionQueue getAdmissionQueue() {
    return admissionQueue;
  }

  HandoffAnnouncer createAnnouncer(long topicId, Supplier<IntervalMap<String>> successorAddresses) {
    return new HandoffAnnouncer(
        context.loop(), topicId, connectionsByClientId.values(), successorAddresses);
  }

  RecoveryAnnouncer createRecoveryAnnouncer(long topicId, Supplier<IntervalSet> ownIntervals) {
    return new RecoveryAnnouncer(
        context.loop(), topicId, connectionsByClientId.values(), ownIntervals);
  }

  void announceStateLosses(long topicId) {
    List.copyOf(connectionsByClientId.values())
        .forEach(connection -> connection.announceStateLosses(topicId));
  }

  int getBrokerId() {
    return context.getBrokerId();
  }

  /** Returns the local leader that takes the records of {@code keyHash}. */
  public @Nullable StreamLeader findLeader(long topicId, long keyHash) {
    TopicRouter router = findRouter(topicId);
    return router == null ? null : router.findLeader(keyHash);
  }

  @Nullable TopicRouter findRouter(long topicId) {
    return routersByTopicId.get(topicId);
  }

  void removeConnection(long clientId, ProduceConnection connection) {
    connectionsByClientId.remove(clientId, connection);
    stopTicks(connection);
  }

  void startTicks(ProduceConnection connection) {
    tickedConnections.add(connection);
  }

  void stopTicks(ProduceConnection connection) {
    tickedConnections.remove(connection);
  }

  void addHeldBytes(long deltaBytes) {
    heldBytes += deltaBytes;
  }

  /** Held records get a quarter of the budget, so that they never pause other intervals. */
  boolean hasRoomToHold() {
    return heldBytes < computeMaxBufferedBytes() / 4;
  }

  /**
   * Pausing a connection takes effect only after a request, and each connection may send one. The
   * queue therefore has a hard limit too, which the topics that fill it reach first.
   */
  boolean canQueueRequest(long topicId) {
    long maxBytes = Math.max(computeMaxBufferedBytes(), MIN_QUEUE_LIMIT_BYTES);
    return admissionQueue.getQueuedBytes()
        < (admissionQueue.hasEqualShare(topicId) ? maxBytes : maxBytes + maxBytes / 2);
  }

  /**
   * Stops reading {@code connection} while the broker is over its memory limit, or the topic of its
   * latest request has filled the admission queue.
   */
  void applyBackpressure(ProduceConnection connection, long topicId) {
    chargeBufferedBytes();
    boolean isBacklogged = isQueueFull() && admissionQueue.hasEqualShare(topicId);
    if (isBacklogged || isOverLimit()) {
      if (pausedConnections.isEmpty() && backloggedConnections.isEmpty()) {
        context.loop().schedule(RESUME_CHECK_INTERVAL_NANOS, this::resumeConnections);
      }
      connection.setReadEnabled(false);
      (isBacklogged ? backloggedConnections : pausedConnections).add(connection);
    }
  }

  /**
   * A broker without a working leader buffers no further record. It keeps reading, since only a
   * rejection moves a producer away from a broker whose disk hangs. The admission queue counts
   * half, so that it stops all connections only far above its own limit.
   */
  private boolean isOverLimit() {
    long bufferedBytes = getAdmittedBytes() + admissionQueue.getQueuedBytes() / 2;
    return bufferedBytes > computeMaxBufferedBytes() && hasWorkingLeader();
  }

  private long getAdmittedBytes() {
    return Math.max(leaderTotals.getUncommittedBytes(), context.storage().getUnsyncedBytes());
  }

  private void chargeBufferedBytes() {
    heapAccount.setUsedBytes(getAdmittedBytes() + admissionQueue.getQueuedBytes() + heldBytes);
  }

  private long computeMaxBufferedBytes() {
    return heapAccount.computeLimitBytes(TOTAL_LIMIT_FACTOR * context.config().maxBufferedBytes())
        / TOTAL_LIMIT_FACTOR;
  }

  private boolean isQueueFull() {
    return admissionQueue.getQueuedBytes() > computeMaxBufferedBytes() / 2;
  }

  private boolean hasWorkingLeader() {
    return routers.stream().anyMatch(TopicRouter::hasWorkingLeader);
  }

  private void resumeConnections() {
    if (!isOverLimit()) {
      pausedConnections.forEach(connection -> connection.setReadEnabled(true));
      pausedConnections.clear();
      // Each has a full socket buffer, so resuming all would overshoot the limit many times.
      if (!backloggedConnections.isEmpty() && !isQueueFull()) {
        backloggedConnections.removeFirst().setReadEnabled(true);
      }
    }
    if (!pausedConnections.isEmpty() || !backloggedConnections.isEmpty()) {
      context.loop().schedule(RESUME_CHECK_INTERVAL_NANOS, this::resumeConnections);
    }
  }
}
