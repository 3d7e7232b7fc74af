package io.rangelog.simulator.loss;

import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.SimulationScenario;
import java.util.SplittableRandom;

/** The conditions that a loss run adds to its incidents. */
record LossOptions(
    boolean usesRetention,
    boolean usesPartitions,
    boolean usesClockSteps,
    boolean repeatsRestores,
    boolean losesSites) {
  /** Lower seeds draw none of them, so that the seeds of earlier bugs stay reproducible. */
  static final long FIRST_SEED = 31_000_000;

  static LossOptions drawOptions(long seed) {
    SplittableRandom random = new SplittableRandom(-seed);
    double probability = seed < FIRST_SEED ? 0 : 0.35;
    boolean losesSites = seed >= SimulationScenario.FIRST_SITE_LOSS_SEED;
    return new LossOptions(
        Draws.drawChance(random, probability),
        Draws.drawChance(random, probability),
        // The checker relies on the wall clock time of a restore point.
        Draws.drawChance(random, probability) && !losesSites,
        Draws.drawChance(random, probability),
        losesSites);
  }
}
