package io.rangelog.bench.check;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A bitmap of non-negative sequences that holds memory only for chunks that are partly full. */
final class SequenceSet {
  private static final int CHUNK_SHIFT = 12;
  private static final int CHUNK_SIZE = 1 << CHUNK_SHIFT;
  private static final int WORD_COUNT = CHUNK_SIZE / Long.SIZE;
  private static final long[] FULL_CHUNK = createFullChunk();

  // A chunk is WORD_COUNT words and then its count of set bits; null is an empty chunk.
  private long[] @Nullable [] chunks = new long[2][];
  // chunks[0] has this number. All chunks before it are full.
  private long firstChunkNumber;

  /** Returns the set of all sequences below {@code limit}. */
  static SequenceSet createBelow(long limit) {
    SequenceSet set = new SequenceSet();
    set.firstChunkNumber = limit >>> CHUNK_SHIFT;
    for (long sequence = set.getFullPrefixLength(); sequence < limit; sequence++) {
      set.add(sequence);
    }
    return set;
  }

  /** Returns false if {@code sequence} was already present. */
  boolean add(long sequence) {
    long offset = (sequence >>> CHUNK_SHIFT) - firstChunkNumber;
    if (offset < 0) {
      return false;
    }
    int chunkIndex = Math.toIntExact(offset);
    if (chunkIndex >= chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunkIndex);
    }
    long[] chunk = chunks[chunkIndex];
    if (chunk == null) {
      chunk = new long[WORD_COUNT + 1];
      chunks[chunkIndex] = chunk;
    }
    int wordIndex = (int) (sequence >>> 6) & (WORD_COUNT - 1);
    if ((chunk[wordIndex] & (1L << sequence)) != 0) {
      return false;
    }
    chunk[wordIndex] |= 1L << sequence;
    if (++chunk[WORD_COUNT] == CHUNK_SIZE) {
      releaseChunk(chunkIndex);
    }
    return true;
  }

  boolean contains(long sequence) {
    return (getWord(sequence >>> 6) & (1L << sequence)) != 0;
  }

  /** Returns the bits of the 64 sequences from {@code wordNumber * 64}. */
  long getWord(long wordNumber) {
    long chunkIndex = wordNumber / WORD_COUNT - firstChunkNumber;
    if (chunkIndex < 0) {
      return -1;
    }
    long[] chunk = chunkIndex < chunks.length ? chunks[(int) chunkIndex] : null;
    return chunk == null ? 0 : chunk[(int) wordNumber & (WORD_COUNT - 1)];
  }

  /** Returns a multiple of the chunk size below which every sequence is present. */
  long getFullPrefixLength() {
    return firstChunkNumber << CHUNK_SHIFT;
  }

  private void releaseChunk(int chunkIndex) {
    chunks[chunkIndex] = FULL_CHUNK;
    int fullCount = 0;
    while (fullCount < chunks.length && isFull(chunks[fullCount])) {
      fullCount++;
    }
    if (fullCount > 0) {
      System.arraycopy(chunks, fullCount, chunks, 0, chunks.length - fullCount);
      Arrays.fill(chunks, chunks.length - fullCount, chunks.length, null);
      firstChunkNumber += fullCount;
    }
  }

  private static boolean isFull(long @Nullable [] chunk) {
    return chunk != null && chunk[WORD_COUNT] == CHUNK_SIZE;
  }

  private static long[] createFullChunk() {
    long[] chunk = new long[WORD_COUNT + 1];
    Arrays.fill(chunk, -1);
    chunk[WORD_COUNT] = CHUNK_SIZE;
    return chunk;
  }
}
