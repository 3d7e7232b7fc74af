package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.SmallRequestReserve;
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
    try (ParsedLineCharge charge =
        new ParsedLineCharge(heapBudget.createAccount(1), new SmallRequestReserve())) {
      for (int index = 0; index < 19; index++) {
        charge.addLine(MEBIBYTE);
      }
      assertThatThrownBy(() -> charge.addLine(MEBIBYTE)).isInstanceOf(HttpException.class);
    }
    assertThat(heapBudget.getChargedBytes()).isZero();
  }

  @Test
  void smallRequestsAreParsedWhileALargeRequestHoldsTheFreeHeap() {
    SharedHeapBudget.Account account = heapBudget.createAccount(1);
    SmallRequestReserve reserve = new SmallRequestReserve();
    account.setUsedBytes(20 * MEBIBYTE);

    // The sum exceeds the reserve, so each request must release its part.
    for (int index = 0; index < 20; index++) {
      try (ParsedLineCharge charge = new ParsedLineCharge(account, reserve)) {
        charge.addLine(MEBIBYTE / 2);
        assertThatThrownBy(() -> charge.addLine(MEBIBYTE)).isInstanceOf(HttpException.class);
      }
    }
    assertThat(account.getUsedBytes()).isEqualTo(20 * MEBIBYTE);
  }

  @Test
  void fullSendBufferOfOneTokenLeavesPermitsForOtherTokens() throws InterruptedException {
    HeapSemaphore semaphore = ProduceEndpoint.createSendSemaphore(64 * MEBIBYTE, heapBudget);

    // A send buffer of 16 MiB with the shortest records.
    semaphore.reserveBytes(34 * MEBIBYTE);

    assertThat(semaphore.tryReserveBytes(8 * MEBIBYTE, /* timeoutNanos= */ 1)).isNotNull();
    assertThat(semaphore.tryReserveBytes(8 * MEBIBYTE, /* timeoutNanos= */ 1)).isNull();
  }
}
