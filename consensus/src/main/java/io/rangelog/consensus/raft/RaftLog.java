package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.SnapshotHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The entries after a compacted prefix, the memberships that they define, and how far they are
 * committed, written and durable.
 */
final class RaftLog {
  /** Approximates the heap that an entry occupies besides its serialized size. */
  private static final int ENTRY_OVERHEAD_BYTES = 100;

  private record SizedEntry(LogEntry entry, long cumulativeBytes) {}

  private final List<SizedEntry> entries = new ArrayList<>();

  /** By the index at which each takes effect. The first key is at most baseIndex. */
  private final TreeMap<Long, Membership> memberships = new TreeMap<>();

  /** Outlives compaction, because restored logs that continue alone always start with a jump. */
  private final List<SnapshotHeader.TermJump> termJumps = new ArrayList<>();

  /** The last compacted entry. It is committed. */
  private long baseIndex;

  private long baseTerm;
  private long baseCumulativeBytes;
  private long commitIndex;

  /** The store matches this log through writtenIndex once the write in flight is durable. */
  private long writtenIndex;

  private long durableIndex;

  RaftLog() {
    memberships.put(0L, Membership.EMPTY);
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return baseIndex + entries.size();
  }

  long getLastTerm() {
    return getTerm(getLastIndex());
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getWrittenIndex() {
    return writtenIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).getTerm();
  }

  LogEntry getEntry(long index) {
    return getSizedEntry(index).entry();
  }

  /** Returns whether this log holds a leader's entry at index, or has compacted it. */
  boolean matches(long index, long term) {
    return index < baseIndex || (index <= getLastIndex() && getTerm(index) == term);
  }

  /** Returns the entries from firstIndex on that fit in maxBytes, or one if none fits. */
  List<LogEntry> getEntries(long firstIndex, long maxBytes) {
    List<LogEntry> batch = new ArrayList<>();
    for (long index = firstIndex; index <= getLastIndex(); index++) {
      if (!batch.isEmpty() && getBytesBetween(firstIndex - 1, index) > maxBytes) {
        break;
      }
      batch.add(getEntry(index));
    }
    return batch;
  }

  /** Returns the size of the uncompacted entries in (afterIndex, lastIndex]. */
  long getBytesBetween(long afterIndex, long lastIndex) {
    return getCumulativeBytes(lastIndex) - getCumulativeBytes(afterIndex);
  }

  /** Returns the latest membership, committed or not. */
  Membership getMembership() {
    return memberships.lastEntry().getValue();
  }

  /** Returns the last membership that is known to be committed, and all later ones. */
  List<Membership> listUnsettledMemberships() {
    return List.copyOf(
        memberships.tailMap(Objects.requireNonNull(memberships.floorKey(commitIndex))).values());
  }

  /**
   * Returns the memberships in each of which a commit or an election needs a majority. A change
   * needs the previous voters too, or losing half of them could hide it from the rest. The change
   * that starts a term is exempt, because a unanimous ballot has decided it.
   */
  List<Membership> listQuorumMemberships() {
    long index = getMembershipIndex();
    return isChangeInProgress() && index > 1 && getTerm(index - 1) == getTerm(index)
        ? List.of(getMembership(), getMembershipAt(index - 1))
        : List.of(getMembership());
  }

  long getMembershipIndex() {
    return memberships.lastKey();
  }

  Membership getMembershipAt(long index) {
    return Objects.requireNonNull(memberships.floorEntry(index)).getValue();
  }

  boolean isChangeInProgress() {
    return getMembershipIndex() > commitIndex;
  }

  /** Returns whether the snapshot's history differs from the committed entries of this log. */
  boolean isDivergent(SnapshotHeader snapshot) {
    long index = Math.min(commitIndex, snapshot.getIndex());
    return !mapJumpTerms(termJumps, index).equals(mapJumpTerms(snapshot.getTermJumpsList(), index));
  }

  /** Returns whether a jump has passed {@code term} without an accepted loss of its entries. */
  boolean isTermSkipped(long term) {
    return termJumps.stream()
        .anyMatch(
            jump ->
                jump.hasPreviousTerm() && jump.getPreviousTerm() < term && term < jump.getTerm());
  }

  /** Returns the term that the last committed restore of the whole cluster started, or 0. */
  long getRestoreTerm() {
    for (SnapshotHeader.TermJump jump : termJumps.reversed()) {
      if (jump.getClusterRestored() && jump.getIndex() <= commitIndex) {
        return jump.getTerm();
      }
    }
    return 0;
  }

  SnapshotHeader createSnapshotHeader(long index) {
    return SnapshotHeader.newBuilder()
        .setIndex(index)
        .setTerm(getTerm(index))
        .setMembership(getMembershipAt(index).toProto())
        .addAllTermJumps(listJumpsThrough(termJumps, index))
        .build();
  }

  /** Returns the index of the new entry. */
  long append(LogEntry entry) {
    if (entry.getTerm() >> Election.TERM_JUMP_SHIFT != getLastTerm() >> Election.TERM_JUMP_SHIFT) {
      SnapshotHeader.TermJump.Builder jump =
          SnapshotHeader.TermJump.newBuilder()
              .setIndex(getLastIndex() + 1)
              .setTerm(entry.getTerm())
              .setClusterRestored(entry.getClusterRestored());
      if (!entry.getEntriesLost() || entry.hasRestoredTerm()) {
        jump.setPreviousTerm(Math.max(getLastTerm(), entry.getRestoredTerm()));
      }
      termJumps.add(jump.build());
    }
    long sizeBytes = (long) entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
    entries.add(new SizedEntry(entry, getCumulativeBytes(getLastIndex()) + sizeBytes));
    if (entry.hasMembership()) {
      memberships.put(getLastIndex(), Membership.fromProto(entry.getMembership()));
    }
    return getLastIndex();
  }

  /** Removes the entries from firstIndex on, and the memberships that they define. */
  void truncate(long firstIndex) {
    if (firstIndex <= commitIndex) {
      throw new IllegalStateException(
          "truncation from index " + firstIndex + " at commitIndex " + commitIndex);
    }
    entries.subList(Math.toIntExact(firstIndex - baseIndex - 1), entries.size()).clear();
    memberships.tailMap(firstIndex).clear();
    termJumps.removeIf(jump -> jump.getIndex() >= firstIndex);
    writtenIndex = Math.min(writtenIndex, firstIndex - 1);
    durableIndex = Math.min(durableIndex, firstIndex - 1);
  }

  /** Raises the commit index to at least index. */
  void commit(long index) {
    if (index > getLastIndex()) {
      throw new IllegalStateException("commit of index " + index + " after " + getLastIndex());
    }
    commitIndex = Math.max(commitIndex, index);
  }

  /** Drops the entries through index, which are applied. */
  void compact(long index) {
    if (index <= baseIndex) {
      return;
    }
    baseTerm = getTerm(index);
    baseCumulativeBytes = getCumulativeBytes(index);
    entries.subList(0, Math.toIntExact(index - baseIndex)).clear();
    baseIndex = index;
    memberships.headMap(Objects.requireNonNull(memberships.floorKey(index))).clear();
  }

  /** Replaces the whole log with a snapshot that is ahead of the commit index. */
  void reset(SnapshotHeader snapshot) {
    truncate(commitIndex + 1);
    entries.clear();
    baseIndex = snapshot.getIndex();
    baseTerm = snapshot.getTerm();
    commitIndex = baseIndex;
    termJumps.clear();
    termJumps.addAll(snapshot.getTermJumpsList());
    memberships.clear();
    memberships.put(baseIndex, Membership.fromProto(snapshot.getMembership()));
  }

  void markWritten() {
    writtenIndex = getLastIndex();
  }

  void markDurable() {
    durableIndex = writtenIndex;
  }

  private static List<SnapshotHeader.TermJump> listJumpsThrough(
      List<SnapshotHeader.TermJump> jumps, long index) {
    return jumps.stream().filter(jump -> jump.getIndex() <= index).toList();
  }

  /** Maps indexes to terms. The other fields of a jump depend on the release that recorded it. */
  private static Map<Long, Long> mapJumpTerms(List<SnapshotHeader.TermJump> jumps, long index) {
    return listJumpsThrough(jumps, index).stream()
        .collect(
            Collectors.toMap(SnapshotHeader.TermJump::getIndex, SnapshotHeader.TermJump::getTerm));
  }

  private long getCumulativeBytes(long index) {
    return index <= baseIndex ? baseCumulativeBytes : getSizedEntry(index).cumulativeBytes();
  }

  private SizedEntry getSizedEntry(long index) {
    return entries.get(Math.toIntExact(index - baseIndex - 1));
  }
}
