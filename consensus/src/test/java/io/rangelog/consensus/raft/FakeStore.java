package io.rangelog.consensus.raft;

import static io.rangelog.consensus.raft.RaftChecker.check;

import com.google.protobuf.InvalidProtocolBufferException;
import io.rangelog.consensus.proto.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A store whose writes take virtual time, and are lost if the member crashes first. */
final class FakeStore implements RaftStore {
  private record Write(List<byte[]> entries, boolean replace, Runnable onDurable) {}

  private final SimulatedMember member;
  private final RaftCluster cluster;
  final List<byte[]> durableEntries = new ArrayList<>();
  private final TreeMap<Long, Long> durableTerms = new TreeMap<>();
  private Write pendingWrite;
  private List<byte[]> backupEntries = List.of();
  private Map<Long, Long> backupTerms = Map.of();

  /** While set, no write completes. */
  boolean blocked;

  int writeCount;

  FakeStore(SimulatedMember member, RaftCluster cluster) {
    this.member = member;
    this.cluster = cluster;
  }

  @Override
  public List<byte[]> takeRecoveredEntries() {
    return List.copyOf(durableEntries);
  }

  @Override
  public void append(byte[] entry, Runnable onDurable) {
    startWrite(new Write(List.of(entry), false, onDurable));
  }

  @Override
  public void replace(List<byte[]> entries, Runnable onDurable) {
    cluster.countEvent("snapshot written");
    startWrite(new Write(entries, true, onDurable));
  }

  void crash(boolean keepPendingWrite) {
    if (pendingWrite != null && keepPendingWrite) {
      persist(pendingWrite);
    } else if (pendingWrite != null) {
      cluster.countEvent("unsynced write lost");
    }
    pendingWrite = null;
  }

  void takeBackup() {
    backupEntries = List.copyOf(durableEntries);
    backupTerms = new TreeMap<>(durableTerms);
  }

  void restoreBackup() {
    durableEntries.clear();
    durableEntries.addAll(backupEntries);
    durableTerms.clear();
    durableTerms.putAll(backupTerms);
  }

  /** Returns whether this store's log is at least as up to date as that of {@code other}. */
  boolean coversStore(FakeStore other) {
    return other.durableTerms.isEmpty()
        || (!durableTerms.isEmpty()
            && Map.Entry.<Long, Long>comparingByValue()
                    .thenComparing(Map.Entry::getKey)
                    .compare(durableTerms.lastEntry(), other.durableTerms.lastEntry())
                >= 0);
  }

  private void startWrite(Write write) {
    check(pendingWrite == null, "two writes in flight", member.id);
    writeCount++;
    pendingWrite = write;
    member.schedule(cluster.writeDelayNanos.getAsLong(), this::completeWrite);
  }

  private void completeWrite() {
    if (blocked) {
      member.schedule(cluster.config.tickIntervalNanos(), this::completeWrite);
      return;
    }
    Write write = pendingWrite;
    pendingWrite = null;
    persist(write);
    write.onDurable().run();
  }

  private void persist(Write write) {
    if (write.replace()) {
      durableEntries.clear();
    }
    durableEntries.addAll(write.entries());
    try {
      StoredRecord record = StoredRecord.parseFrom(write.entries().getFirst());
      if (!durableTerms.isEmpty()
          && !record.hasSnapshot()
          && record.getFirstIndex() <= durableTerms.lastKey()) {
        cluster.countEvent("durable entries truncated");
      }
      cluster.checker.onRecord(member.id, record, durableTerms);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
