package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.registry.ClusterView;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No log of the root group survives, and the only logs of the shards are on disks that the registry
 * of the cluster's formation does not name.
 */
class MemberlessRootTest {
  private static final int BROKER_COUNT = 8;
  private static final int SHARD_COUNT = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shardsContinueFromTheLogsOnLaterDisks(long seed) {
    TestCluster cluster =
        new TestCluster(seed, BROKER_COUNT, SHARD_COUNT, TestCluster.SHORT_TIMEOUTS).startAll();
    List<TestBroker> survivors =
        cluster.brokers.stream()
            .filter(broker -> !isMember(broker, ClusterView.ROOT_GROUP))
            .limit(2)
            .toList();
    assertThat(survivors).hasSize(2);
    for (TestBroker survivor : survivors) {
      wipeDisk(survivor);
      survivor.startProcess();
      cluster.runFor(10_000);
      assertThat(cluster.declareLost(survivor, survivor.getBrokerId(), false).hasBrokerLost())
          .isTrue();
    }
    IntStream.range(0, 16)
        .forEach(index -> cluster.writeName(survivors.getFirst(), "name" + index));
    cluster.runFor(1_000);
    assertThat(survivors).noneMatch(survivor -> isMember(survivor, ClusterView.ROOT_GROUP));
    List<String> survivingNames =
        IntStream.range(0, SHARD_COUNT)
            .filter(shard -> survivors.stream().anyMatch(survivor -> isMember(survivor, shard)))
            .mapToObj(cluster::getHistory)
            .flatMap(List::stream)
            .toList();
    assertThat(survivingNames).isNotEmpty();

    List<TestBroker> lost =
        cluster.brokers.stream().filter(broker -> !survivors.contains(broker)).toList();
    lost.forEach(MemberlessRootTest::wipeDisk);
    // Too few return to take over the root group and register the survivors again.
    lost.getLast().startProcess();
    cluster.runFor(10_000);
    for (TestBroker broker : lost) {
      assertThat(
              cluster.declareLost(survivors.getFirst(), broker.getBrokerId(), true).hasBrokerLost())
          .isTrue();
    }
    cluster.runFor(10_000);
    lost.subList(0, lost.size() - 1).forEach(TestBroker::startProcess);

    cluster.waitUntilHealthy(20_000);
    assertThat(cluster.readNames(survivors.getFirst())).containsAll(survivingNames);
  }

  private static boolean isMember(TestBroker broker, int group) {
    return broker.node.getMemberStatus().raftStatusesByGroup().containsKey(group);
  }

  private static void wipeDisk(TestBroker broker) {
    broker.losePower();
    broker.disk.wipe();
  }
}
