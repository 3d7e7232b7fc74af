package io.rangelog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The smallest accepted heap, with the fixed and stored data of a full broker. */
class SmallHeapTest {
  private static final long HEAP_BYTES = 128 << 20;
  private static final long UNCHARGED_BYTES = 64 << 20;
  private static final int ACCOUNT_COUNT = 14;

  /** An array of just over 1 MiB takes a page of 2 MiB. */
  private static final int PAGE_FACTOR = 2;

  private final MemoryBudgets memory = MemoryBudgets.createForSizes(HEAP_BYTES, 64 << 20);
  private final SharedHeapBudget heapBudget = memory.sharedHeap();

  SmallHeapTest() {
    heapBudget.setMeasurement(HEAP_BYTES, UNCHARGED_BYTES);
  }

  @Test
  void fullAccountsFitInWholePages() {
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      SharedHeapBudget.Account account = heapBudget.createAccount(1);
      account.setUsedBytes(account.computeLimitBytes(Long.MAX_VALUE));
    }

    assertThat(UNCHARGED_BYTES + PAGE_FACTOR * heapBudget.getChargedBytes()).isLessThan(HEAP_BYTES);
    assertThatThrownBy(() -> new ProduceBudget(72 << 20, heapBudget).reserveBytes("owner", 4 << 20))
        .isInstanceOf(ProduceBudget.ExhaustedException.class);
  }

  @Test
  void largestNativeRequestFitsWhileTheOtherAccountsAreEmpty() {
    assertThat(heapBudget.createAccount(1.5).computeLimitBytes(Long.MAX_VALUE))
        .isGreaterThan(4L << 20);
  }

  @Test
  void spansTakeLessThanATenthOfTheHeap() {
    assertThat(memory.listRows(/* shardCount= */ 16, /* raftLogBytes= */ 0))
        .filteredOn(row -> row.name().equals("spans"))
        .singleElement()
        .matches(row -> row.heapBytes() < HEAP_BYTES / 10);
  }
}
