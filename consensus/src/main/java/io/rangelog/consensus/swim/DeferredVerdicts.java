package io.rangelog.consensus.swim;

import io.rangelog.consensus.proto.MemberUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Other members' verdicts on members that are alive here. After a partition, each side holds all of
 * the other dead, and adopting that would make running members look down to their own side.
 *
 * <p>Most subjects hear of a verdict through their own probes. The others are notified directly
 * after half of the delay, so a verdict becomes a suspicion only if its subject does not answer.
 */
final class DeferredVerdicts {
  private record Verdict(MemberUpdate suspicion, long notificationNanos, long dueNanos) {}

  /** In order of arrival. */
  private final LinkedHashMap<Integer, Verdict> verdictsByBrokerId = new LinkedHashMap<>();

  /** The subset whose subject has not been notified. */
  private final LinkedHashMap<Integer, Verdict> unsentByBrokerId = new LinkedHashMap<>();

  void add(MemberUpdate update, long nowNanos, long delayNanos) {
    if (!verdictsByBrokerId.containsKey(update.getBrokerId())) {
      MemberUpdate suspicion = update.toBuilder().clearDead().clearVersion().clearPayload().build();
      Verdict verdict = new Verdict(suspicion, nowNanos + delayNanos / 2, nowNanos + delayNanos);
      verdictsByBrokerId.put(update.getBrokerId(), verdict);
      unsentByBrokerId.put(update.getBrokerId(), verdict);
    }
  }

  void remove(int brokerId) {
    verdictsByBrokerId.remove(brokerId);
    unsentByBrokerId.remove(brokerId);
  }

  /** Returns the oldest verdict whose subject is due to be notified, only once, or null. */
  @Nullable MemberUpdate takeNotification(long nowNanos) {
    Map.Entry<Integer, Verdict> oldest = unsentByBrokerId.firstEntry();
    return oldest == null || oldest.getValue().notificationNanos > nowNanos
        ? null
        : unsentByBrokerId.pollFirstEntry().getValue().suspicion;
  }

  /** Removes and returns the verdicts whose delay has passed. */
  List<MemberUpdate> takeDueSuspicions(long nowNanos) {
    List<MemberUpdate> suspicions = new ArrayList<>();
    while (!verdictsByBrokerId.isEmpty()
        && verdictsByBrokerId.firstEntry().getValue().dueNanos <= nowNanos) {
      MemberUpdate suspicion = verdictsByBrokerId.firstEntry().getValue().suspicion;
      remove(suspicion.getBrokerId());
      suspicions.add(suspicion);
    }
    return suspicions;
  }
}
