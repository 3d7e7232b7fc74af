package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.gateway.http.HttpException;
import io.rangelog.runtime.SharedHeapBudget;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The heap leaves 20 MiB for all buffers. */
class HeapSharingTest {
  private static final int MEBIBYTE = 1 << 20;

  private final SharedHeapBudget heapBudget = new SharedHeapBudget();

  @BeforeEach
  void fillHeap() {
    heapBudget.setMeasurement(512 * MEBIBYTE, 472 * MEBIBYTE);
  }

  @Test
  void semaphoreGrantsOnlyWhatOtherBuffersLeave() throws InterruptedException {
    HeapSemaphore semaphore = new HeapSemaphore(64 * MEBIBYTE, /* isFair= */ false, heapBudget);
    heapBudget.createAccount(1).setUsedBytes(4 * MEBIBYTE);

    HeapSemaphore.Reservation reservation = semaphore.reserveBytes(16 * MEBIBYTE);

    assertThat(semaphore.tryReserveBytes(1, /* timeoutNanos= */ 1)).isNull();
    semaphore.releaseBytes(reservation);
    assertThat(heapBudget.getChargedBytes()).isEqualTo(4 * MEBIBYTE);
    assertThat(semaphore.tryReserveBytes(60 * MEBIBYTE, /* timeoutNanos= */ 1)).isNotNull();
  }

  @Test
  void parsedLinesAboveTheFreeHeapAreRefusedAndReleased() {
    try (ParsedLineCharge charge = new ParsedLineCharge(heapBudget.createAccount(1))) {
      for (int index = 0; index < 19; index++) {
        charge.addLine(MEBIBYTE);
      }
      assertThatThrownBy(() -> charge.addLine(MEBIBYTE)).isInstanceOf(HttpException.class);
    }
    assertThat(heapBudget.getChargedBytes()).isZero();
  }
}
