package io.rangelog.client.lookup;

import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Routes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Commits barriers on the producers' paths, which lead through other brokers if a leader cannot be
 * reached. The lookups of one leader share the next barrier that starts after their request.
 */
final class ForwardedBarriers {
  /** Bounds how long an unavailable key delays the others of its barrier. */
  private static final long TIMEOUT_NANOS = 3_000_000_000L;

  private record Leader(long topicId, String address) {}

  private record Waiter(long keyHash, Routes routes, Consumer<OptionalLong> callback) {}

  private final BarrierRequester barriers;

  /** Has an entry for each leader with a running barrier. */
  private final Map<Leader, List<Waiter>> nextWaitersByLeader = new HashMap<>();

  ForwardedBarriers(BarrierRequester barriers) {
    this.barriers = barriers;
  }

  /** Passes a position at or above each acknowledged record of the key, or none after a failure. */
  void requestBarrier(
      Routes routes, String leaderAddress, long keyHash, Consumer<OptionalLong> callback) {
    Leader leader = new Leader(routes.getTopicId(), leaderAddress);
    boolean isRunning = nextWaitersByLeader.containsKey(leader);
    nextWaitersByLeader
        .computeIfAbsent(leader, unused -> new ArrayList<>())
        .add(new Waiter(keyHash, routes, callback));
    if (!isRunning) {
      startBarrier(leader);
    }
  }

  private void startBarrier(Leader leader) {
    List<Waiter> waiters = nextWaitersByLeader.remove(leader);
    if (waiters == null || waiters.isEmpty()) {
      return;
    }
    nextWaitersByLeader.put(leader, new ArrayList<>());
    Consumer<IntervalMap<Long>> onResolved =
        positions -> {
          for (Waiter waiter : waiters) {
            Long position = positions.get(waiter.keyHash());
            waiter
                .callback()
                .accept(position == null ? OptionalLong.empty() : OptionalLong.of(position));
          }
          startBarrier(leader);
        };
    barriers.resolvePartialPositions(
        waiters.get(waiters.size() - 1).routes(),
        IntervalSet.copyOf(
            waiters.stream()
                .map(each -> new HashInterval(each.keyHash(), each.keyHash()))
                .toList()),
        TIMEOUT_NANOS,
        onResolved,
        // The lookups meet the cause when they refresh their routes.
        error -> onResolved.accept(new IntervalMap<>()));
  }
}
