package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.Services;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.Move;
import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Limits a shard's deferrable handoffs in flight, counted per target stream. Each one makes brokers
 * copy producer state and every client change a route, so handing off all streams at once delays
 * all keys (journal/overload.md). The window grows while handoffs are fast, and otherwise halves.
 */
final class HandoffWindow {
  /** Moves all streams of a topic on a small cluster at once. */
  private static final int INITIAL_SIZE = 12;

  private static final int MIN_SIZE = 4;

  // The rounds in which all of the shard's streams can be replaced.
  private static final int MIN_ROUND_COUNT = 4;
  private static final int MAX_ROUND_COUNT = 16;

  private static final long FAST_HANDOFF_NANOS = 250_000_000;

  /** A handoff that is stuck frees its slot after this time, and an unused window is reset. */
  private static final long EXPIRY_NANOS = 3_000_000_000L;

  private record Handoff(long topicId, List<HashInterval> intervals, long startNanos) {}

  private final Services services;
  private final List<Handoff> handoffs = new ArrayList<>();
  private int size = INITIAL_SIZE;
  private int streamCount;
  private long lastDecreaseNanos;
  private long lastCompletionNanos;

  HandoffWindow(Services services) {
    this.services = services;
  }

  /** Returns the number of targets to which handoffs may start now. */
  int getFreeCount() {
    return Math.max(0, size - handoffs.size());
  }

  /** Counts {@code moves}, which share a target, and returns false if the window is full. */
  boolean tryAddHandoff(Topic topic, List<Move> moves) {
    if (getFreeCount() == 0) {
      return false;
    }
    List<HashInterval> intervals = moves.stream().map(Move::interval).toList();
    handoffs.add(new Handoff(topic.getTopicId(), intervals, services.getElapsedNanos()));
    return true;
  }

  /** All plans for {@code topic} must be in the metadata. */
  void onTopicChanged(Topic topic) {
    completeHandoffs(
        handoff ->
            handoff.topicId == topic.getTopicId()
                && handoff.intervals.stream().noneMatch(topic::hasPendingOperation));
  }

  void onInterval() {
    streamCount =
        services.metadata().getTopics().stream()
            .mapToInt(topic -> topic.getOpenStreams().size())
            .sum();
    long nowNanos = services.getElapsedNanos();
    completeHandoffs(handoff -> nowNanos - handoff.startNanos >= EXPIRY_NANOS);
    if (handoffs.isEmpty() && nowNanos - lastCompletionNanos >= EXPIRY_NANOS) {
      setSize(INITIAL_SIZE);
    }
  }

  private void completeHandoffs(Predicate<Handoff> filter) {
    long nowNanos = services.getElapsedNanos();
    for (Handoff handoff : handoffs.stream().filter(filter).toList()) {
      handoffs.remove(handoff);
      lastCompletionNanos = nowNanos;
      if (nowNanos - handoff.startNanos <= FAST_HANDOFF_NANOS) {
        setSize(size + 1);
      } else if (handoff.startNanos >= lastDecreaseNanos) {
        setSize(size / 2);
        lastDecreaseNanos = nowNanos;
      }
    }
  }

  private void setSize(int newSize) {
    size =
        Math.clamp(
            newSize,
            Math.max(MIN_SIZE, Math.ceilDiv(streamCount, MAX_ROUND_COUNT)),
            Math.max(INITIAL_SIZE, Math.ceilDiv(streamCount, MIN_ROUND_COUNT)));
  }
}
