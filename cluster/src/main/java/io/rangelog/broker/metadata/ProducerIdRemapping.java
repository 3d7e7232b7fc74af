package io.rangelog.broker.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.broker.metadata.proto.ScopeChange;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProducerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which producer rows deduplicate each key of a topic, after accepted data losses.
 *
 * <p>Any producer table, and any later block, may list the sequences of lost records. The keys of a
 * lost run therefore move to a new <i>scope</i>: their producer IDs are XORed with a new mask, and
 * the rows of those IDs are rebuilt from the surviving blocks of just these keys. All other keys
 * keep serving from the old rows, since a retry has the same key. See
 * journal/accepted-data-loss.md.
 */
public final class ProducerIdRemapping {
  final List<ScopeChange> changes = new ArrayList<>(0);

  /** Keeps {@link #countAppliedChanges} from decreasing when a rebuild restores a merged list. */
  int omittedChangeCount;

  public List<ScopeChange> listChanges() {
    return List.copyOf(changes);
  }

  /** Returns the intervals whose owner must be recovered, so that its successor changes scope. */
  public List<HashInterval> listPendingIntervals() {
    return changes.stream()
        .filter(change -> change.getState() == ScopeChange.State.PENDING)
        .map(ProducerIdRemapping::getInterval)
        .toList();
  }

  /**
   * Returns whether a leader may still answer DUPLICATE for a record of {@code interval} that was
   * lost after {@code position}. Clients must not learn of that loss yet, or they would resend it.
   */
  public boolean isLossPending(HashInterval interval, long position) {
    return changes.stream()
        .anyMatch(
            change ->
                change.getState() == ScopeChange.State.PENDING
                    && change.getLossPosition() <= position
                    && getInterval(change).overlaps(interval));
  }

  public boolean isRebuilding(HashInterval interval) {
    return changes.stream()
        .anyMatch(
            change ->
                change.getState() == ScopeChange.State.REBUILDING
                    && getInterval(change).overlaps(interval));
  }

  /** Returns the changes that are in force, for each part of {@code interval} that has any. */
  public List<IntervalMap.Entry<List<ScopeChange>>> getChanges(HashInterval interval) {
    IntervalMap<List<ScopeChange>> changesByHash = new IntervalMap<>();
    for (ScopeChange change : changes) {
      if (change.getState() != ScopeChange.State.PENDING) {
        changesByHash.update(
            getInterval(change),
            List.of(change),
            earlier -> Stream.concat(earlier.stream(), Stream.of(change)).distinct().toList());
      }
    }
    return changesByHash.getEntries(interval);
  }

  /** Returns the masks that all keys share, as after a rebuild of the topic. */
  public Set<Long> listMasksOfAllKeys() {
    Map<Long, List<HashInterval>> intervalsByMask =
        changes.stream()
            .collect(
                Collectors.groupingBy(
                    ScopeChange::getIdMask,
                    Collectors.mapping(ProducerIdRemapping::getInterval, Collectors.toList())));
    intervalsByMask
        .values()
        .removeIf(intervals -> !IntervalSet.copyOf(intervals).equals(IntervalSet.ALL));
    return intervalsByMask.keySet();
  }

  /** Runs share a mask only if none has surviving blocks that are newer than another's loss. */
  void addLostRun(Run run, long lossEpoch) {
    changes.add(
        ScopeChange.newBuilder()
            .setInterval(run.interval().toProto())
            .setIdMask(
                ProducerId.createMask(
                    Hashing.xxh3_64()
                        .hashLongLongLongToLong(run.streamId(), run.startPosition(), lossEpoch),
                    lossEpoch))
            .setLossEpoch(lossEpoch)
            .setLossPosition(run.startPosition())
            .build());
  }

  /** Returns the changes that are in force, without the progress of their rebuilds. */
  List<ScopeChange> listAppliedChanges() {
    return changes.stream()
        .filter(change -> change.getState() != ScopeChange.State.PENDING)
        .map(change -> change.toBuilder().setState(ScopeChange.State.REBUILT).build())
        .toList();
  }

  int countAppliedChanges() {
    return changes.size() - listPendingIntervals().size() + omittedChangeCount;
  }

  /** Drops the pending changes, and returns them. */
  List<ScopeChange> removePendingChanges() {
    List<ScopeChange> pending =
        changes.stream().filter(change -> change.getState() == ScopeChange.State.PENDING).toList();
    changes.removeIf(change -> change.getState() == ScopeChange.State.PENDING);
    return pending;
  }

  /**
   * Takes the applied changes of {@code record} if they are later than this state. {@link
   * #removePendingChanges} and {@link #startRebuildOfAllKeys} must follow.
   */
  void restoreChanges(TopicRecord record) {
    int recordedCount =
        record.getScopeChangesMerged()
            ? record.getAppliedScopeChangeCount()
            : record.getScopeChangesCount();
    if (recordedCount > countAppliedChanges()) {
      changes.removeIf(change -> change.getState() != ScopeChange.State.PENDING);
      changes.addAll(record.getScopeChangesList());
      omittedChangeCount = recordedCount - record.getScopeChangesCount();
    }
  }

  /**
   * All keys open at {@code startPosition}, in one scope whose loss starts with {@code lostRun}.
   */
  void startRebuildOfAllKeys(Run lostRun, long lossEpoch, long startPosition) {
    addLostRun(
        new Run(
            lostRun.streamId(),
            HashInterval.ALL,
            lostRun.startPosition(),
            startPosition,
            startPosition,
            /* lost= */ true),
        lossEpoch);
    startRebuilds(HashInterval.ALL, startPosition);
  }

  /** A recovery has opened {@code interval} at {@code startPosition}. */
  void startRebuilds(HashInterval interval, long startPosition) {
    updateChanges(
        interval,
        ScopeChange.State.PENDING,
        change -> change.setState(ScopeChange.State.REBUILDING).setStartPosition(startPosition));
  }

  /** A majority of the replicas of {@code interval} has its rebuilt rows durably. */
  void finishRebuilds(HashInterval interval) {
    updateChanges(
        interval,
        ScopeChange.State.REBUILDING,
        change -> change.setState(ScopeChange.State.REBUILT));
  }

  private void updateChanges(
      HashInterval interval, ScopeChange.State state, UnaryOperator<ScopeChange.Builder> update) {
    for (int index = changes.size() - 1; index >= 0; index--) {
      ScopeChange change = changes.get(index);
      HashInterval whole = getInterval(change);
      if (change.getState() == state && whole.overlaps(interval)) {
        changes.set(
            index,
            update
                .apply(change.toBuilder())
                .setInterval(whole.intersect(interval).toProto())
                .build());
        for (HashInterval rest : IntervalSet.of(whole).subtract(IntervalSet.of(interval))) {
          changes.add(change.toBuilder().setInterval(rest.toProto()).build());
        }
      }
    }
  }

  private static HashInterval getInterval(ScopeChange change) {
    return HashInterval.fromProto(change.getInterval());
  }
}
