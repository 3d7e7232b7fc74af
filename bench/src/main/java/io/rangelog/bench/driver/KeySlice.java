package io.rangelog.bench.driver;

import java.util.List;

/**
 * One worker's share of one service's slice of a topic's keys.
 *
 * @param filterValues restricts the keys to those with one of these header values, unless empty
 */
public record KeySlice(
    int sliceIndex, int sliceCount, int workerIndex, int workerCount, List<Integer> filterValues) {
  public KeySlice(int sliceIndex, int sliceCount, int workerIndex, int workerCount) {
    this(sliceIndex, sliceCount, workerIndex, workerCount, List.of());
  }

  public KeySlice withFilter(List<Integer> values) {
    return new KeySlice(sliceIndex, sliceCount, workerIndex, workerCount, values);
  }
}
