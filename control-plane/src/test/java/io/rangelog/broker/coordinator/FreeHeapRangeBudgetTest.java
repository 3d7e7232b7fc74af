package io.rangelog.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.SharedHeapBudget;
import org.junit.jupiter.api.Test;

class FreeHeapRangeBudgetTest {
  private static final long HEAP_BYTES = 512 << 20;
  private static final int MAX_RANGE_COUNT = 349_525;

  private final SharedHeapBudget heapBudget = new SharedHeapBudget();
  private final RangeBudget budget = new RangeBudget(MAX_RANGE_COUNT, heapBudget);

  @Test
  void documentedLimitsHoldWhileOtherDataLeavesRoom() {
    heapBudget.setMeasurement(HEAP_BYTES, HEAP_BYTES / 3);
    assertThat(budget.getFreeRangeCount()).isEqualTo(MAX_RANGE_COUNT);

    heapBudget.setMeasurement(HEAP_BYTES, HEAP_BYTES / 100 * 87);
    assertThat(budget.findTopicShortage(3)).isEmpty();
  }

  @Test
  void exhaustedHeapRefusesTopicsAndRanges() {
    heapBudget.setMeasurement(HEAP_BYTES, HEAP_BYTES / 100 * 91);

    assertThat(budget.findTopicShortage(3)).isPresent();
    assertThat(budget.getFreeRangeCount()).isZero();
    assertThat(budget.getPlannableRangeCount(/* isForced= */ true)).isZero();
  }
}
