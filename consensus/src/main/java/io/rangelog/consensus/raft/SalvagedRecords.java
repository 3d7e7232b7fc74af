package io.rangelog.consensus.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.StoredRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The intact records that damage has separated from a member's log. Like an append request, each
 * names the entry before its own, so it can continue any log that holds that entry. If every member
 * has lost different records, a unanimous ballot assembles the log from those of all members.
 */
final class SalvagedRecords {
  private final List<StoredRecord> records = new ArrayList<>();

  /** Returns null for a raw snapshot, and for a record that does not name its previous term. */
  static @Nullable StoredRecord parseRecord(byte[] storeEntry) {
    try {
      StoredRecord record = StoredRecord.parseFrom(storeEntry);
      return record.hasPreviousTerm() && record.getFirstIndex() > 0 ? record : null;
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  static int computeChecksum(byte[] snapshot) {
    CRC32C checksum = new CRC32C();
    checksum.update(snapshot);
    return (int) checksum.getValue();
  }

  /**
   * Makes {@code log} as up to date as {@code candidates} allow, and returns whether it changed.
   */
  static boolean extendLog(RaftLog log, List<StoredRecord> candidates) {
    List<StoredRecord> sorted = new ArrayList<>(candidates);
    sorted.sort(Comparator.comparingLong(StoredRecord::getFirstIndex));
    boolean changed = false;
    for (StoredRecord record : sorted) {
      if (isAhead(record, log.getLastIndex(), log.getLastTerm())) {
        changed |= appendEntries(log, record);
      }
    }
    return changed;
  }

  void addRecord(StoredRecord record) {
    records.add(record);
  }

  /** Returns the first records, of at most maxBytes, that are more up to date than a log's end. */
  List<StoredRecord> listRecordsAfter(long lastIndex, long lastTerm, long maxBytes) {
    List<StoredRecord> selected = new ArrayList<>();
    long sizeBytes = 0;
    for (StoredRecord record : records) {
      if (isAhead(record, lastIndex, lastTerm)) {
        sizeBytes += record.getSerializedSize();
        if (sizeBytes > maxBytes) {
          break;
        }
        selected.add(record);
      }
    }
    return selected;
  }

  List<StoredRecord> listRecordsAfter(RaftLog log) {
    return listRecordsAfter(log.getLastIndex(), log.getLastTerm(), Long.MAX_VALUE);
  }

  private static boolean isAhead(StoredRecord record, long lastIndex, long lastTerm) {
    if (record.getEntriesCount() == 0) {
      return false;
    }
    long term = record.getEntriesList().getLast().getTerm();
    return term != lastTerm ? term > lastTerm : getLastIndex(record) > lastIndex;
  }

  /** Appends after the last entry that both have, unless that would remove committed entries. */
  private static boolean appendEntries(RaftLog log, StoredRecord record) {
    List<LogEntry> entries = record.getEntriesList();
    for (int sharedCount = entries.size() - 1; sharedCount >= 0; sharedCount--) {
      long index = record.getFirstIndex() + sharedCount - 1;
      long term =
          sharedCount == 0 ? record.getPreviousTerm() : entries.get(sharedCount - 1).getTerm();
      if (index >= log.getCommitIndex() && log.matches(index, term)) {
        log.truncate(index + 1);
        entries.subList(sharedCount, entries.size()).forEach(log::append);
        log.commit(Math.min(record.getCommitIndex(), log.getLastIndex()));
        return true;
      }
    }
    return false;
  }

  private static long getLastIndex(StoredRecord record) {
    return record.getFirstIndex() + record.getEntriesCount() - 1;
  }
}
