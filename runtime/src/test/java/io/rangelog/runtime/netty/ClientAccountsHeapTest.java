package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.SharedHeapBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients get their own limits only while the heap has room for them. */
class ClientAccountsHeapTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final long HEAP_BYTES = 512 * MEBIBYTE;

  private final MemoryBudgets memory = MemoryBudgets.createDefault();
  private final SharedHeapBudget heapBudget = memory.sharedHeap();
  private final ClientAccounts accounts =
      new ClientAccounts(new ClientLimits(1, 1000, HEAP_BYTES / 4, memory));
  private final List<String> evictedNames = new ArrayList<>();

  @Test
  void oneClientGetsAQuarterOfAnOtherwiseUnusedHeap() {
    heapBudget.setMeasurement(HEAP_BYTES, 40 * MEBIBYTE);

    acquireLease("a", "uploads").setBufferedBytes(HEAP_BYTES / 4, HEAP_BYTES / 4);

    assertThat(evictedNames).isEmpty();
  }

  @Test
  void oldestRequestIsEvictedAboveTheFreeHeapButNoResponseIs() {
    heapBudget.setMeasurement(HEAP_BYTES, 392 * MEBIBYTE);
    acquireLease("a", "response").setBufferedBytes(50 * MEBIBYTE, 0);
    acquireLease("a", "oldest").setBufferedBytes(20 * MEBIBYTE, 20 * MEBIBYTE);
    acquireLease("a", "newer").setBufferedBytes(20 * MEBIBYTE, 20 * MEBIBYTE);
    assertThat(evictedNames).isEmpty();

    acquireLease("b", "newest").setBufferedBytes(MEBIBYTE, MEBIBYTE);

    assertThat(evictedNames).containsExactly("oldest");
  }

  @Test
  void largeFramesWaitInsteadOfExceedingTheFreeHeap() {
    heapBudget.setMeasurement(HEAP_BYTES, 392 * MEBIBYTE);
    ClientAccounts.Lease lease = acquireLease("a", "uploads");

    long grantedCount =
        IntStream.range(0, 100)
            .filter(index -> lease.createPermit(MEBIBYTE, false, permit -> {}).tryAcquire())
            .count();

    assertThat(grantedCount).isEqualTo(15);
  }

  @Test
  void subscriptionsShareTheFreeHeapWithRequests() {
    heapBudget.setMeasurement(HEAP_BYTES, 392 * MEBIBYTE);
    acquireLease("a", "uploads").setBufferedBytes(20 * MEBIBYTE, 20 * MEBIBYTE);
    acquireLease("b", "large").setStateBytes(30 * MEBIBYTE);
    assertThat(evictedNames).isEmpty();

    acquireLease("c", "small").setStateBytes(MEBIBYTE);

    assertThat(evictedNames).containsExactly("large");
  }

  /** One of three brokers serves a third of the 3,000 intervals of each of 600 consumers. */
  @Test
  void subscriptionsOfASurgeFit() {
    heapBudget.setMeasurement(HEAP_BYTES, 40 * MEBIBYTE);

    IntStream.range(0, 600).forEach(index -> acquireLease("a", "reader").setStateBytes(1000 * 256));

    assertThat(evictedNames).isEmpty();
  }

  /** One broker serves half of the 3,000 intervals of each of 600 consumers. */
  @Test
  void subscriptionsOfASurgeFitOnTwoBrokers() {
    // The limit follows this JVM's base size, so the state is scaled from a default broker's.
    long baseBytes = memory.getBaseBytes();
    long stateBytes = 1500 * 256 * baseBytes / (512 * MEBIBYTE);
    heapBudget.setMeasurement(8 * baseBytes, 40 * MEBIBYTE);

    IntStream.range(0, 600).forEach(index -> acquireLease("a", "reader").setStateBytes(stateBytes));

    assertThat(evictedNames).isEmpty();
  }

  @Test
  void wholeSurgeFitsOneDefaultBrokerOnlyWhileOtherBuffersAreUnused() {
    MemoryBudgets defaults = MemoryBudgets.createForSizes(4L << 30, 4L << 30);
    defaults.sharedHeap().setMeasurement(defaults.heapBytes(), 200 * MEBIBYTE);
    ClientAccounts broker = new ClientAccounts(new ClientLimits(1, 1000, HEAP_BYTES / 4, defaults));
    for (int index = 0; index < 600; index++) {
      broker.acquireLease("a", evictedNames::add).setStateBytes(3000 * 256);
    }
    assertThat(evictedNames).isEmpty();

    long otherBytes = 1600L * MEBIBYTE;
    defaults.sharedHeap().createAccount(1).setUsedBytes(otherBytes);
    broker.acquireLease("b", evictedNames::add).setStateBytes(256);

    assertThat(defaults.sharedHeap().getChargedBytes() - otherBytes)
        .isLessThanOrEqualTo(defaults.getConnectionStateBytes());
  }

  @Test
  void exhaustedHeapRefusesOnlyAClientWithManyConnections() {
    IntStream.range(0, 64).forEach(index -> acquireLease("a", "idle"));
    acquireLease("b", "idle");
    assertThat(accounts.hasHeapForConnection("a")).isTrue();

    heapBudget.setMeasurement(HEAP_BYTES, 470 * MEBIBYTE);

    assertThat(List.of("a", "b", "c"))
        .filteredOn(accounts::hasHeapForConnection)
        .containsExactly("b", "c");
  }

  private ClientAccounts.Lease acquireLease(String clientName, String connectionName) {
    return accounts.acquireLease(clientName, reason -> evictedNames.add(connectionName));
  }
}
