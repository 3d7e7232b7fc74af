package io.rangelog.storage.stream;

import org.jspecify.annotations.Nullable;

/**
 * Where the last blocks of one stream are in the {@link TailCache}. One thread adds; readers take
 * no lock, because an entry never changes and the count is published after it. When the arrays are
 * full, the stream replaces this object with a trimmed copy.
 */
final class CachedBlocks {
  private final long firstPreviousPosition;
  private final long[] lastPositions;
  private final long[] addresses;
  private final int[] sizes;
  private volatile int count;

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
    this.lastPositions = new long[capacity];
    this.addresses = new long[capacity];
    this.sizes = new int[capacity];
  }

  int getCount() {
    return count;
  }

  boolean isFull() {
    return count == sizes.length;
  }

  long getPreviousPosition(int index) {
    return index == 0 ? firstPreviousPosition : lastPositions[index - 1];
  }

  long getAddress(int index) {
    return addresses[index];
  }

  int getSizeBytes(int index) {
    return sizes[index];
  }

  void add(long lastPosition, long address, int sizeBytes) {
    int index = count;
    lastPositions[index] = lastPosition;
    addresses[index] = address;
    sizes[index] = sizeBytes;
    count = index + 1;
  }

  /** Returns a copy without the blocks below {@code startAddress}, with free space or none. */
  CachedBlocks trim(long startAddress, boolean reserveSpace) {
    int start = count;
    while (start > 0 && addresses[start - 1] >= startAddress) {
      start--;
    }
    int keptCount = count - start;
    CachedBlocks copy =
        new CachedBlocks(getPreviousPosition(start), reserveSpace ? keptCount * 2 + 4 : keptCount);
    System.arraycopy(lastPositions, start, copy.lastPositions, 0, keptCount);
    System.arraycopy(addresses, start, copy.addresses, 0, keptCount);
    System.arraycopy(sizes, start, copy.sizes, 0, keptCount);
    copy.count = keptCount;
    return copy;
  }

  /** Selects blocks as {@code Storage.readCached} does, whether or not they are evicted. */
  @Nullable Selection select(long afterPosition, long throughPosition, int maxBytes) {
    int limit = count;
    if (afterPosition < firstPreviousPosition || afterPosition >= getPreviousPosition(limit)) {
      return null;
    }
    int start = findBlock(afterPosition, limit);
    int end = start;
    int sizeBytes = 0;
    do {
      sizeBytes += sizes[end++];
    } while (end < limit && lastPositions[end - 1] < throughPosition && sizeBytes < maxBytes);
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
      if (lastPositions[middle] > afterPosition) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
