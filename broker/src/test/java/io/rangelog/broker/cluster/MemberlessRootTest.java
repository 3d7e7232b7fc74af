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
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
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
      replaceDisks(cluster, List.of(survivor), survivor, /* acceptDataLoss= */ false);
    }
    IntStream.range(0, 16).forEach(index -> cluster.writeName(survivors.getFirst(), "name" + index));
    cluster.runFor(1_000);
    assertThat(survivors).noneMatch(survivor -> isMember(survivor, ClusterView.ROOT_GROUP));
    List<String> survivingNames =
        IntStream.range(0, SHARD_COUNT)
            .filter(shard -> survivors.stream().anyMatch(survivor -> isMember(survivor, shard)))
            .mapToObj(cluster::getHistory)
            .flatMap(List::stream)
            .toList();
    assertThat(survivingNames).isNotEmpty();

    replaceDisks(
        cluster,
        cluster.brokers.stream().filter(broker -> !survivors.contains(broker)).toList(),
        survivors.getFirst(),
        /* acceptDataLoss= */ true);

    assertThat(cluster.readNames(survivors.getFirst())).containsAll(survivingNames);
  }

  private static boolean isMember(TestBroker broker, int group) {
    return broker.node.getMemberStatus().raftStatusesByGroup().containsKey(group);
  }

  private static void replaceDisks(
      TestCluster cluster, List<TestBroker> brokers, TestBroker recipient, boolean acceptDataLoss) {
    for (TestBroker broker : brokers) {
      broker.losePower();
      broker.disk.wipe();
    }
    brokers.forEach(TestBroker::startProcess);
    cluster.runFor(10_000);
    for (TestBroker broker : brokers) {
      assertThat(cluster.declareLost(recipient, broker.getBrokerId(), acceptDataLoss).hasBrokerLost())
          .isTrue();
    }
    cluster.runFor(20_000);
    cluster.waitUntilHealthy(20_000);
  }
}
