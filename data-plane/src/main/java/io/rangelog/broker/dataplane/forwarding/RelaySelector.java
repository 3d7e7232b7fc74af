package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.runtime.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the <i>relay</i> for a leader that this forwarder cannot reach: another broker that
 * forwards the channel once more (journal/bugs/two-hop-path.md).
 */
final class RelaySelector {
  /** A client connects within this time after its probe has succeeded. */
  private static final long ATTEMPT_TIMEOUT_NANOS = 2_000_000_000L;

  private record Attempt(int relayId, long startNanos, BooleanSupplier hasSucceeded) {}

  private final EventLoop loop;
  private final Map<Integer, Attempt> attemptsByLeaderId = new HashMap<>();
  private final Map<Integer, Integer> candidateIdsByLeaderId = new HashMap<>();

  RelaySelector(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the relay of the latest channel to the leader, if that is recent and has opened. */
  @Nullable Integer findWorkingRelay(int leaderId) {
    Attempt attempt = attemptsByLeaderId.get(leaderId);
    return attempt != null
            && loop.getMonotonicNanos() - attempt.startNanos() < ATTEMPT_TIMEOUT_NANOS
            && attempt.hasSucceeded().getAsBoolean()
        ? attempt.relayId()
        : null;
  }

  /**
   * Returns a random one of {@code brokerIds} other than the leader, or null. It returns a
   * candidate a second time unless {@link #addAttempt} follows, because its link may be new.
   */
  @Nullable Integer selectRelay(int leaderId, Collection<Integer> brokerIds) {
    Integer candidateId = candidateIdsByLeaderId.remove(leaderId);
    List<Integer> otherIds = brokerIds.stream().filter(id -> id != leaderId).toList();
    if (candidateId == null && !otherIds.isEmpty()) {
      candidateId = otherIds.get(loop.getRandom().nextInt(otherIds.size()));
      candidateIdsByLeaderId.put(leaderId, candidateId);
    }
    return candidateId;
  }

  void addAttempt(int leaderId, int relayId, BooleanSupplier hasSucceeded) {
    candidateIdsByLeaderId.remove(leaderId);
    attemptsByLeaderId.put(leaderId, new Attempt(relayId, loop.getMonotonicNanos(), hasSucceeded));
  }
}
