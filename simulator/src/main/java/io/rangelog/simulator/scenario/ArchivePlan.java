package io.rangelog.simulator.scenario;

import io.rangelog.archive.ArchiveSizes;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The archive of one run. Its sizes are tiny, so that a stream has several pages and objects.
 *
 * @param maxDelayNanos of a request while the store has no fault
 */
public record ArchivePlan(ArchiveSizes sizes, long localRetentionMillis, long maxDelayNanos) {
  /** The seeds from this one up to the loss runs have an archive. */
  public static final long FIRST_SEED = 28_000_000;

  /** The loss runs from this seed on have an archive. */
  public static final long FIRST_LOSS_SEED = 38_000_000;

  public static Optional<ArchivePlan> draw(long seed) {
    if (seed < FIRST_SEED
        || (seed >= SimulationScenario.FIRST_LOSS_SEED && seed < FIRST_LOSS_SEED)) {
      return Optional.empty();
    }
    RandomGenerator random = new SplittableRandom(Long.reverse(seed));
    return Optional.of(
        new ArchivePlan(
            new ArchiveSizes(
                Draws.drawCount(random, 64, 8 << 10),
                Draws.drawCount(random, 4 << 10, 256 << 10),
                Draws.drawCount(random, 4 << 10, 256 << 10)),
            Draws.drawLogUniform(random, 2_000, 20_000),
            Draws.drawNanos(random, 1, 50)));
  }
}
