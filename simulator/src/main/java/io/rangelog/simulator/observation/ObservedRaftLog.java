package io.rangelog.simulator.observation;

import io.rangelog.consensus.proto.StoredRecord;
import io.rangelog.protocol.Messages;
import io.rangelog.storage.StateLog;
import java.util.Iterator;
import java.util.List;

/** Forwards to the state log of a Raft member, and reports its durable records. */
record ObservedRaftLog(StateLog delegate, int brokerId, String groupName, RaftLogs logs)
    implements StateLog {
  /** Returns {@code log} itself unless {@code name} has the form raft-GROUP-DISK_ID. */
  static StateLog observeLog(StateLog log, String name, int brokerId, RaftLogs logs) {
    return name.startsWith("raft-")
        ? new ObservedRaftLog(log, brokerId, name.substring(0, name.lastIndexOf('-')), logs)
        : log;
  }

  @Override
  public List<byte[]> takeRecoveredEntries() {
    List<byte[]> entries = delegate.takeRecoveredEntries();
    reportDurable(entries);
    return entries;
  }

  @Override
  public void append(byte[] entry, Runnable onDurable) {
    delegate.append(
        entry,
        () -> {
          reportDurable(List.of(entry));
          onDurable.run();
        });
  }

  @Override
  public void replace(List<byte[]> entries, Runnable onDurable) {
    delegate.replace(
        entries,
        () -> {
          reportDurable(entries);
          onDurable.run();
        });
  }

  @Override
  public List<byte[]> takeSalvagedEntries() {
    return delegate.takeSalvagedEntries();
  }

  @Override
  public long getSizeBytes() {
    return delegate.getSizeBytes();
  }

  @Override
  public void delete() {
    logs.recordDeletion(brokerId, groupName);
    delegate.delete();
  }

  private void reportDurable(List<byte[]> entries) {
    for (Iterator<byte[]> iterator = entries.iterator(); iterator.hasNext(); ) {
      StoredRecord record = Messages.parse(StoredRecord.parser(), iterator.next());
      logs.recordDurable(brokerId, groupName, record);
      if (record.hasSnapshot()) {
        // The next entry is the raw snapshot.
        iterator.next();
      }
    }
  }
}
