package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.StoredRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks Raft's safety properties from what the members report, write and apply. */
final class RaftChecker {
  private record EntryId(long index, long term) {}

  private record LinkedEntry(long previousTerm, LogEntry entry) {}

  private final Map<Long, MemberId> leaderByTerm = new HashMap<>();
  private final TreeMap<Long, Long> commitIndexByTerm = new TreeMap<>();
  private final Map<EntryId, LinkedEntry> entries = new HashMap<>();
  private final Map<Long, Long> committedTermByIndex = new HashMap<>();
  private final List<Long> stateHashes = new ArrayList<>();

  static void check(boolean condition, String failure, Object... values) {
    if (!condition) {
      throw new AssertionError(failure + " " + Arrays.toString(values));
    }
  }

  /** Returns the most commands that any member has applied. */
  long getAppliedCount() {
    return stateHashes.size();
  }

  int getLeaderCount() {
    return leaderByTerm.size();
  }

  /** Checks election safety and leader completeness. */
  void onStatus(MemberId member, RaftStatus status) {
    commitIndexByTerm.merge(status.term(), status.commitIndex(), Math::max);
    if (!member.equals(status.leader())) {
      return;
    }
    MemberId earlierLeader = leaderByTerm.putIfAbsent(status.term(), member);
    if (earlierLeader != null) {
      check(earlierLeader.equals(member), "election safety: two leaders", earlierLeader, member);
      return;
    }
    for (long commitIndex : commitIndexByTerm.headMap(status.term()).values()) {
      check(status.lastIndex() > commitIndex, "leader completeness: short log", member, status);
    }
  }

  /**
   * Checks log matching and the agreement on committed entries, and applies record to terms, which
   * holds the term at each index of one member's store.
   */
  void onRecord(MemberId member, StoredRecord record, NavigableMap<Long, Long> terms) {
    if (record.hasSnapshot()) {
      terms.clear();
      terms.put(record.getSnapshot().getIndex(), record.getSnapshot().getTerm());
    }
    long index = record.getFirstIndex();
    terms.tailMap(index).clear();
    for (LogEntry entry : record.getEntriesList()) {
      LinkedEntry linked = new LinkedEntry(index == 1 ? 0 : terms.get(index - 1), entry);
      LinkedEntry known = entries.putIfAbsent(new EntryId(index, entry.getTerm()), linked);
      check(known == null || known.equals(linked), "log matching: entries differ", member, index);
      terms.put(index++, entry.getTerm());
    }
    for (Map.Entry<Long, Long> committed :
        terms.headMap(record.getCommitIndex(), true).descendingMap().entrySet()) {
      Long knownTerm = committedTermByIndex.putIfAbsent(committed.getKey(), committed.getValue());
      if (knownTerm != null) {
        check(knownTerm.equals(committed.getValue()), "commit safety: terms differ", committed);
        // By log matching, all earlier entries agree too.
        break;
      }
    }
  }

  /** Checks state machine safety. stateHash covers the first commandCount commands. */
  void onState(MemberId member, long commandCount, long stateHash) {
    if (commandCount > stateHashes.size()) {
      stateHashes.add(stateHash);
    }
    check(
        commandCount == 0 || stateHashes.get((int) commandCount - 1) == stateHash,
        "state machine safety: states differ",
        member,
        commandCount);
  }
}
