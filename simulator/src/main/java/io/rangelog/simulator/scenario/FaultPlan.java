package io.rangelog.simulator.scenario;

import io.rangelog.simulator.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Which faults a run injects, and how densely. Each run enables only some kinds, because one kind
 * can mask another.
 *
 * @param maxGapNanos upper bound of the time from one fault to the next
 * @param maxDurationNanos upper bound of the duration of a fault other than a long outage
 * @param serial whether the cluster gets time to recover from each fault before the next one
 * @param triggerProbability probability that a fault waits for a protocol step
 * @param followUpProbability probability that a fault causes one on another broker, just after its
 *     start or just before its end
 * @param quorumShiftProbability probability that a data loss comes between outages of the other two
 *     replicas of a stream
 * @param longOutageProbability probability that an outage lasts 30 to 60 s
 * @param maxDamagedBrokerCount how many brokers may have an unrepaired data loss at once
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
    double followUpProbability,
    double quorumShiftProbability,
    double longOutageProbability,
    int maxDamagedBrokerCount,
    boolean duringFormation,
    long idleAfterNanos) {

  public static final FaultPlan NONE =
      new FaultPlan(List.of(), 1, 1, false, 0, 0, 0, 0, 0, false, History.NEVER);

  static FaultPlan draw(RandomGenerator random, int maxDamagedBrokerCount) {
    if (Draws.drawChance(random, 0.03)) {
      return NONE;
    }
    boolean onlyQuorumShifts = Draws.drawChance(random, 0.15);
    boolean serial = onlyQuorumShifts || Draws.drawChance(random, 0.15);
    return new FaultPlan(
        onlyQuorumShifts ? drawLossKinds(random) : drawKinds(random),
        Draws.drawNanos(random, 500, 15_000),
        Draws.drawElement(random, List.of(1L, 5L, 20L, 60L)) * TimeUnit.SECONDS.toNanos(1),
        serial,
        Draws.drawElement(random, List.of(0.0, 0.5, 0.9)),
        serial ? 0 : Draws.drawElement(random, List.of(0.0, 0.5, 0.75)),
        onlyQuorumShifts ? 1 : Draws.drawElement(random, List.of(0.0, 0.3)),
        Draws.drawElement(random, List.of(0.0, 0.0, 0.1, 0.3)),
        Draws.drawElement(random, List.of(1, maxDamagedBrokerCount)),
        Draws.drawChance(random, 0.1),
        Draws.drawChance(random, 0.2) ? Draws.drawNanos(random, 10_000, 60_000) : History.NEVER);
  }

  /** A relief needs seconds without an outage, which a subset of all kinds rarely leaves. */
  static FaultPlan drawSlowCpus(RandomGenerator random) {
    List<FaultKind> kinds = new ArrayList<>(Collections.nCopies(7, FaultKind.SLOW_CPU));
    kinds.add(
        Draws.drawElement(
            random, Arrays.stream(FaultKind.values()).filter(FaultKind::isOutage).toList()));
    return new FaultPlan(
        List.copyOf(kinds),
        Draws.drawNanos(random, 3_000, 10_000),
        TimeUnit.SECONDS.toNanos(20),
        /* serial= */ false,
        /* triggerProbability= */ 0.5,
        /* followUpProbability= */ 0,
        /* quorumShiftProbability= */ 0,
        /* longOutageProbability= */ 0,
        /* maxDamagedBrokerCount= */ 1,
        /* duringFormation= */ false,
        History.NEVER);
  }

  /** Two runs in five combine data loss with outages, which a subset of all kinds rarely does. */
  private static List<FaultKind> drawKinds(RandomGenerator random) {
    List<FaultKind> kinds = List.of(FaultKind.values());
    if (Draws.drawChance(random, 0.6)) {
      return Draws.drawSubset(random, kinds);
    }
    List<FaultKind> outages = kinds.stream().filter(FaultKind::isOutage).toList();
    List<FaultKind> drawn = new ArrayList<>(drawLossKinds(random));
    for (int count = random.nextInt(2 * drawn.size() + 2); count > 0; count--) {
      drawn.add(Draws.drawElement(random, Draws.drawChance(random, 0.75) ? outages : kinds));
    }
    return List.copyOf(drawn);
  }

  private static List<FaultKind> drawLossKinds(RandomGenerator random) {
    return Draws.drawSubset(
        random, Arrays.stream(FaultKind.values()).filter(FaultKind::destroysData).toList());
  }
}
