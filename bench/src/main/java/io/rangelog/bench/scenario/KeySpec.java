package io.rangelog.bench.scenario;

/** One component of a topic's key mixture. Components never share a key. */
public sealed interface KeySpec {
  int MAX_KEY_COUNT = 100_000_000;

  double weight();

  /** Draws key k of {@code keyCount} with a probability proportional to 1 / k^exponent. */
  record Zipf(double weight, int keyCount, double exponent) implements KeySpec {}

  /** Draws uniformly from {@code keyCount} keys, replacing the oldest every recordsPerKey draws. */
  record SlidingWindow(double weight, int keyCount, int recordsPerKey) implements KeySpec {}

  /** Uses each key once, in increasing order. */
  record Sequential(double weight) implements KeySpec {}

  /** Uses a single key. */
  record Constant(double weight) implements KeySpec {}
}
