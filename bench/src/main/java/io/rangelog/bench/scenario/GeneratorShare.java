package io.rangelog.bench.scenario;

/** The part of a scenario that generator process {@code index} of {@code count} runs. */
public record GeneratorShare(int index, int count) {
  public static final GeneratorShare WHOLE = new GeneratorShare(0, 1);

  private static final int MAX_COUNT = 1000;

  public GeneratorShare {
    if (count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
      throw new IllegalArgumentException(
          String.format(
              "worker count %d must be from 1 to %d, and worker index %d from 0 to the count - 1",
              count, MAX_COUNT, index));
    }
  }

  /** Returns this process's part of {@code total}, which is at least 1. */
  public int divideCount(int total) {
    return Math.max(1, (total + count - 1 - index) / count);
  }

  /** Assigns items round-robin, shifted by one per round so that equal slices do not collect. */
  public boolean ownsItem(int itemIndex) {
    return (itemIndex + itemIndex / count) % count == index;
  }
}
