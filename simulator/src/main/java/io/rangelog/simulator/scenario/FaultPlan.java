package io.rangelog.simulator.scenario;

import io.rangelog.simulator.history.History;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Which faults a run injects, and how densely. Each run enables only some kinds, because one kind
 * can mask another.
 *
 * @param maxGapNanos upper bound of the time from one fault to the next
 * @param maxDurationNanos upper bound of the duration of a fault other than a long outage
 * @param serial whether the cluster gets time to recover from each fault before the next one
 * @param triggerProbability probability that a fault waits for a protocol step
 * @param duringFormation whether faults start before the topics exist
 * @param idleAfterNanos writers stop at the first fault after this time, so that faults also meet
 *     streams that then stay idle
 */
public record FaultPlan(
    List<FaultKind> kinds,
    long maxGapNanos,
    long maxDurationNanos,
    boolean serial,
    double triggerProbability,
    boolean duringFormation,
    long idleAfterNanos) {

  public static final FaultPlan NONE =
      new FaultPlan(List.of(), 1, 1, false, 0, false, History.NEVER);

  static FaultPlan draw(RandomGenerator random) {
    if (Draws.drawChance(random, 0.03)) {
      return NONE;
    }
    return new FaultPlan(
        drawKinds(random),
        Draws.drawNanos(random, 500, 15_000),
        Draws.drawElement(random, List.of(1L, 5L, 20L, 60L)) * TimeUnit.SECONDS.toNanos(1),
        Draws.drawChance(random, 0.15),
        Draws.drawElement(random, List.of(0.0, 0.5, 0.9)),
        Draws.drawChance(random, 0.1),
        Draws.drawChance(random, 0.2) ? Draws.drawNanos(random, 10_000, 60_000) : History.NEVER);
  }

  /** Data loss needs quiet periods, which a subset of all kinds rarely leaves. */
  private static List<FaultKind> drawKinds(RandomGenerator random) {
    List<FaultKind> kinds = List.of(FaultKind.values());
    if (Draws.drawChance(random, 0.7)) {
      return Draws.drawSubset(random, kinds);
    }
    return Stream.concat(
            Draws.drawSubset(random, kinds.stream().filter(FaultKind::destroysData).toList())
                .stream(),
            Stream.generate(() -> Draws.drawElement(random, kinds)).limit(random.nextInt(4)))
        .toList();
  }
}
