package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.ScopeChange;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes and combines the scope changes of {@link TopicRecord}s. One accepted loss adds a change
 * per lost run, and every stream command repeats a record, so the list is merged, and a long one is
 * limited to the keys of the stream.
 */
public final class ScopeRecords {
  private static final int MAX_COMPLETE_CHANGE_COUNT = 64;

  /** About 250 KiB per command of an open stream. */
  private static final int MAX_MERGED_CHANGE_COUNT = 4096;

  private ScopeRecords() {}

  /** Returns whether {@code record} has every change that its stream's keys have had. */
  public static boolean hasChanges(TopicRecord record) {
    return record.getScopeChangesMerged()
        || record.getScopeChangesCount() >= record.getAppliedScopeChangeCount();
  }

  /** Gives {@code target}, for each key, the changes of the latest record that has any for it. */
  public static void combineChanges(List<TopicRecord> records, TopicRecord.Builder target) {
    List<TopicRecord> latestFirst =
        records.stream()
            .filter(ScopeRecords::hasChanges)
            .sorted(Comparator.comparingInt(TopicRecord::getAppliedScopeChangeCount).reversed())
            .toList();
    TopicRecord latest = latestFirst.stream().findFirst().orElse(TopicRecord.getDefaultInstance());
    target.clearScopeChanges().setScopeChangesMerged(latest.getScopeChangesMerged());
    if (!latest.getScopeChangesMerged()) {
      target.addAllScopeChanges(latest.getScopeChangesList());
      return;
    }
    target.setAppliedScopeChangeCount(latest.getAppliedScopeChangeCount());
    IntervalSet remainingKeys = IntervalSet.ALL;
    for (TopicRecord record : latestFirst) {
      List<ScopeChange> changes = mergeChanges(record.getScopeChangesList(), remainingKeys);
      target.addAllScopeChanges(changes);
      remainingKeys =
          remainingKeys.subtract(
              IntervalSet.fromProto(changes.stream().map(ScopeChange::getInterval).toList()));
    }
  }

  static void writeChanges(
      ProducerIdRemapping scopes, IntervalSet keys, boolean mayMerge, TopicRecord.Builder record) {
    record.setAppliedScopeChangeCount(scopes.countAppliedChanges());
    List<ScopeChange> changes = scopes.listAppliedChanges();
    if (mayMerge && !changes.isEmpty()) {
      changes = mergeChanges(changes, IntervalSet.ALL);
      if (changes.size() > MAX_COMPLETE_CHANGE_COUNT) {
        changes = mergeChanges(changes, keys);
      }
      if (changes.size() <= MAX_MERGED_CHANGE_COUNT) {
        record.setScopeChangesMerged(true).addAllScopeChanges(changes);
      }
    } else if (changes.size() <= MAX_COMPLETE_CHANGE_COUNT) {
      record.addAllScopeChanges(changes);
    }
  }

  /** No block has only some of the changes that start at one position, so they act as one. */
  private static List<ScopeChange> mergeChanges(List<ScopeChange> changes, IntervalSet keys) {
    Map<Long, IntervalMap<ScopeChange>> changesByStart = new TreeMap<>();
    for (ScopeChange change : changes) {
      IntervalSet changedKeys = IntervalSet.of(HashInterval.fromProto(change.getInterval()));
      for (HashInterval interval : keys.intersect(changedKeys)) {
        changesByStart
            .computeIfAbsent(change.getStartPosition(), _ -> new IntervalMap<>())
            .update(
                interval,
                change.toBuilder().clearInterval().clearIdMask().build(),
                sum ->
                    sum.toBuilder()
                        .setIdMask(sum.getIdMask() ^ change.getIdMask())
                        .setLossEpoch(Math.max(sum.getLossEpoch(), change.getLossEpoch()))
                        .setLossPosition(Math.min(sum.getLossPosition(), change.getLossPosition()))
                        .build());
      }
    }
    List<ScopeChange> merged = new ArrayList<>();
    for (IntervalMap<ScopeChange> changesByHash : changesByStart.values()) {
      for (IntervalMap.Entry<ScopeChange> entry : changesByHash.getEntries()) {
        merged.add(entry.value().toBuilder().setInterval(entry.interval().toProto()).build());
      }
    }
    return merged;
  }
}
