package io.rangelog.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Sequences of one lane as runs, the form in which generator processes exchange them. */
public record SequenceRuns(List<Run> runs) {
  /** The sequences from {@code start} to just below {@code end}. */
  public record Run(long start, long end) {}

  /** Collects the sequences below {@code endSequence} from a bitmap of 64-bit words. */
  static SequenceRuns collectRuns(long endSequence, LongUnaryOperator wordByNumber) {
    List<Run> runs = new ArrayList<>();
    for (long word = 0; word << 6 < endSequence; word++) {
      for (long bits = wordByNumber.applyAsLong(word); bits != 0; bits &= bits - 1) {
        long sequence = (word << 6) + Long.numberOfTrailingZeros(bits);
        if (sequence < endSequence) {
          boolean isAdjacent = !runs.isEmpty() && runs.getLast().end() == sequence;
          long start = isAdjacent ? runs.removeLast().start() : sequence;
          runs.add(new Run(start, sequence + 1));
        }
      }
    }
    return new SequenceRuns(runs);
  }

  /** Returns the count of sequences that were not yet in {@code set}. */
  long addToSet(SequenceSet set) {
    long addedCount = 0;
    for (Run run : runs) {
      for (long sequence = run.start(); sequence < run.end(); sequence++) {
        addedCount += set.add(sequence) ? 1 : 0;
      }
    }
    return addedCount;
  }
}
