package io.rangelog.broker.consumergroup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class GroupBalancerTest {
  private static final int FRAGMENT_COUNT = 64;

  private final Group group = createGroup();
  private final GroupBalancer balancer = new GroupBalancer(group, 0);

  @Test
  void newCoordinatorKeepsSlicesThatFollowRoutesWhichItDoesNotKnowYet() {
    fragmentSlices();

    assertThat(computeTargets(0)).isEqualTo(group.getTargets());
  }

  @Test
  void joinsDefragmentSlicesOnlyOnceInFifteenSeconds() {
    fragmentSlices();
    assertThat(countAlignments(/* joinCount= */ 1, /* nowSeconds= */ 0)).isEqualTo(1);
    assertThat(countAlignments(/* joinCount= */ 100, /* nowSeconds= */ 14)).isZero();
    assertThat(countAlignments(/* joinCount= */ 1, /* nowSeconds= */ 15)).isEqualTo(1);
  }

  /** Returns how many of the joins have at least halved the count of intervals. */
  private int countAlignments(int joinCount, int nowSeconds) {
    int alignmentCount = 0;
    for (int count = 0; count < joinCount; count++) {
      List<IntervalSet> before = group.getTargets();
      group.addWorker(0, "worker", 3000);
      List<IntervalSet> after = computeTargets(nowSeconds);
      Map<Long, IntervalSet> targets = new TreeMap<>();
      group.getWorkers().forEach(each -> targets.put(each.workerId(), after.get(targets.size())));
      group.setTargets(targets);
      if (countIntervals(after) < countIntervals(before) / 2) {
        alignmentCount++;
      }
    }
    return alignmentCount;
  }

  private List<IntervalSet> computeTargets(int nowSeconds) {
    return balancer.computeTargets(
        new TopicWatcher.Topic(), Duration.ofSeconds(nowSeconds).toNanos());
  }

  private void fragmentSlices() {
    List<GroupMember> workers = List.copyOf(group.getWorkers());
    long lastOffset = Long.divideUnsigned(-1, FRAGMENT_COUNT);
    Map<Long, IntervalSet> targets = new TreeMap<>();
    for (int i = 0; i < FRAGMENT_COUNT; i++) {
      long first = i * (lastOffset + 1);
      targets.merge(
          workers.get(i % workers.size()).workerId(),
          IntervalSet.of(new HashInterval(first, first + lastOffset)),
          IntervalSet::union);
    }
    group.setTargets(targets);
  }

  private static int countIntervals(List<IntervalSet> slices) {
    return slices.stream().mapToInt(slice -> slice.getIntervals().size()).sum();
  }

  private static Group createGroup() {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, 1L);
    Group group =
        new Group(
            new GroupKey("topic", 1, "group"),
            /* instanceId= */ 0,
            new TopicCursor(1, 1, positionMap, Timeline.INITIAL),
            new AtomicLong()::incrementAndGet);
    group.addWorker(0, "worker", 3000);
    group.addWorker(0, "worker", 3000);
    return group;
  }
}
