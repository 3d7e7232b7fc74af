package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Finds the leaders of one topic without metadata, by probing each known broker in turn. */
final class LeaderSearch {
  /** Keys without any leader must not cost a steady flow of connections. */
  private static final long PASS_INTERVAL_NANOS = 10_000_000_000L;

  private final LoopContext context;
  private final long topicId;
  private final BiConsumer<IntervalSet, String> onLeader;
  private final List<String> unprobedAddresses = new ArrayList<>();
  private final Map<String, IntervalSet> intervalsByLeader = new LinkedHashMap<>();
  private long nextPassNanos;

  LeaderSearch(LoopContext context, long topicId, BiConsumer<IntervalSet, String> onLeader) {
    this.context = context;
    this.topicId = topicId;
    this.onLeader = onLeader;
    this.nextPassNanos = context.loop().getMonotonicNanos();
  }

  /** Continues the search for the leaders of {@code intervals}. Called about once per second. */
  void continueSearch(IntervalSet intervals, long nowNanos) {
    // A route ignores an answer while it has records on a connection, so answers are repeated.
    intervalsByLeader.forEach((address, led) -> onLeader.accept(led.intersect(intervals), address));
    if (unprobedAddresses.isEmpty() && nowNanos - nextPassNanos >= 0) {
      intervalsByLeader.clear();
      unprobedAddresses.addAll(context.brokers().listAddresses());
    }
    for (int i = 0; i < LeaderProbe.MAX_BATCH_COUNT && !unprobedAddresses.isEmpty(); i++) {
      String address =
          unprobedAddresses.remove(context.loop().getRandom().nextInt(unprobedAddresses.size()));
      nextPassNanos = nowNanos + PASS_INTERVAL_NANOS;
      LeaderProbe.sendProbe(
          context,
          address,
          topicId,
          led -> {
            intervalsByLeader.merge(address, led, IntervalSet::union);
            onLeader.accept(led, address);
          });
    }
  }

  /** Discards the answers, which a later search must not take for current ones. */
  void endSearch() {
    intervalsByLeader.clear();
    unprobedAddresses.clear();
  }
}
