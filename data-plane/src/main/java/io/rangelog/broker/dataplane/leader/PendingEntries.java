package io.rangelog.broker.dataplane.leader;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.broker.dataplane.producerstate.table.RowBatch;
import io.rangelog.broker.dataplane.producerstate.table.RowIndex;
import io.rangelog.protocol.SpanSet;
import java.util.Arrays;

/**
 * A queue of entries in flat arrays, each of which has a producer ID and some of its sequences. An
 * index finds a producer's newest entry, and each entry links to the producer's previous one.
 *
 * <p>Removing entries only advances the start of the queue. Once the arrays are full, the queue
 * moves to their start and the index is rebuilt, so adding an entry changes the others' numbers.
 */
final class PendingEntries {
  static final int NO_ENTRY = RowIndex.NO_ROW;

  private static final int ID_HIGH = 0;
  private static final int ID_LOW = 1;

  /** No sequence of this entry, or of an earlier one of its producer, is higher. */
  private static final int HIGHEST_SEQUENCE = 2;

  private static final int PREVIOUS_ENTRY = 3;
  private static final int COLUMN_COUNT = 4;

  private static final int FIRST_ENTRY = NO_ENTRY + 1;
  private static final int MIN_CAPACITY = 4;

  private final Hasher64 hasher;
  private final CompactSpanSets sequences = new CompactSpanSets();
  private long[] columns = {};
  private RowIndex index = new RowIndex(1);
  private int capacity;
  private int firstEntry = FIRST_ENTRY;
  private int endEntry = FIRST_ENTRY;
  private int peakEntryCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the prefetching loads.
  private int prefetchChecksum;

  // Of the latest call of findNewestEntry.
  private int foundHash;
  private int foundSlot;

  /** Clients choose their IDs, so {@code hashSeed} must be unknown to them. */
  PendingEntries(long hashSeed) {
    hasher = Hashing.komihash5_0(hashSeed);
    moveEntriesToStart(MIN_CAPACITY);
  }

  /** Returns the number that follows the newest entry's. */
  int getEndEntry() {
    return endEntry;
  }

  long getIdHigh(int entry) {
    return columns[entry * COLUMN_COUNT + ID_HIGH];
  }

  long getIdLow(int entry) {
    return columns[entry * COLUMN_COUNT + ID_LOW];
  }

  /** Returns the producer's newest entry, or {@link #NO_ENTRY}. */
  int findNewestEntry(long idHigh, long idLow) {
    int hash = (int) hasher.hashLongLongToLong(idHigh, idLow);
    int slot = index.findSlot(hash);
    int entry;
    while ((entry = index.getRow(slot)) != NO_ENTRY
        && (getIdLow(entry) != idLow || getIdHigh(entry) != idHigh)) {
      slot = index.findNextSlot(hash, slot);
    }
    foundHash = hash;
    foundSlot = slot;
    return entry >= firstEntry ? entry : NO_ENTRY;
  }

  /** Loads the index slots of {@code batch} into the CPU cache, so that their misses overlap. */
  void prefetchSlots(RowBatch batch) {
    int checksum = 0;
    for (int i = 0; i < batch.getCount(); i++) {
      checksum +=
          index.loadHomeSlot(
              (int) hasher.hashLongLongToLong(batch.getIdHigh(i), batch.getIdLow(i)));
    }
    prefetchChecksum = checksum;
  }

  /** Returns whether {@code newestEntry} or an earlier one of its producer has {@code sequence}. */
  boolean containsSequence(int newestEntry, long sequence) {
    for (int entry = newestEntry;
        entry >= firstEntry && sequence <= getHighestSequence(entry);
        entry = (int) columns[entry * COLUMN_COUNT + PREVIOUS_ENTRY]) {
      if (sequences.contains(entry, sequence)) {
        return true;
      }
    }
    return false;
  }

  /** Adds an entry without sequences. It must follow {@link #findNewestEntry} for the same ID. */
  int addEntry(long idHigh, long idLow) {
    if (endEntry == capacity) {
      int entryCount = endEntry - firstEntry;
      moveEntriesToStart(3 * entryCount < capacity ? capacity : 2 * capacity);
      findNewestEntry(idHigh, idLow);
    }
    int entry = endEntry++;
    int previousEntry = linkToFoundSlot(entry);
    columns[entry * COLUMN_COUNT + ID_HIGH] = idHigh;
    columns[entry * COLUMN_COUNT + ID_LOW] = idLow;
    columns[entry * COLUMN_COUNT + HIGHEST_SEQUENCE] =
        previousEntry >= firstEntry ? getHighestSequence(previousEntry) : -1;
    sequences.initializeSet(entry);
    return entry;
  }

  /** {@code newestEntry} must be the newest entry of its producer. */
  void addSequence(int newestEntry, long sequence) {
    sequences.addSpan(newestEntry, sequence, sequence);
    columns[newestEntry * COLUMN_COUNT + HIGHEST_SEQUENCE] =
        Math.max(getHighestSequence(newestEntry), sequence);
  }

  void copySequences(int entry, SpanSet target) {
    sequences.copySpans(entry, target);
  }

  void removeOldestEntries(int entryCount) {
    peakEntryCount = Math.max(peakEntryCount, endEntry - firstEntry);
    sequences.releaseSets(firstEntry, firstEntry + entryCount);
    firstEntry += entryCount;
  }

  /** Halves the arrays if few entries have been queued since the last call. */
  void releaseUnusedMemory() {
    int entryCount = endEntry - firstEntry;
    if (capacity > MIN_CAPACITY && Math.max(peakEntryCount, entryCount) < capacity / 16 + 1) {
      moveEntriesToStart(capacity / 2);
    }
    peakEntryCount = 0;
  }

  private long getHighestSequence(int entry) {
    return columns[entry * COLUMN_COUNT + HIGHEST_SEQUENCE];
  }

  /** Makes {@code entry} the newest of its producer, and returns the previous one. */
  private int linkToFoundSlot(int entry) {
    int previousEntry = index.getRow(foundSlot);
    columns[entry * COLUMN_COUNT + PREVIOUS_ENTRY] = previousEntry;
    index.setRow(foundSlot, foundHash, entry);
    return previousEntry;
  }

  private void moveEntriesToStart(int newCapacity) {
    int entryCount = endEntry - firstEntry;
    if (firstEntry > FIRST_ENTRY) {
      System.arraycopy(
          columns,
          firstEntry * COLUMN_COUNT,
          columns,
          FIRST_ENTRY * COLUMN_COUNT,
          entryCount * COLUMN_COUNT);
      for (int offset = 0; offset < entryCount; offset++) {
        sequences.moveSet(firstEntry + offset, FIRST_ENTRY + offset);
      }
    }
    firstEntry = FIRST_ENTRY;
    endEntry = FIRST_ENTRY + entryCount;
    if (newCapacity == capacity) {
      index.clear();
    } else {
      capacity = newCapacity;
      columns = Arrays.copyOf(columns, capacity * COLUMN_COUNT);
      sequences.setCapacity(capacity);
      index = new RowIndex(2 * capacity);
    }
    for (int entry = firstEntry; entry < endEntry; entry++) {
      findNewestEntry(getIdHigh(entry), getIdLow(entry));
      linkToFoundSlot(entry);
    }
  }
}
