package io.rangelog.simulator.observation;

import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMember;
import io.rangelog.consensus.proto.RaftMembership;
import io.rangelog.consensus.proto.StoredRecord;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The last durable entry and the memberships in each broker's log of each Raft group. */
public final class RaftLogs {
  /** A log that ends at or above a committed entry, in this order, holds that entry. */
  private record EntryId(long term, long index) implements Comparable<EntryId> {
    static final EntryId NONE = new EntryId(0, 0);

    @Override
    public int compareTo(EntryId other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }

  private static final BinaryOperator<EntryId> MAX_ENTRY = BinaryOperator.maxBy(EntryId::compareTo);

  private static final class Log {
    /** The membership at the stored commit index, and all later ones. */
    final NavigableMap<Long, RaftMembership> membershipsByIndex = new TreeMap<>();

    EntryId lastEntry = EntryId.NONE;

    void addRecord(StoredRecord record) {
      if (record.hasSnapshot()) {
        lastEntry = new EntryId(record.getSnapshot().getTerm(), record.getSnapshot().getIndex());
        membershipsByIndex.clear();
        membershipsByIndex.put(lastEntry.index(), record.getSnapshot().getMembership());
      }
      long index = record.getFirstIndex();
      for (LogEntry entry : record.getEntriesList()) {
        membershipsByIndex.tailMap(index).clear();
        if (entry.hasMembership()) {
          checkVoters(entry.getMembership().getVotersList());
          membershipsByIndex.put(index, entry.getMembership());
        }
        lastEntry = new EntryId(entry.getTerm(), index++);
      }
      Long committedIndex = membershipsByIndex.floorKey(record.getCommitIndex());
      if (committedIndex != null) {
        membershipsByIndex.headMap(committedIndex).clear();
      }
    }

    /** Only one disk of a broker runs at a time, so a second voter only raises the majority. */
    private static void checkVoters(List<RaftMember> voters) {
      if (voters.stream().map(RaftMember::getBrokerId).distinct().count() < voters.size()) {
        throw new Violation(
            Property.P5,
            "two of the voters %s are on one broker",
            voters.stream().map(RaftMember::getBrokerId).toList());
      }
    }

    boolean hasSoleVoter(int brokerId) {
      return membershipsByIndex.values().stream()
          .anyMatch(
              each -> each.getVotersCount() == 1 && each.getVoters(0).getBrokerId() == brokerId);
    }
  }

  private static final class Group {
    final Map<Integer, Log> logsByBrokerId = new TreeMap<>();
    final Map<Integer, EntryId> maxByBrokerId = new HashMap<>();
    EntryId maxOfSoleVoters = EntryId.NONE;

    /** An entry is committed only once two brokers have held it, or the group's only voter. */
    EntryId computeCommitUpperBound() {
      return MAX_ENTRY.apply(
          maxOfSoleVoters,
          maxByBrokerId.values().stream()
              .sorted(Comparator.reverseOrder())
              .limit(2)
              .min(Comparator.naturalOrder())
              .orElse(EntryId.NONE));
    }
  }

  private final Map<String, Group> groupsByName = new HashMap<>();

  /** Returns whether the brokers outside {@code brokerIds} hold every committed entry. */
  public boolean hasCopiesOutside(Set<Integer> brokerIds) {
    return groupsByName.values().stream()
        .allMatch(
            group ->
                group.logsByBrokerId.entrySet().stream()
                    .anyMatch(
                        log ->
                            !brokerIds.contains(log.getKey())
                                && log.getValue()
                                        .lastEntry
                                        .compareTo(group.computeCommitUpperBound())
                                    >= 0));
  }

  /** Returns the memberships that some log of {@code shard}, or -1 for the root, may still use. */
  public List<RaftMembership> listMemberships(int shard) {
    return getGroup(shard < 0 ? "raft-root" : "raft-shard-" + shard)
        .logsByBrokerId
        .values()
        .stream()
        .flatMap(log -> log.membershipsByIndex.values().stream())
        .toList();
  }

  /** Returns whether the broker has ever stored a record of any Raft group. */
  public boolean wasMember(int brokerId) {
    return groupsByName.values().stream()
        .anyMatch(group -> group.maxByBrokerId.containsKey(brokerId));
  }

  void recordDurable(int brokerId, String groupName, StoredRecord record) {
    Group group = getGroup(groupName);
    Log log = group.logsByBrokerId.computeIfAbsent(brokerId, _ -> new Log());
    log.addRecord(record);
    group.maxByBrokerId.merge(brokerId, log.lastEntry, MAX_ENTRY);
    if (log.hasSoleVoter(brokerId)) {
      group.maxOfSoleVoters = MAX_ENTRY.apply(group.maxOfSoleVoters, log.lastEntry);
    }
  }

  void recordDeletion(int brokerId, String groupName) {
    getGroup(groupName).logsByBrokerId.remove(brokerId);
  }

  void recordDiskLoss(int brokerId) {
    groupsByName.values().forEach(group -> group.logsByBrokerId.remove(brokerId));
  }

  private Group getGroup(String groupName) {
    return groupsByName.computeIfAbsent(groupName, _ -> new Group());
  }
}
