package io.rangelog.broker.consumergroup;

import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * Removes the workers that miss their session timeout. The deadlines are not replicated: a new
 * coordinator gives every worker a full timeout.
 */
final class SessionTracker {
  private static final class Session {
    final GroupKey groupKey;
    final long timeoutNanos;
    long deadlineNanos;

    /** The removal is proposed, so no heartbeat may be answered. */
    boolean expired;

    Session(GroupKey groupKey, long timeoutNanos) {
      this.groupKey = groupKey;
      this.timeoutNanos = timeoutNanos;
    }
  }

  private final EventLoop loop;
  private final GroupProposer proposer;
  private final PauseTolerantClock clock;
  private final Map<Long, Session> sessionsByWorkerId = new LinkedHashMap<>();

  SessionTracker(EventLoop loop, GroupProposer proposer, long tickIntervalNanos) {
    this.loop = loop;
    this.proposer = proposer;
    this.clock = new PauseTolerantClock(loop::getMonotonicNanos, 2 * tickIntervalNanos);
  }

  void startSession(GroupKey groupKey, GroupMember worker) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(worker.sessionTimeoutMillis());
    sessionsByWorkerId.putIfAbsent(worker.workerId(), new Session(groupKey, timeoutNanos));
    renewSession(groupKey, worker.workerId());
  }

  void renewSession(GroupKey groupKey, long workerId) {
    Session session = sessionsByWorkerId.get(workerId);
    if (session != null && session.groupKey.equals(groupKey)) {
      clock.updateTime();
      session.deadlineNanos = clock.getNanos() + session.timeoutNanos;
    }
  }

  boolean isAlive(long workerId) {
    Session session = sessionsByWorkerId.get(workerId);
    return session != null && !session.expired;
  }

  void endSession(long workerId) {
    sessionsByWorkerId.remove(workerId);
  }

  void expireSessions(ObjLongConsumer<GroupKey> onExpiry) {
    clock.updateTime();
    // Heartbeats may be waiting for this loop, and each expiry would add to its work.
    long extensionNanos = loop.getTimeoutExtensionNanos();
    sessionsByWorkerId.forEach(
        (workerId, session) -> {
          if (!session.expired && clock.getNanos() > session.deadlineNanos + extensionNanos) {
            session.expired = true;
            onExpiry.accept(session.groupKey, workerId);
            GroupRequest.Heartbeat.Builder leave =
                GroupRequest.Heartbeat.newBuilder().setWorkerId(workerId).setLeave(true);
            proposer.proposeChange(
                session.groupKey.createChange().setHeartbeat(leave), _ -> endSession(workerId));
          }
        });
  }
}
