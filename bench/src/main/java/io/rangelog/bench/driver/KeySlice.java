package io.rangelog.bench.driver;

import java.util.OptionalInt;

/**
 * One worker's share of one service's slice of a topic's keys.
 *
 * @param headerValueIndex restricts the keys to those with this value of their header
 */
public record KeySlice(
    int sliceIndex,
    int sliceCount,
    int workerIndex,
    int workerCount,
    OptionalInt headerValueIndex) {
  public KeySlice(int sliceIndex, int sliceCount, int workerIndex, int workerCount) {
    this(sliceIndex, sliceCount, workerIndex, workerCount, OptionalInt.empty());
  }

  public KeySlice withFilter(int valueIndex) {
    return new KeySlice(
        sliceIndex, sliceCount, workerIndex, workerCount, OptionalInt.of(valueIndex));
  }
}
