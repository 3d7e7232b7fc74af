package io.rangelog.simulator.observation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/** The last durable entry of each broker's log of each Raft group. */
public final class RaftLogs {
  /** A log that ends at or above a committed entry, in this order, holds that entry. */
  record EntryId(long term, long index) implements Comparable<EntryId> {
    static final EntryId NONE = new EntryId(0, 0);

    @Override
    public int compareTo(EntryId other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }

  private record Group(Map<Integer, EntryId> lastByBrokerId, Map<Integer, EntryId> maxByBrokerId) {
    /** An entry of a group with several voters is committed only once two brokers have held it. */
    EntryId computeCommitUpperBound() {
      return maxByBrokerId.values().stream()
          .sorted(Comparator.reverseOrder())
          .limit(2)
          .min(Comparator.naturalOrder())
          .orElse(EntryId.NONE);
    }
  }

  private final Map<String, Group> groupsByName = new HashMap<>();

  /** Returns whether the brokers outside {@code brokerIds} hold every committed entry. */
  public boolean hasCopiesOutside(Set<Integer> brokerIds) {
    return groupsByName.values().stream()
        .allMatch(
            group ->
                group.lastByBrokerId().entrySet().stream()
                    .anyMatch(
                        log ->
                            !brokerIds.contains(log.getKey())
                                && log.getValue().compareTo(group.computeCommitUpperBound()) >= 0));
  }

  void recordDurable(int brokerId, String groupName, EntryId lastEntry) {
    Group group =
        groupsByName.computeIfAbsent(groupName, _ -> new Group(new HashMap<>(), new HashMap<>()));
    group.lastByBrokerId().put(brokerId, lastEntry);
    group.maxByBrokerId().merge(brokerId, lastEntry, BinaryOperator.maxBy(EntryId::compareTo));
  }

  void recordDiskLoss(int brokerId) {
    groupsByName.values().forEach(group -> group.lastByBrokerId().remove(brokerId));
  }
}
