package io.rangelog.storage.keyindex;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.SortedLists;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.KeyQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The next table of a stream, which can be searched while it grows. An <i>entry</i> is the lower
 * half of a key hash, and those of one bucket form a list from the newest to the oldest.
 */
final class KeyTableBuilder {
  static final int HEAP_BYTES_PER_ENTRY = 2 * Integer.BYTES;

  private static final int HEAP_BYTES_PER_SPAN = 56;
  private static final int MIN_CAPACITY = 256;
  private static final int NO_ENTRY = -1;

  private final int minSpanBytes;
  private final List<BlockSpan> spans = new ArrayList<>();

  /** By span, the index of its first entry. */
  private final IntArrayList spanStarts = new IntArrayList();

  private final BlockBoundary start;
  private BlockBoundary end;
  private int[] hashes = {};
  private int[] previousIndexes = {};
  private int[] lastIndexesByBucket = {NO_ENTRY};
  private int entryCount;

  KeyTableBuilder(BlockBoundary start, int minSpanBytes, int capacity) {
    this.start = start;
    this.end = start;
    this.minSpanBytes = minSpanBytes;
    setCapacity(Math.max(MIN_CAPACITY, capacity));
  }

  BlockBoundary getStart() {
    return start;
  }

  BlockBoundary getEnd() {
    return end;
  }

  int getEntryCount() {
    return entryCount;
  }

  List<BlockSpan> getSpans() {
    return spans;
  }

  /** The entries of a span end where those of the next one start. */
  int getSpanStart(int spanIndex) {
    return spanIndex == spans.size() ? entryCount : spanStarts.getInt(spanIndex);
  }

  /** Only the first {@link #getEntryCount} elements are entries. */
  int[] getHashes() {
    return hashes;
  }

  long getHeapBytes() {
    return (long) hashes.length * HEAP_BYTES_PER_ENTRY
        + (long) lastIndexesByBucket.length * Integer.BYTES
        + (long) spans.size() * HEAP_BYTES_PER_SPAN;
  }

  /** Adds the next block, of which only the header and the key hashes are read. */
  void addBlock(Block block) {
    extendSpans(block);
    int recordCount = block.getRecordCount();
    if (entryCount + recordCount > hashes.length) {
      setCapacity(2 * Integer.highestOneBit(entryCount + recordCount - 1));
    }
    int spanStart = spanStarts.getInt(spans.size() - 1);
    int bucketMask = lastIndexesByBucket.length - 1;
    int count = entryCount;
    for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
      int hash = (int) block.getKeyHash(recordIndex);
      int lastIndex = lastIndexesByBucket[hash & bucketMask];
      // A frequent key needs one entry per span.
      if (lastIndex < spanStart || hashes[lastIndex] != hash) {
        hashes[count] = hash;
        previousIndexes[count] = lastIndex;
        lastIndexesByBucket[hash & bucketMask] = count++;
      }
    }
    entryCount = count;
  }

  /** Returns the first or last span of the query that may have its hash. */
  @Nullable BlockSpan findSpan(KeyQuery query) {
    int startSpanIndex =
        SortedLists.countAtMost(spans, BlockSpan::throughPosition, query.afterPosition());
    int endSpanIndex =
        SortedLists.countAtMost(spans, BlockSpan::afterPosition, query.throughPosition() - 1);
    int startIndex = getSpanStart(startSpanIndex);
    int endIndex = getSpanStart(endSpanIndex);
    int hash = (int) query.keyHash();
    int foundIndex = NO_ENTRY;
    for (int index = lastIndexesByBucket[hash & (lastIndexesByBucket.length - 1)];
        index >= startIndex && (foundIndex == NO_ENTRY || !query.isBackward());
        index = previousIndexes[index]) {
      if (index < endIndex && hashes[index] == hash) {
        foundIndex = index;
      }
    }
    return foundIndex == NO_ENTRY
        ? null
        : spans.get(SortedLists.countAtMost(spanStarts, Integer::longValue, foundIndex) - 1);
  }

  private void extendSpans(Block block) {
    BlockSpan span = new BlockSpan(end.position(), end.position(), end.offsetBytes(), 0);
    if (spans.isEmpty() || spans.getLast().sizeBytes() >= minSpanBytes) {
      spanStarts.addInt(entryCount);
    } else {
      span = spans.removeLast();
    }
    end = new BlockBoundary(end.offsetBytes() + block.getSizeBytes(), block.getLastPosition());
    spans.add(
        new BlockSpan(
            span.afterPosition(),
            end.position(),
            span.offsetBytes(),
            span.sizeBytes() + block.getSizeBytes()));
  }

  private void setCapacity(int capacity) {
    hashes = Arrays.copyOf(hashes, capacity);
    previousIndexes = new int[capacity];
    lastIndexesByBucket = new int[1 << KeyTable.computeBucketBits(capacity)];
    Arrays.fill(lastIndexesByBucket, NO_ENTRY);
    for (int index = 0; index < entryCount; index++) {
      int bucket = hashes[index] & (lastIndexesByBucket.length - 1);
      previousIndexes[index] = lastIndexesByBucket[bucket];
      lastIndexesByBucket[bucket] = index;
    }
  }
}
