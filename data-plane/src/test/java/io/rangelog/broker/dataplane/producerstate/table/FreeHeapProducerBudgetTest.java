package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.runtime.SharedHeapBudget;
import org.junit.jupiter.api.Test;

class FreeHeapProducerBudgetTest {
  private static final long HEAP_BYTES = 512 << 20;

  @Test
  void largeTableGetsNewIdsOnlyWhileItCanDouble() {
    SharedHeapBudget heapBudget = new SharedHeapBudget();
    ProducerBudget budget = new ProducerBudget(DataPlaneConfig.createDefault(), heapBudget);

    heapBudget.setMeasurement(HEAP_BYTES, HEAP_BYTES / 3);
    assertThat(budget.isTableFull(1 << 20)).isFalse();

    heapBudget.setMeasurement(HEAP_BYTES, HEAP_BYTES / 100 * 85);
    assertThat(budget.isTableFull(1 << 20)).isTrue();
    assertThat(budget.isTableFull(100_000)).isFalse();

    heapBudget.setMeasurement(HEAP_BYTES, HEAP_BYTES);
    assertThat(budget.isTableFull(100_000)).isTrue();
    assertThat(budget.isTableFull(10)).isFalse();
  }

  @Test
  void reserveIsClosedWhileATableCannotDouble() {
    SharedHeapBudget heapBudget = new SharedHeapBudget();
    ProducerBudget budget = new ProducerBudget(DataPlaneConfig.createDefault(), heapBudget);
    for (long liveBytes : new long[] {HEAP_BYTES, HEAP_BYTES / 3}) {
      heapBudget.setMeasurement(HEAP_BYTES, liveBytes);
      budget.publishRowCount(/* topicId= */ 1, 100_000);

      assertThat(budget.admitsFromReserve(100_000, /* ownerId= */ 1, /* nowNanos= */ 0))
          .isEqualTo(liveBytes < HEAP_BYTES);
      assertThat(ProducerAdmission.fromProto(budget.getAdmission().toProto()).hasReserve())
          .isEqualTo(liveBytes < HEAP_BYTES);
    }
  }
}
