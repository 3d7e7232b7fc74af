package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.protocol.proto.ClusterStatus;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual. */
class FailoverTest {
  /**
   * Fails the coordinator of shard 0, lets every other broker report once after {@code
   * reportDelayMillis}, and returns when the new coordinator has answered all of them.
   */
  private static void expectFailover(
      TestCluster cluster, Consumer<TestBroker> fault, long reportDelayMillis, long timeoutMillis) {
    TestBroker failed = cluster.findCoordinator(0);
    List<TestBroker> others = cluster.brokers.stream().filter(b -> b != failed).toList();
    fault.accept(failed);
    cluster.runFor(reportDelayMillis);
    others.forEach(broker -> broker.sendReport(0));
    // The data plane repeats its report every 200 ms.
    for (long delay = 200; delay < timeoutMillis - reportDelayMillis; delay += 200) {
      cluster.scheduler.schedule(
          TestCluster.toNanos(delay), () -> others.forEach(broker -> broker.sendReport(0)));
    }
    cluster.waitUntil(
        () -> others.stream().allMatch(broker -> broker.commandCount > 0),
        timeoutMillis - reportDelayMillis);
    assertThat(cluster.getBrokerInfo(failed.getBrokerId()).alive()).isFalse();
  }

  private static TestCluster startCluster(long seed, int brokerCount) {
    TestCluster cluster = new TestCluster(seed, brokerCount, 2, ClusterTimeouts.createDefault());
    cluster.startAll().runFor(1_000 + 37 * seed);
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void reportsReachNewCoordinatorAfterCrashWithoutRepetition(int brokerCount) {
    for (long seed = 0; seed < 10; seed++) {
      expectFailover(startCluster(seed, brokerCount), TestBroker::crash, 0, 150);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void reportsReachNewCoordinatorAfterPause(int brokerCount) {
    for (long seed = 0; seed < 10; seed++) {
      expectFailover(startCluster(seed, brokerCount), broker -> broker.process.pause(), 500, 900);
    }
  }

  @Test
  void onlyTheFirstCoordinatorAfterAnOutageMayStall() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.runFor(15_000);
    cluster.brokers.forEach(TestBroker::losePower);
    cluster.startAll();

    TestBroker first = cluster.findCoordinator(0);
    first.process.pause();
    cluster.runFor(2_500);
    assertThat(cluster.findCoordinator(0)).isNull();
    first.process.resume();
    cluster.runFor(500);
    assertThat(cluster.findCoordinator(0)).isSameAs(first);

    cluster.runFor(20_000);
    cluster.findCoordinator(0).process.pause();
    cluster.waitUntil(() -> cluster.findCoordinator(0) != null, 1_500);
  }

  @Test
  void busyCoordinatorKeepsItsLeadership() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.runFor(15_000);
    TestBroker preferred = cluster.findCoordinator(0);
    preferred.crash();
    cluster.runFor(3_000);
    TestBroker coordinator = cluster.findCoordinator(0);

    coordinator.load = BrokerLoad.NONE.withUtilization(new BrokerUtilization(90, 100));
    preferred.startProcess();
    cluster.runFor(20_000);

    assertThat(cluster.findCoordinator(0)).isSameAs(coordinator);
  }

  @Test
  void leadershipReturnsToThePreferredBrokerOnlyOnceItHasSpareCapacity() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.runFor(15_000);
    TestBroker preferred = cluster.findCoordinator(0);
    preferred.crash();
    cluster.runFor(3_000);

    preferred.load = BrokerLoad.NONE.withUtilization(new BrokerUtilization(60, 100));
    preferred.startProcess();
    cluster.runFor(20_000);
    assertThat(cluster.findCoordinator(0)).isNotNull().isNotSameAs(preferred);

    preferred.load = BrokerLoad.NONE;
    cluster.waitUntil(() -> cluster.findCoordinator(0) == preferred, 10_000);
  }

  @Test
  void resumedBrokerBlamesNoPeerForItsOwnPause() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker coordinator = cluster.findCoordinator(0);
    TestBroker paused = cluster.getBroker((coordinator.getBrokerId() + 1) % 3);
    paused.process.pause();
    cluster.runFor(20_000);
    int changeCount = coordinator.shards.get(0).brokerChangeCount;
    paused.process.resume();
    cluster.runFor(3_000);
    assertThat(cluster.findCoordinator(0)).isSameAs(coordinator);
    assertThat(coordinator.shards.get(0).brokerChangeCount).isEqualTo(changeCount + 1);
    cluster.waitUntilHealthy(1_000);
  }

  @Test
  void writeThatSpansProcessPauseDoesNotCountAsHungDisk() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker paused = cluster.findCoordinator(0);
    paused.disk.setHung(true);
    cluster.runFor(1_500);
    paused.process.pause();
    cluster.runFor(20_000);
    paused.process.resume();
    cluster.runFor(200);
    assertThat(paused.node.getMemberStatus().serving()).isTrue();

    cluster.runFor(2_000);
    assertThat(paused.node.getMemberStatus().serving()).isFalse();
  }

  @Test
  void linksAreRedialledAfterLongPartition() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.isolate(cluster.getBroker(0));
    cluster.runFor(100_000);
    assertThat(cluster.getBrokerInfo(0).alive()).isFalse();
    cluster.network.heal();
    cluster.waitUntilHealthy(4_000);
  }

  @Test
  void hungDiskLosesLeadershipAndLiveness() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker hung = cluster.findCoordinator(0);
    hung.disk.setHung(true);
    cluster.runFor(4_000);
    assertThat(IntStream.range(0, 4).mapToObj(cluster::findCoordinator))
        .doesNotContain(hung)
        .doesNotContainNull();
    assertThat(cluster.getBrokerInfo(hung.getBrokerId()).alive()).isFalse();
    cluster.writeName(hung, "parcels");

    hung.disk.setHung(false);
    cluster.waitUntilHealthy(4_000);
    cluster.waitUntil(() -> cluster.findCoordinator(0) == hung, 10_000);
  }

  @Test
  void gracefulStopHandsOverAllLeaderships() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker stopping = cluster.findCoordinator(0);
    AtomicBoolean done = new AtomicBoolean();
    stopping.node.transferLeaderships(() -> done.set(true));
    cluster.waitUntil(done::get, 200);
    cluster.runFor(15_000);
    assertThat(IntStream.range(0, 4).mapToObj(cluster::findCoordinator))
        .doesNotContain(stopping)
        .doesNotContainNull();
    assertThat(cluster.getBrokerInfo(stopping.getBrokerId()).load().draining()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void gracefulStopOfAllBrokersDoesNotWaitForSuccessors(int brokerCount) {
    TestCluster cluster = TestCluster.startFounders(brokerCount);
    int[] doneCount = {0};
    cluster.brokers.forEach(broker -> broker.node.transferLeaderships(() -> doneCount[0]++));
    cluster.waitUntil(() -> doneCount[0] == brokerCount, 500);
  }

  @Test
  void loadReachesCoordinators() {
    TestCluster cluster = TestCluster.startFounders(12);
    BrokerLoad load = new BrokerLoad(1, 2, 3, 4, 5, false, ByteString.copyFromUtf8("6"));
    cluster.brokers.forEach(broker -> broker.load = load);
    cluster.runFor(3_000);
    assertThat(IntStream.range(0, 12).mapToObj(cluster::getBrokerInfo))
        .allMatch(info -> info.load().equals(load));
  }

  @Test
  void membersMoveOffFoundersAndIdleLinksClose() {
    TestCluster cluster = new TestCluster(1, 3, 16, ClusterTimeouts.createDefault()).startAll();
    // Enough for Raft snapshots on at least one shard.
    List<String> names = IntStream.range(0, 60).mapToObj(index -> "parcels").toList();
    names.forEach(name -> cluster.writeName(cluster.getBroker(0), name));
    IntStream.range(3, 90).forEach(cluster::addBroker);
    cluster.startAll().runFor(45_000);

    ClusterStatus status = cluster.getStatus(cluster.getBroker(89));
    assertThat(status.getShardsList()).allSatisfy(shard -> expectRackCount(shard, 5, 3));
    assertThat(status.getShardsList().stream().flatMap(s -> s.getMemberBrokerIdsList().stream()))
        .doesNotHaveDuplicates();
    assertThat(cluster.readNames(cluster.getBroker(50))).isEqualTo(names);
    assertThat(cluster.brokers.stream().flatMap(broker -> broker.shards.values().stream()))
        .anyMatch(shard -> shard.restoreCount > 0);
    assertThat(cluster.network.listConnections().size()).isLessThan(90 * 89 / 3);
  }

  @Test
  void lostRackIsReplacedAndSpreadReturnsWithIt() {
    TestCluster cluster = new TestCluster(1, 12, 4, TestCluster.SHORT_TIMEOUTS).startAll();
    cluster.writeName(cluster.getBroker(0), "parcels");
    cluster.brokers.stream().filter(b -> b.getBrokerId() % 3 == 0).forEach(TestBroker::losePower);
    cluster.waitUntilHealthy(4_000);
    cluster.runFor(12_000);
    assertThat(cluster.getStatus(cluster.getBroker(1)).getShardsList())
        .allSatisfy(shard -> expectRackCount(shard, 5, 2));

    cluster.startAll().runFor(15_000);
    ClusterStatus status = cluster.getStatus(cluster.getBroker(0));
    assertThat(status.getShardsList()).allSatisfy(shard -> expectRackCount(shard, 5, 3));
    assertThat(status.getShardsList())
        .map(ClusterStatus.Shard::getCoordinatorBrokerId)
        .doesNotHaveDuplicates();
    assertThat(cluster.readNames(cluster.getBroker(0))).containsExactly("parcels");
  }

  @Test
  void shrinkingGroupRemovesVoterWithLongestDowntimeFirst() {
    TestCluster cluster = new TestCluster(1, 5, 1, TestCluster.SHORT_TIMEOUTS).startAll();
    cluster.getBroker(2).crash();
    cluster.runFor(3_000);
    cluster.getBroker(1).crash();

    cluster.waitUntil(() -> getShardVoterIds(cluster.getBroker(0)).size() < 5, 20_000);

    assertThat(getShardVoterIds(cluster.getBroker(0))).containsExactly(0, 1, 3, 4);
  }

  private static List<Integer> getShardVoterIds(TestBroker broker) {
    return broker.node.getMemberStatus().raftStatusesByGroup().get(0).membership().voters().stream()
        .map(MemberId::brokerId)
        .toList();
  }

  private static void expectRackCount(ClusterStatus.Shard shard, int memberCount, int rackCount) {
    assertThat(shard.getMemberBrokerIdsList()).hasSize(memberCount);
    assertThat(
            shard.getMemberBrokerIdsList().stream()
                .collect(Collectors.groupingBy(id -> id % 3, Collectors.counting()))
                .values())
        .hasSize(rackCount)
        .allMatch(count -> count <= Math.ceilDiv(memberCount, rackCount));
  }
}
