package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.ArchiveSizes;
import io.rangelog.broker.archive.ArchiveRuntime;
import io.rangelog.broker.cluster.proto.LossDeclarations;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.runtime.MemoryBudgets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterMemoryTest {
  private static final int SHARD_COUNT = 16;
  private static final long DISK_ID = 1;

  private final MemoryBudgets small = createBudgets(128 << 20);
  private final MemoryBudgets large = createBudgets(4L << 30);
  private final ClusterMemory memory = new ClusterMemory(large);
  private final RangeBudget budget = RangeBudget.createWithin(memory);

  @Test
  void largeCoordinatorAcceptsOnlyWhatItsSmallestPeerWould() {
    memory.setBrokers(List.of(describeBroker(large, true), describeBroker(small, true)));

    assertThat(budget.getFreeRangeCount())
        .isEqualTo(RangeBudget.createWithin(small).getFreeRangeCount());
    assertThat(memory.computeGroupBytesPerShard(SHARD_COUNT))
        .isEqualTo(small.computeGroupBytesPerShard(SHARD_COUNT));
  }

  @Test
  void exhaustedHeapOfASmallerPeerRefusesTopicsWhileItRuns() {
    small.sharedHeap().setMeasurement(small.heapBytes(), small.heapBytes());

    memory.setBrokers(List.of(describeBroker(small, /* isAlive= */ true)));
    assertThat(budget.findTopicShortage(3)).isPresent();
    assertThat(budget.getFreeRangeCount()).isZero();

    memory.setBrokers(List.of(describeBroker(small, /* isAlive= */ false)));
    assertThat(budget.findTopicShortage(3)).isEmpty();
    assertThat(memory.getStoredStateBytes()).isEqualTo(small.storedStateBytes());
  }

  @Test
  void peersOfThePreviousReleaseAndDecommissionedOnesLimitNothing() {
    BrokerLoad smallLoad = describeBroker(small, true).load();

    memory.setBrokers(
        List.of(
            describeBroker(BrokerLoad.NONE, BrokerMode.ACTIVE, true),
            describeBroker(smallLoad, BrokerMode.DECOMMISSIONED, true)));

    assertThat(budget.getFreeRangeCount())
        .isEqualTo(RangeBudget.createWithin(large).getFreeRangeCount());
  }

  @Test
  @SuppressWarnings("NullAway") // The sizes need no store and no loop.
  void uploadsHaveRowGroupsThatTheSmallestPeerCanRead() {
    ArchiveSizes ownSizes = ArchiveSizes.createForRowGroups(large.getRowGroupBytes());
    ArchiveRuntime runtime =
        new ArchiveRuntime(null, null, null, List.of(), ownSizes, 1)
            .limitRowGroups(memory::getMaxRowGroupBytes);

    memory.setBrokers(List.of(describeBroker(small, /* isAlive= */ false)));
    assertThat(runtime.sizes().rowGroupBytes()).isEqualTo(small.getRowGroupBytes());
    assertThat(runtime.sizes().objectBytes()).isEqualTo(ownSizes.objectBytes());

    memory.setBrokers(List.of(describeBroker(large, /* isAlive= */ true)));
    assertThat(runtime.sizes()).isEqualTo(ownSizes);
  }

  @Test
  void peerThatIsDeclaredLostLimitsNothing() {
    BrokerLoad smallLoad = describeBroker(small, true).load();
    DeclaredLosses losses =
        new DeclaredLosses(LossDeclarations.newBuilder().addLostDiskIds(DISK_ID).build());

    memory.setBrokers(List.of(describeBroker(smallLoad, BrokerMode.ACTIVE, false, losses)));

    assertThat(memory.getStoredStateBytes()).isEqualTo(large.storedStateBytes());
    assertThat(memory.computeGroupBytesPerShard(SHARD_COUNT))
        .isEqualTo(large.computeGroupBytesPerShard(SHARD_COUNT));
  }

  private static MemoryBudgets createBudgets(long heapBytes) {
    MemoryBudgets budgets = MemoryBudgets.createForSizes(heapBytes, heapBytes);
    budgets.sharedHeap().setMeasurement(heapBytes, 0);
    return budgets;
  }

  private static BrokerInfo describeBroker(MemoryBudgets budgets, boolean isAlive) {
    BrokerLoad load = BrokerLoad.NONE.withMemory(new ClusterMemory(budgets).describeOwnLimits());
    return describeBroker(load, BrokerMode.ACTIVE, isAlive);
  }

  private static BrokerInfo describeBroker(BrokerLoad load, BrokerMode mode, boolean isAlive) {
    return describeBroker(load, mode, isAlive, DeclaredLosses.NONE);
  }

  private static BrokerInfo describeBroker(
      BrokerLoad load, BrokerMode mode, boolean isAlive, DeclaredLosses losses) {
    return new BrokerInfo(
        BrokerEndpoint.getDefaultInstance(), DISK_ID, 1, isAlive, 0, load, mode, losses, List.of());
  }
}
