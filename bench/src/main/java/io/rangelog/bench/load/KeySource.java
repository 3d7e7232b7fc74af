package io.rangelog.bench.load;

import io.rangelog.bench.scenario.KeySpec;
import java.util.Arrays;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Draws key numbers from one component of a key mixture, and keeps one {@code long} of state for
 * each key that can be drawn again. A new key's state is 0.
 */
abstract sealed class KeySource {
  private final long[] states;

  private KeySource(int stateCount) {
    states = new long[stateCount];
  }

  static KeySource create(
      KeySpec spec,
      int threadIndex,
      int threadCount,
      Function<KeySpec.Zipf, WeightedChoice> zipfDistributions) {
    return switch (spec) {
      case KeySpec.Zipf zipf -> new Ranked(zipf.keyCount(), zipfDistributions.apply(zipf));
      case KeySpec.Constant _ -> new Ranked(1, new WeightedChoice(1, _ -> 1));
      case KeySpec.SlidingWindow window -> new SlidingWindow(window, threadCount);
      case KeySpec.Sequential _ -> new Sequential(threadIndex, threadCount);
    };
  }

  abstract long drawKeyNumber(RandomGenerator random);

  /**
   * Returns whether all generator processes draw the same keys, which keeps a hot key's rate. Keys
   * with few records belong to one process instead, so that their order can be checked.
   */
  final boolean isSharedByProcesses() {
    return this instanceof Ranked;
  }

  final long getState(long keyNumber) {
    return states[(int) (keyNumber % states.length)];
  }

  final void setState(long keyNumber, long state) {
    states[(int) (keyNumber % states.length)] = state;
  }

  private static final class Ranked extends KeySource {
    /** Each key costs two cache misses, which overlap if many keys are drawn together. */
    private static final int BATCH_KEY_COUNT = 32;

    private final WeightedChoice ranks;
    private final int[] drawnRanks = new int[BATCH_KEY_COUNT];
    private int remainingCount;

    /** Keeps the compiler from removing the reads that bring the states into the CPU's cache. */
    @SuppressWarnings("UnusedVariable")
    private long stateSum;

    Ranked(int keyCount, WeightedChoice ranks) {
      super(keyCount);
      this.ranks = ranks;
    }

    @Override
    long drawKeyNumber(RandomGenerator random) {
      if (remainingCount == 0) {
        remainingCount = BATCH_KEY_COUNT;
        Arrays.setAll(drawnRanks, _ -> ranks.drawIndex(random));
        for (int rank : drawnRanks) {
          stateSum += getState(rank);
        }
      }
      return drawnRanks[--remainingCount];
    }
  }

  private static final class SlidingWindow extends KeySource {
    private final KeySpec.SlidingWindow spec;
    private final int threadCount;
    // Estimates the draws of all threads, which run at the same rate.
    private long drawCount;
    private long firstKeyNumber;

    SlidingWindow(KeySpec.SlidingWindow spec, int threadCount) {
      super(spec.keyCount());
      this.spec = spec;
      this.threadCount = threadCount;
    }

    @Override
    long drawKeyNumber(RandomGenerator random) {
      drawCount += threadCount;
      for (; firstKeyNumber < drawCount / spec.recordsPerKey(); firstKeyNumber++) {
        setState(firstKeyNumber + spec.keyCount(), 0);
      }
      return firstKeyNumber + random.nextInt(spec.keyCount());
    }
  }

  private static final class Sequential extends KeySource {
    private final int threadCount;
    private long keyNumber;

    Sequential(int threadIndex, int threadCount) {
      super(1);
      this.threadCount = threadCount;
      keyNumber = (long) threadIndex - threadCount;
    }

    @Override
    long drawKeyNumber(RandomGenerator random) {
      keyNumber += threadCount;
      setState(keyNumber, 0);
      return keyNumber;
    }
  }
}
