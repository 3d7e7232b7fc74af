package io.rangelog.broker.cluster.replicaset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaSetPlannerTest {
  @Test
  void equalRacksGiveDisjointSetsOfAdjacentBrokers() {
    ReplicaSets sets = planAndCheck(ReplicaSets.NONE, createBrokers(90, 3));

    assertThat(sets.getSets()).hasSize(30).allMatch(set -> set.weight() == 1);
    assertThat(sets.listBrokerIdsInOrder()).isEqualTo(IntStream.range(0, 90).boxed().toList());
    assertThat(ReplicaSets.fromProtos(sets.toProtos())).isEqualTo(sets);
  }

  /** The expected weight is the highest at which no broker exceeds 1. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 1",
    "1 1, 1, 1",
    "4, 4, 1.333",
    "5, 5, 1.667",
    "1 1 1 1, 4, 1.333",
    "2 1 1, 2, 1",
    "2 2 1, 2, 1",
    "3 3, 2, 2",
    "10 1 1, 10, 1",
    "31 30 30, 31, 30",
    "30 30 15, 30, 15",
    "10 10 10 10, 16, 13.333"
  })
  void unequalRacksGetTheHighestTotalWeight(String rackSizes, int setCount, double totalWeight) {
    List<BrokerLocation> brokers = new ArrayList<>();
    for (String size : rackSizes.split(" ", -1)) {
      String rack = "rack-" + brokers.size();
      IntStream.range(0, Integer.parseInt(size))
          .forEach(_ -> brokers.add(new BrokerLocation(brokers.size(), rack)));
    }

    ReplicaSets sets = planAndCheck(ReplicaSets.NONE, brokers);

    assertThat(sets.getSets()).hasSize(setCount);
    assertThat(sumWeights(sets.getSets())).isCloseTo(totalWeight, within(0.001));
  }

  @Test
  void replacementOfBrokerChangesOnlyItsSet() {
    List<BrokerLocation> brokers = createBrokers(90, 3);
    ReplicaSets initial = planAndCheck(ReplicaSets.NONE, brokers);

    brokers.remove(16);
    ReplicaSets reduced = planAndCheck(initial, brokers);
    brokers.add(new BrokerLocation(90, "rack-1"));
    ReplicaSets restored = planAndCheck(reduced, brokers);

    assertThat(countNewSets(initial, reduced)).isEqualTo(1);
    assertThat(countNewSets(initial, restored)).isEqualTo(1);
    assertThat(restored.getSetsOfBroker(90))
        .containsExactly(new ReplicaSet(6, List.of(15, 17, 90), 1));
  }

  @Test
  void brokersThatJoinOneByOneEndInDisjointSets() {
    List<BrokerLocation> brokers = new ArrayList<>();
    ReplicaSets sets = ReplicaSets.NONE;

    for (int id = 0; id < 60; id++) {
      brokers.add(new BrokerLocation(id, "rack-" + id / 20));
      sets = planAndCheck(sets, brokers);
    }

    assertThat(sets.getSets()).hasSize(20).allMatch(set -> set.weight() == 1);
  }

  @Test
  void brokersOfOneMachineAreInDifferentSets() {
    List<BrokerLocation> brokers =
        IntStream.range(0, 16)
            .mapToObj(id -> new BrokerLocation(id, "rack", "m" + id / 4))
            .toList();

    assertThat(sumWeights(planAndCheck(ReplicaSets.NONE, brokers).getSets()))
        .isCloseTo(16.0 / 3, within(0.001));
  }

  @Test
  void streamKeepsItsSetWithTemporaryFollower() {
    ReplicaSets sets = planAndCheck(ReplicaSets.NONE, createBrokers(7, 3));

    assertThat(sets.findSetOfStream(List.of(1, 6, 5)).orElseThrow().brokerIds())
        .containsExactly(1, 2, 6);
    assertThat(sets.findSetOfStream(List.of(7, 1, 2))).isEmpty();
  }

  @Test
  void randomChangesKeepTheInvariantsAndChangeFewSets() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int rackCount = random.nextInt(1, 6);
      int machineCount = random.nextInt(1, 20);
      List<BrokerLocation> brokers = new ArrayList<>();
      ReplicaSets sets = ReplicaSets.NONE;
      for (int id = 0; id < 60; id++) {
        SpreadLimits previousLimits = SpreadLimits.fromBrokers(brokers);
        if (brokers.size() > 1 && random.nextInt(4) == 0) {
          brokers.remove(random.nextInt(brokers.size()));
        } else {
          String rack = "rack-" + random.nextInt(rackCount);
          brokers.add(new BrokerLocation(id, rack, rack + "-" + random.nextInt(machineCount)));
        }
        ReplicaSets next = planAndCheck(sets, brokers);
        if (SpreadLimits.fromBrokers(brokers).equals(previousLimits)) {
          assertThat(countChangedDisjointSets(sets, next)).isLessThanOrEqualTo(3);
        }
        sets = next;
      }
    }
  }

  private static ReplicaSets planAndCheck(ReplicaSets previous, List<BrokerLocation> brokers) {
    ReplicaSets sets = ReplicaSetPlanner.planSets(previous, brokers);
    Map<Integer, BrokerLocation> brokersById =
        brokers.stream().collect(Collectors.toMap(BrokerLocation::brokerId, each -> each));
    assertThat(sets.listBrokerIdsInOrder())
        .containsExactlyInAnyOrderElementsOf(brokersById.keySet());
    assertThat(sets.getSets()).extracting(ReplicaSet::id).doesNotHaveDuplicates();
    assertThat(brokers).allMatch(each -> sumWeights(sets.getSetsOfBroker(each.brokerId())) < 1.001);
    for (ReplicaSet set : sets.getSets()) {
      List<BrokerLocation> members = set.brokerIds().stream().map(brokersById::get).toList();
      assertThat(members).doesNotHaveDuplicates().hasSize(Math.min(3, brokers.size()));
      assertThat(countDomains(members, BrokerLocation::rack))
          .isEqualTo(Math.min(3, countDomains(brokers, BrokerLocation::rack)));
      assertThat(countDomains(members, BrokerLocation::machineId))
          .isEqualTo(Math.min(3, countDomains(brokers, BrokerLocation::machineId)));
    }
    assertThat(ReplicaSetPlanner.planSets(sets, brokers)).as("a repeated plan").isEqualTo(sets);
    return sets;
  }

  private static long countDomains(
      List<BrokerLocation> brokers, Function<BrokerLocation, String> getDomain) {
    return brokers.stream().map(getDomain).distinct().count();
  }

  private static long countNewSets(ReplicaSets previous, ReplicaSets next) {
    List<List<Integer>> members = previous.getSets().stream().map(ReplicaSet::brokerIds).toList();
    return next.getSets().stream().filter(set -> !members.contains(set.brokerIds())).count();
  }

  private static long countChangedDisjointSets(ReplicaSets previous, ReplicaSets next) {
    return countNewSets(
        next,
        new ReplicaSets(previous.getSets().stream().filter(set -> set.weight() == 1).toList()));
  }

  private static double sumWeights(List<ReplicaSet> sets) {
    return sets.stream().mapToDouble(ReplicaSet::weight).sum();
  }

  private static List<BrokerLocation> createBrokers(int brokerCount, int rackCount) {
    return IntStream.range(0, brokerCount)
        .mapToObj(id -> new BrokerLocation(id, "rack-" + id % rackCount))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
