package io.rangelog.bench.check;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sequences that one worker has received, for each of its lanes. A fleet has 540,000 lanes, so
 * each object on the way to a bit is a cache miss. The first incomplete word of each lane is
 * therefore kept in one flat array, and its {@link SequenceSet} has only the other words.
 */
final class DeliveredSequences {
  private static final long NO_LANE = -1;

  /** For each lane, the number of its first incomplete word, and the bits of that. */
  private final long[] firstWords;

  private final @Nullable SequenceSet[] sets;

  DeliveredSequences(int laneCount) {
    firstWords = new long[2 * laneCount];
    Arrays.fill(firstWords, NO_LANE);
    sets = new SequenceSet[laneCount];
  }

  /** Starts a lane with all sequences below {@code limit}. */
  void addLane(int laneIndex, long limit) {
    sets[laneIndex] = SequenceSet.createBelow(limit);
    loadWord(laneIndex, limit >>> 6);
  }

  boolean hasLane(int laneIndex) {
    return laneIndex >= 0 && laneIndex < sets.length && firstWords[2 * laneIndex] != NO_LANE;
  }

  /** Returns false if {@code sequence} was already present. */
  boolean add(int laneIndex, long sequence) {
    long wordNumber = sequence >>> 6;
    if (wordNumber != firstWords[2 * laneIndex]) {
      return getSet(laneIndex).add(sequence);
    }
    long oldBits = firstWords[2 * laneIndex + 1];
    long newBits = oldBits | 1L << sequence;
    firstWords[2 * laneIndex + 1] = newBits;
    if (newBits == -1) {
      for (int bit = 0; bit < Long.SIZE; bit++) {
        getSet(laneIndex).add((wordNumber << 6) + bit);
      }
      loadWord(laneIndex, wordNumber + 1);
    }
    return newBits != oldBits;
  }

  boolean contains(int laneIndex, long sequence) {
    return (getWord(laneIndex, sequence >>> 6) & (1L << sequence)) != 0;
  }

  /** Returns the bits of the 64 sequences from {@code wordNumber * 64}. */
  long getWord(int laneIndex, long wordNumber) {
    long firstNumber = firstWords[2 * laneIndex];
    if (wordNumber > firstNumber) {
      return getSet(laneIndex).getWord(wordNumber);
    }
    return wordNumber == firstNumber ? firstWords[2 * laneIndex + 1] : -1;
  }

  /** Returns a multiple of 64 below which every sequence is present. */
  long getFullPrefixLength(int laneIndex) {
    return firstWords[2 * laneIndex] << 6;
  }

  /** Makes the first incomplete word from {@code minWordNumber} on the lane's flat one. */
  private void loadWord(int laneIndex, long minWordNumber) {
    SequenceSet set = getSet(laneIndex);
    long wordNumber = minWordNumber;
    while (set.getWord(wordNumber) == -1) {
      wordNumber++;
    }
    firstWords[2 * laneIndex] = wordNumber;
    firstWords[2 * laneIndex + 1] = set.getWord(wordNumber);
  }

  private SequenceSet getSet(int laneIndex) {
    return Objects.requireNonNull(sets[laneIndex]);
  }
}
