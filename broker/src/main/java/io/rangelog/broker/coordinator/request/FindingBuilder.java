package io.rangelog.broker.coordinator.request;

import io.rangelog.broker.metadata.Run;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Sums up the streams of one topic that have the same fault, in bounded size. */
final class FindingBuilder {
  private static final int MAX_INTERVAL_COUNT = 256;

  /** Further damaged streams of the topic need another acceptance. */
  private static final int MAX_DAMAGE_ID_COUNT = 1024;

  /** Bounds the time for a long history. The finding then covers all keys. */
  private static final int MAX_ADDED_INTERVAL_COUNT = 1 << 14;

  private final SortedSet<Integer> missingBrokerIds = new TreeSet<>();
  private final IntervalMap<Boolean> keys = new IntervalMap<>();
  private final SortedSet<Integer> awaitedBrokerIds = new TreeSet<>();
  private final SortedSet<Integer> dataLossBrokerIds = new TreeSet<>();
  private final SortedSet<Integer> unsearchedBrokerIds = new TreeSet<>();
  private final Set<DiskWait.Disk> awaitedDisks = new LinkedHashSet<>();
  private final SortedSet<Long> damageIds = new TreeSet<>();
  private String error = "";
  private int addedIntervalCount;
  private int streamCount;
  private long startPosition = Long.MAX_VALUE;
  private long endPosition;

  FindingBuilder addStream(List<Integer> missingIds) {
    streamCount++;
    missingBrokerIds.addAll(missingIds);
    return this;
  }

  FindingBuilder addWait(@Nullable DiskWait wait) {
    if (wait != null) {
      awaitedBrokerIds.addAll(wait.getBrokerIdsList());
      awaitedDisks.addAll(wait.getDisksList());
      if (damageIds.size() < MAX_DAMAGE_ID_COUNT) {
        damageIds.addAll(wait.getDamageIdsList());
      }
      if (wait.getNeedsDataLoss()) {
        dataLossBrokerIds.addAll(wait.getBrokerIdsList());
      }
    }
    return this;
  }

  /** Takes brokers that are down and hold no listed copy, but on which a truncation would wait. */
  void addUnsearchedBrokers(List<Integer> brokerIds) {
    if (unsearchedBrokerIds.addAll(brokerIds)) {
      error =
          "an accepted loss also waits for the brokers %s, which are down and may have another copy"
              .formatted(unsearchedBrokerIds);
    }
  }

  void setError(String error) {
    this.error = error;
  }

  void addIntervals(List<HashInterval> intervals) {
    intervals.forEach(this::addInterval);
  }

  void addRun(Run run) {
    addInterval(run.interval());
    startPosition = Math.min(startPosition, run.startPosition());
    endPosition = Math.max(endPosition, run.endPosition());
  }

  Finding.Builder createFinding() {
    IntervalSet intervals =
        addedIntervalCount > MAX_ADDED_INTERVAL_COUNT
            ? IntervalSet.ALL
            : keys.findIntervals(_ -> true);
    List<HashInterval> sorted = intervals.getIntervals();
    if (sorted.size() > MAX_INTERVAL_COUNT) {
      intervals =
          intervals.union(
              IntervalSet.of(
                  new HashInterval(
                      sorted.get(MAX_INTERVAL_COUNT - 1).first(), sorted.getLast().last())));
    }
    return Finding.newBuilder()
        .setWait(
            DiskWait.newBuilder()
                .addAllBrokerIds(awaitedBrokerIds)
                .addAllDisks(awaitedDisks)
                .setNeedsDataLoss(!dataLossBrokerIds.isEmpty())
                .addAllLosslessBrokerIds(
                    awaitedBrokerIds.stream()
                        .filter(id -> !dataLossBrokerIds.contains(id))
                        .toList())
                .addAllDamageIds(damageIds))
        .setStreamCount(streamCount)
        .setError(error)
        .addAllIntervals(intervals.toProto())
        .setStartPosition(Math.min(startPosition, endPosition))
        .setEndPosition(endPosition)
        .addAllMissingBrokerIds(missingBrokerIds);
  }

  private void addInterval(HashInterval interval) {
    if (++addedIntervalCount <= MAX_ADDED_INTERVAL_COUNT) {
      keys.put(interval, true);
    }
  }
}
