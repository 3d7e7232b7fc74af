package io.rangelog.consensus.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.consensus.proto.SnapshotHeader;
import io.rangelog.consensus.proto.StoredRecord;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the term, the vote, the log and a snapshot in a {@link RaftStore}. One write is in flight
 * at a time, and carries everything that has changed since the previous one.
 */
final class PersistentRaftState {
  /** Entries of format 2 have no epoch ID, and members of format 1 also have no disk generation. */
  private static final int FORMAT_VERSION = 3;

  private final RaftConfig config;
  private final PauseTolerantClock clock;
  private final RaftLog log;
  private final RaftStore store;
  private final RaftStateMachine<?> stateMachine;
  private final Runnable onDurable;
  private final SalvagedRecords salvagedRecords = new SalvagedRecords();

  private long term;
  private @Nullable MemberId vote;

  /** Counts the changes of term and vote. */
  private long voteVersion;

  private long firstVoteTerm = Long.MAX_VALUE;

  private long writtenVoteVersion;
  private long durableVoteVersion;
  private long writtenCommitIndex;
  private long snapshotIndex;
  private long snapshotSizeBytes;
  private boolean writeInFlight;
  private long writeStartNanos;
  private long lastWriteNanos;

  PersistentRaftState(
      RaftConfig config,
      PauseTolerantClock clock,
      RaftLog log,
      RaftStore store,
      RaftStateMachine<?> stateMachine,
      Runnable onDurable) {
    this.config = config;
    this.clock = clock;
    this.log = log;
    this.store = store;
    this.stateMachine = stateMachine;
    this.onDurable = onDurable;
  }

  /** Loads the store into the empty log, and its snapshot into the state machine. */
  void recover() {
    Iterator<byte[]> storeEntries = store.takeRecoveredEntries().iterator();
    while (storeEntries.hasNext()) {
      StoredRecord record = parseRecord(storeEntries.next());
      if (record.hasSnapshot()) {
        byte[] snapshot = storeEntries.next();
        log.reset(record.getSnapshot());
        stateMachine.loadSnapshot(snapshot);
        snapshotIndex = record.getSnapshot().getIndex();
        snapshotSizeBytes = snapshot.length;
      }
      if (record.getFirstIndex() > log.getLastIndex() + 1) {
        throw new IllegalStateException(
            "stored Raft entries skip from index %d to %d"
                .formatted(log.getLastIndex(), record.getFirstIndex()));
      }
      log.truncate(record.getFirstIndex());
      record.getEntriesList().forEach(log::append);
      log.commit(record.getCommitIndex());
      term = record.getTerm();
      vote = record.hasVote() ? MemberId.fromProto(record.getVote()) : null;
      record.getSalvagedRecordsList().forEach(salvagedRecords::addRecord);
    }
    writtenCommitIndex = log.getCommitIndex();
    log.markWritten();
    log.markDurable();
    recoverSalvagedRecords(store.takeSalvagedEntries());
  }

  SalvagedRecords getSalvagedRecords() {
    return salvagedRecords;
  }

  long getTerm() {
    return term;
  }

  @Nullable MemberId getVote() {
    return vote;
  }

  void setVote(long newTerm, @Nullable MemberId newVote) {
    term = newTerm;
    vote = newVote;
    voteVersion++;
    if (newVote != null) {
      firstVoteTerm = Math.min(firstVoteTerm, newTerm);
    }
  }

  /** Returns the first term in which this process has voted, or {@link Long#MAX_VALUE}. */
  long getFirstVoteTerm() {
    return firstVoteTerm;
  }

  /** Returns whether the term, the vote and all entries that preceded them are durable. */
  boolean isVoteDurable() {
    return durableVoteVersion == voteVersion;
  }

  /** Returns the duration of the latest completed write, at most the write timeout. */
  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  boolean isWriteStalled() {
    return writeInFlight && clock.getNanos() - writeStartNanos > config.writeTimeoutNanos();
  }

  /**
   * Returns whether the commit index deserves a write of its own. No safety rule needs it; it lets
   * a restarted member rebuild its state machine before a leader exists.
   */
  boolean isCommitWriteDue() {
    return !writeInFlight
        && log.getCommitIndex() > writtenCommitIndex
        && clock.getNanos() - writeStartNanos > config.heartbeatIntervalNanos();
  }

  /** Starts a write if one is needed. The state machine has applied the log through commitIndex. */
  void startWrite() {
    if (writeInFlight) {
      return;
    }
    if (isSnapshotDue()) {
      writeSnapshot();
    } else if (voteVersion != writtenVoteVersion
        || log.getLastIndex() > log.getWrittenIndex()
        || isCommitWriteDue()) {
      StoredRecord record = createRecord(log.getWrittenIndex() + 1).build();
      markWritten();
      store.append(record.toByteArray(), this::completeWrite);
    }
  }

  /** A member without a log cannot campaign, so it rebuilds as much of the log as it can. */
  private void recoverSalvagedRecords(List<byte[]> storeEntries) {
    boolean logEmpty = log.getLastIndex() == 0;
    StoredRecord previous = null;
    for (byte[] storeEntry : storeEntries) {
      if (logEmpty
          && previous != null
          && previous.getSnapshot().getIndex() > log.getCommitIndex()
          && previous.getSnapshotChecksum() == SalvagedRecords.computeChecksum(storeEntry)) {
        log.reset(previous.getSnapshot());
        stateMachine.loadSnapshot(storeEntry);
      }
      StoredRecord record = SalvagedRecords.parseRecord(storeEntry);
      if (record != null) {
        salvagedRecords.addRecord(record.toBuilder().clearSalvagedRecords().build());
        record.getSalvagedRecordsList().forEach(salvagedRecords::addRecord);
        if (record.getTerm() > term) {
          setVote(record.getTerm(), null);
        }
      }
      previous = record;
    }
    if (logEmpty) {
      SalvagedRecords.extendLog(log, salvagedRecords.listRecordsAfter(log));
    }
  }

  private boolean isSnapshotDue() {
    boolean installedFromLeader = log.getBaseIndex() > snapshotIndex;
    return installedFromLeader
        || log.getBytesBetween(snapshotIndex, log.getCommitIndex())
            > Math.max(config.snapshotThresholdBytes(), snapshotSizeBytes / 2);
  }

  private void writeSnapshot() {
    SnapshotHeader header = log.createSnapshotHeader(log.getCommitIndex());
    byte[] snapshot = stateMachine.createSnapshot();
    StoredRecord record =
        createRecord(header.getIndex() + 1)
            .setSnapshot(header)
            .setSnapshotChecksum(SalvagedRecords.computeChecksum(snapshot))
            .addAllSalvagedRecords(salvagedRecords.listRecordsAfter(log))
            .build();
    // The entries since the previous snapshot stay in memory, for followers that lag a little.
    log.compact(snapshotIndex);
    snapshotIndex = header.getIndex();
    snapshotSizeBytes = snapshot.length;
    markWritten();
    store.replace(List.of(record.toByteArray(), snapshot), this::completeWrite);
  }

  private StoredRecord.Builder createRecord(long firstIndex) {
    StoredRecord.Builder record =
        StoredRecord.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setTerm(term)
            .setCommitIndex(log.getCommitIndex())
            .setFirstIndex(firstIndex)
            .setPreviousTerm(log.getTerm(firstIndex - 1))
            .addAllEntries(log.getEntries(firstIndex, Long.MAX_VALUE));
    return vote == null ? record : record.setVote(vote.toProto());
  }

  private void markWritten() {
    writeInFlight = true;
    writeStartNanos = clock.getNanos();
    writtenVoteVersion = voteVersion;
    writtenCommitIndex = log.getCommitIndex();
    log.markWritten();
  }

  private void completeWrite() {
    writeInFlight = false;
    lastWriteNanos = Math.min(clock.getNanos() - writeStartNanos, config.writeTimeoutNanos());
    durableVoteVersion = writtenVoteVersion;
    log.markDurable();
    onDurable.run();
  }

  private static StoredRecord parseRecord(byte[] bytes) {
    StoredRecord record;
    try {
      record = StoredRecord.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed Raft record of " + bytes.length + " bytes", e);
    }
    if (record.getFormatVersion() < 1 || record.getFormatVersion() > FORMAT_VERSION) {
      throw new IllegalStateException(
          "Raft record has format version %d, expected 1 to %d"
              .formatted(record.getFormatVersion(), FORMAT_VERSION));
    }
    return record;
  }
}
