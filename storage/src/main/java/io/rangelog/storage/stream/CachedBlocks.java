package io.rangelog.storage.stream;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Where the last blocks of one stream are in the {@link TailCache}. One thread adds; readers take
 * no lock, because an entry never changes and the count is published after it. When the arrays are
 * full, the stream replaces this object with a trimmed copy.
 */
final class CachedBlocks {
  // An entry is a last position, an address and a size, so adding one touches one cache line.
  private static final int ENTRY_LENGTH = 3;

  private final long firstPreviousPosition;
  private final long[] entries;
  private final AtomicInteger count = new AtomicInteger();

  /**
   * The blocks with indexes from {@code start} up to {@code end}, of which there is at least one.
   */
  record Selection(CachedBlocks blocks, int start, int end, int sizeBytes) {
    long getLastPosition() {
      return blocks.getPreviousPosition(end);
    }
  }

  CachedBlocks(long firstPreviousPosition, int capacity) {
    this.firstPreviousPosition = firstPreviousPosition;
    this.entries = new long[capacity * ENTRY_LENGTH];
  }

  int getCount() {
    return count.get();
  }

  boolean isFull() {
    return getCount() * ENTRY_LENGTH == entries.length;
  }

  long getPreviousPosition(int index) {
    return index == 0 ? firstPreviousPosition : entries[(index - 1) * ENTRY_LENGTH];
  }

  long getAddress(int index) {
    return entries[index * ENTRY_LENGTH + 1];
  }

  int getSizeBytes(int index) {
    return (int) entries[index * ENTRY_LENGTH + 2];
  }

  void add(long lastPosition, long address, int sizeBytes) {
    int index = getCount();
    entries[index * ENTRY_LENGTH] = lastPosition;
    entries[index * ENTRY_LENGTH + 1] = address;
    entries[index * ENTRY_LENGTH + 2] = sizeBytes;
    count.setRelease(index + 1);
  }

  /** Returns a copy without the blocks below {@code startAddress}, with free space or none. */
  CachedBlocks trim(long startAddress, boolean reserveSpace) {
    int start = getCount();
    while (start > 0 && getAddress(start - 1) >= startAddress) {
      start--;
    }
    int keptCount = getCount() - start;
    CachedBlocks copy =
        new CachedBlocks(getPreviousPosition(start), reserveSpace ? keptCount * 2 + 4 : keptCount);
    System.arraycopy(entries, start * ENTRY_LENGTH, copy.entries, 0, keptCount * ENTRY_LENGTH);
    copy.count.set(keptCount);
    return copy;
  }

  /** Selects blocks as {@code StreamReader.readCached} does, whether or not they are evicted. */
  @Nullable Selection select(long afterPosition, long throughPosition, int maxBytes) {
    int limit = getCount();
    if (afterPosition < firstPreviousPosition || afterPosition >= getPreviousPosition(limit)) {
      return null;
    }
    int start = findBlock(afterPosition, limit);
    int end = start;
    int sizeBytes = 0;
    do {
      sizeBytes += getSizeBytes(end++);
    } while (end < limit && getPreviousPosition(end) < throughPosition && sizeBytes < maxBytes);
    return new Selection(this, start, end, sizeBytes);
  }

  /** Searches exponentially from the tail, so the cost follows the reader's lag. */
  private int findBlock(long afterPosition, int limit) {
    int high = limit - 1;
    int low = high;
    for (int step = 1; getPreviousPosition(low) > afterPosition; step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getPreviousPosition(middle + 1) > afterPosition) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
