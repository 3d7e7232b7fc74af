package io.rangelog.cli.broker;

import static io.rangelog.cli.broker.BrokerOptionsTest.parseOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.MemoryBudgets.Row;
import io.rangelog.server.process.ProcessLimits;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetsTest {
  private static final int SHARD_COUNT = ClusterConfig.DEFAULT_SHARD_COUNT;

  /** The rest is for garbage, and for the state of connections and threads. */
  private static final int MAX_BUDGET_PERCENT = 80;

  @ParameterizedTest
  @CsvSource({"4096, false", "4096, true", "8192, true", "32768, false", "32768, true"})
  void allBudgetsFitAtOnceFromTheDefaultHeapUpward(long heapMebibytes, boolean hasArchive) {
    assertThat(Path.of("../packaging/broker-jvm.options"))
        .content()
        .contains("-XX:ErgoHeapSizeLimit=4g");
    List<Row> rows =
        listRows(createLimits(heapMebibytes).createMemoryBudgets().withArchive(hasArchive));
    long maxBytes = (heapMebibytes << 20) / 100 * MAX_BUDGET_PERCENT;

    assertThat(rows.stream().mapToLong(Row::heapBytes).sum()).as("%s", rows).isLessThan(maxBytes);
    assertThat(rows.stream().mapToLong(Row::directBytes).sum()).as("%s", rows).isLessThan(maxBytes);
  }

  @ParameterizedTest
  @CsvSource({"128, 128", "256, 256", "512, 512", "1024, 512", "4096, 512", "8192, 1024"})
  void smallerHeapNeverHasLargerLimits(long heapMebibytes, long expectedMebibytes) {
    assertStoredStateLimits(parseOptions(), heapMebibytes, expectedMebibytes << 20);
  }

  @Test
  void explicitHeapKeepsTheReleasedLimitOnSpans() {
    ProcessLimits limits = new ProcessLimits(16L << 30, 16L << 30, Long.MAX_VALUE, 1024, true);
    BrokerOptions options = parseOptions();

    BrokerConfig config = options.createBrokerConfig(options.createMemoryBudgets(limits));

    assertThat(config.dataPlane().maxSpanCount()).isEqualTo((16L << 30) / 256);
  }

  @Test
  void storedStateCanBeRaisedToTheWholeHeap() {
    BrokerOptions options = parseOptions("--stored-state-bytes=2147483648");

    assertStoredStateLimits(options, 2048, 2L << 30);
    assertThatThrownBy(() -> options.createMemoryBudgets(createLimits(1024)))
        .hasMessageStartingWith("stored-state-bytes must be from");
  }

  @ParameterizedTest
  @ValueSource(longs = {1344, 4096})
  void otherStateLeavesRoomForSpansAndGroups(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;
    MemoryBudgets memory =
        createLimits(heapMebibytes).createMemoryBudgets().withStoredStateBytes(heapBytes);
    memory.reserveUncheckedState(memory.getMaxSpanCount(), SHARD_COUNT);
    memory.sharedHeap().setMeasurement(heapBytes, 0);

    long uncheckedBytes =
        listRows(memory).stream()
            .filter(row -> List.of("spans", "consumer groups").contains(row.name()))
            .mapToLong(Row::heapBytes)
            .sum();
    assertThat(uncheckedBytes).isGreaterThan(heapBytes / 10);
    assertThat(memory.sharedHeap().getFreeBytes() + uncheckedBytes).isLessThan(heapBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {768, 1024, 2048, 4096})
  void heapCachesAndClientBuffersFitIntoTheContainer(long memoryMebibytes) {
    MemoryBudgets memory = createContainerLimits(memoryMebibytes).createMemoryBudgets();
    BrokerConfig config = parseOptions().createBrokerConfig(memory);
    long tailBytes = config.storage().tailCacheBytes();
    long clientBytes = 2 * new SecurityOptions().createLimits(memory, tailBytes).maxBufferedBytes();

    assertThat(memory.heapBytes() + tailBytes + config.dataPlane().chunkCacheBytes() + clientBytes)
        .isLessThan((memoryMebibytes - 200) << 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 1024, 4096})
  void otherStateLeavesRoomForTheArchive(long heapMebibytes) {
    MemoryBudgets memory = createLimits(heapMebibytes).createMemoryBudgets();
    memory.reserveUncheckedState(memory.getMaxSpanCount(), SHARD_COUNT);
    memory.sharedHeap().setMeasurement(memory.heapBytes(), 0);
    long freeBytesWithoutArchive = memory.sharedHeap().getFreeBytes();

    memory.withArchive(true).reserveUncheckedState(memory.getMaxSpanCount(), SHARD_COUNT);
    memory.sharedHeap().setMeasurement(memory.heapBytes(), 0);

    assertThat(freeBytesWithoutArchive - memory.sharedHeap().getFreeBytes())
        .isBetween(10L * memory.getRowGroupBytes(), memory.heapBytes() / 8);
  }

  /** The JVM of cases/limits/all-budgets-fill-together takes up to 270 MiB beside its heap. */
  @ParameterizedTest
  @ValueSource(longs = {700, 768, 1024, 2048})
  void busyJvmFitsIntoTheContainerBesideTheDefaultHeapAndAllBuffers(long memoryMebibytes) {
    MemoryBudgets memory = createContainerLimits(memoryMebibytes).createMemoryBudgets();

    assertThat(memory.heapBytes() + memory.directBytes())
        .isLessThanOrEqualTo((memoryMebibytes - 270) << 20);
  }

  @Test
  void containerWithoutRoomForTheJvmIsRefused() {
    assertThatThrownBy(() -> createContainerLimits(512).createMemoryBudgets())
        .hasMessageContaining("exceed the 512 MiB of this machine or container");
    assertThatThrownBy(() -> createContainerLimits(650).createMemoryBudgets())
        .hasMessageContaining("needs at least 700 MiB of memory");
  }

  private static void assertStoredStateLimits(
      BrokerOptions options, long heapMebibytes, long expectedBytes) {
    MemoryBudgets memory = options.createMemoryBudgets(createLimits(heapMebibytes));
    BrokerConfig config = options.createBrokerConfig(memory);
    assertThat(RangeBudget.createWithin(memory).getMaxRangeCount()).isEqualTo(expectedBytes / 1536);
    assertThat(config.dataPlane().maxProducerCount()).isEqualTo(expectedBytes / 512);
    assertThat(config.dataPlane().maxSpanCount())
        .isEqualTo(expectedBytes / (heapMebibytes < 256 ? 1024 : 256));
    long maxTopicCount = expectedBytes / (224 << 10);
    assertThat(admitsTopic(memory, maxTopicCount - 1)).isTrue();
    assertThat(admitsTopic(memory, maxTopicCount)).isFalse();
  }

  private static boolean admitsTopic(MemoryBudgets memory, long existingTopicCount) {
    RangeBudget budget = RangeBudget.createWithin(memory);
    budget.addShard(
        0,
        () -> new RangeBudget.Usage(existingTopicCount, existingTopicCount, existingTopicCount, 0));
    return budget.findTopicShortage(/* brokerCount= */ 3).isEmpty();
  }

  private static List<Row> listRows(MemoryBudgets memory) {
    RaftConfig raft = RaftConfig.createDefault();
    return memory.listRows(
        SHARD_COUNT, raft.maxPendingBytes() + SHARD_COUNT * raft.snapshotThresholdBytes());
  }

  private static int readHeapPercent() {
    String options = contentOf(new File("../packaging/broker-jvm.options"));
    Matcher matcher = Pattern.compile("MaxRAMPercentage=(\\d+)").matcher(options);
    assertThat(matcher.find()).isTrue();
    return Integer.parseInt(matcher.group(1));
  }

  private static ProcessLimits createLimits(long heapMebibytes) {
    return new ProcessLimits(heapMebibytes << 20, heapMebibytes << 20, Long.MAX_VALUE, 1024, false);
  }

  private static ProcessLimits createContainerLimits(long memoryMebibytes) {
    long heapBytes = (memoryMebibytes << 20) / 100 * readHeapPercent();
    return new ProcessLimits(heapBytes, heapBytes, memoryMebibytes << 20, 1024, false);
  }
}
