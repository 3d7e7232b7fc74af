package io.rangelog.broker.consumergroup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Routes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SliceLayoutTest {
  private static final double MAX_IMBALANCE = 0.125;

  @Test
  void joinMovesOnlyTheShareOfTheNewWorker() {
    SliceLayout layout = createLayout(6, 16);
    List<IntervalSet> slices =
        layout.rebalanceSlices(Collections.nCopies(7, IntervalSet.EMPTY), IntervalSet.ALL);
    List<IntervalSet> before = new ArrayList<>(slices);
    before.add(IntervalSet.EMPTY);

    List<IntervalSet> after = layout.rebalanceSlices(before, IntervalSet.ALL);

    assertPartition(after, 0.001);
    assertThat(IntStream.range(0, 7)).allMatch(i -> before.get(i).containsAll(after.get(i)));
  }

  @Test
  void leaveMovesOnlyTheKeysOfTheLeavingWorker() {
    SliceLayout layout = createLayout(6, 16);
    List<IntervalSet> before =
        layout
            .rebalanceSlices(Collections.nCopies(8, IntervalSet.EMPTY), IntervalSet.ALL)
            .subList(1, 8);

    List<IntervalSet> after = layout.rebalanceSlices(before, IntervalSet.ALL);

    assertPartition(after, MAX_IMBALANCE);
    assertThat(IntStream.range(0, 7)).allMatch(i -> after.get(i).containsAll(before.get(i)));
    assertThat(after).filteredOn(slice -> !before.contains(slice)).hasSize(4);
  }

  @Test
  void joinOrLeaveInALargeGroupChangesAtMostEightOtherSlices() {
    SliceLayout layout = createLayout(6, 16);
    List<IntervalSet> before =
        layout.rebalanceSlices(Collections.nCopies(200, IntervalSet.EMPTY), IntervalSet.ALL);
    List<IntervalSet> joined = new ArrayList<>(before);
    joined.add(IntervalSet.EMPTY);

    for (List<IntervalSet> slices : List.of(joined, before.subList(0, 199))) {
      List<IntervalSet> after = layout.rebalanceSlices(slices, IntervalSet.ALL);

      assertPartition(after, MAX_IMBALANCE);
      assertThat(after.subList(0, 199))
          .filteredOn(slice -> !before.contains(slice))
          .hasSizeBetween(1, 8);
    }
  }

  @Test
  void workerWithHalfTheKeysReadsHalfTheReplicaSets() {
    Routes.Builder routes = Routes.newBuilder();
    long width = Long.divideUnsigned(-1, 90) + 1;
    for (int index = 0; index < 90; index++) {
      routes
          .addRunsBuilder()
          .setInterval(
              new HashInterval(index * width, index == 89 ? -1 : (index + 1) * width - 1).toProto())
          .setLeaderAddress("rack%d-broker%d".formatted(index % 3, index / 3))
          .setReplicaSetId(1 + index / 3 * 7 % 30);
    }
    SliceLayout layout = new SliceLayout(routes.build());
    routes.getRunsBuilderList().forEach(Routes.Run.Builder::clearReplicaSetId);
    List<IntervalSet> empty = Collections.nCopies(2, IntervalSet.EMPTY);
    List<IntervalSet> byLeader =
        new SliceLayout(routes.build()).rebalanceSlices(empty, IntervalSet.ALL);
    assertThat(layout.countConnections(byLeader)).isGreaterThan(45);

    for (List<IntervalSet> slices :
        List.of(layout.rebalanceSlices(empty, IntervalSet.ALL), layout.alignSlices(byLeader))) {
      assertPartition(slices, MAX_IMBALANCE);
      assertThat(slices).allMatch(slice -> layout.countConnections(List.of(slice)) <= 16);
    }
  }

  @Test
  void slicesFollowBrokersWhoseRunsAreInterleaved() {
    SliceLayout layout = createLayout(8, 64);
    List<IntervalSet> contiguous =
        SliceLayout.WITHOUT_ROUTES.rebalanceSlices(
            Collections.nCopies(4, IntervalSet.EMPTY), IntervalSet.ALL);
    assertThat(layout.countConnections(contiguous)).isEqualTo(32);

    List<IntervalSet> aligned = layout.alignSlices(contiguous);

    assertPartition(aligned, 0);
    assertThat(layout.countConnections(aligned)).isEqualTo(8);
    assertThat(layout.alignSlices(aligned)).isEqualTo(aligned);
  }

  @Test
  void randomChangesKeepSlicesBalancedAndFew() {
    RandomGenerator random = new SplittableRandom(1);
    List<IntervalSet> slices = new ArrayList<>(List.of(IntervalSet.ALL));
    for (int step = 0; step < 500; step++) {
      SliceLayout layout = createLayout(1 + random.nextInt(20), 1 << random.nextInt(7));
      if (slices.size() > 1 && random.nextInt(80) < slices.size()) {
        slices.remove(random.nextInt(slices.size()));
      } else {
        slices.add(IntervalSet.EMPTY);
      }
      slices =
          new ArrayList<>(
              layout.defragmentSlices(layout.rebalanceSlices(slices, IntervalSet.ALL), 0));

      assertPartition(slices, MAX_IMBALANCE);
      assertPartition(layout.alignSlices(slices), MAX_IMBALANCE);
      assertThat(slices.stream().mapToInt(slice -> slice.getIntervals().size()).sum())
          .isLessThanOrEqualTo(4 * (64 + slices.size()));
    }
  }

  /** Run i of {@code runCount}, which is a power of two, is on broker i mod {@code brokerCount}. */
  private static SliceLayout createLayout(int brokerCount, int runCount) {
    long lastOffset = Long.divideUnsigned(-1, runCount);
    Routes.Builder routes = Routes.newBuilder();
    for (int i = 0; i < runCount; i++) {
      long first = i * (lastOffset + 1);
      routes
          .addRunsBuilder()
          .setInterval(new HashInterval(first, first + lastOffset).toProto())
          .setLeaderAddress("broker" + i % brokerCount);
    }
    return new SliceLayout(routes.build());
  }

  private static void assertPartition(List<IntervalSet> slices, double maxImbalance) {
    IntervalSet union = IntervalSet.EMPTY;
    for (IntervalSet slice : slices) {
      assertThat(union.intersect(slice)).isEmpty();
      // A slice consists of whole units, each of which has 2^-16 of the keys.
      assertThat(SliceLayout.computeKeyShare(slice))
          .isCloseTo(1.0 / slices.size(), within(maxImbalance / slices.size() + 0x1p-16));
      union = union.union(slice);
    }
    assertThat(union).isEqualTo(IntervalSet.ALL);
  }
}
