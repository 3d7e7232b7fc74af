package io.rangelog.simulator.workload;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.scenario.Draws;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * How a {@link Reader} behaves while the workload runs.
 *
 * @param maxLifetimeNanos upper bound of the time between restarts; 0 for no restarts
 * @param maxLagNanos upper bound of the occasional sleep between polls; 0 for none
 * @param stopAtEndProbability probability that a restart reads only to the end
 */
record ReaderStyle(
    boolean alwaysFromEarliest,
    long maxLifetimeNanos,
    long maxLagNanos,
    int maxSliceCount,
    int maxPollRecordCount,
    double stopAtEndProbability,
    long prefetchBytes,
    ReadFilter filter,
    boolean compression) {

  /** Reads everything, at once, with one consumer. */
  static final ReaderStyle PROMPT =
      new ReaderStyle(true, 0, 0, 1, Integer.MAX_VALUE, 0, 16 << 20, ReadFilter.ALL, true);

  static ReaderStyle draw(RandomGenerator random) {
    boolean restarts = Draws.drawChance(random, 0.8);
    return new ReaderStyle(
        false,
        restarts ? Draws.drawNanos(random, 1_000, 30_000) : 0,
        random.nextBoolean() ? Draws.drawNanos(random, 100, 30_000) : 0,
        Draws.drawCount(random, 1, 5),
        Draws.drawCount(random, 2, 1000),
        restarts ? random.nextDouble() * 0.6 : 0,
        Draws.drawLogUniform(random, 256, 1 << 20),
        Draws.drawChance(random, 0.4)
            ? Draws.drawElement(random, List.of(ReadFilter.values()))
            : ReadFilter.ALL,
        Draws.drawChance(random, 0.7));
  }

  ConsumerOptions createOptions() {
    return ConsumerOptions.createDefault()
        .withPrefetchBytes(prefetchBytes)
        .withFilter(filter.toHeaderFilter())
        .withCompression(compression);
  }
}
