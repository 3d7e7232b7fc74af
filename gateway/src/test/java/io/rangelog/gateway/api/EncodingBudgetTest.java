package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.SharedHeapBudget;
import org.junit.jupiter.api.Test;

class EncodingBudgetTest {
  @Test
  void encoderWaitsUntilALargeOneHasFinished() throws InterruptedException {
    assertSecondEncoderWaits(new EncodingBudget(1000, new SharedHeapBudget()));
  }

  @Test
  void encodersGetOnlyTheHeapThatOtherBuffersLeave() throws InterruptedException {
    SharedHeapBudget heapBudget = new SharedHeapBudget();
    heapBudget.setMeasurement(512 << 20, 472 << 20);
    heapBudget.createAccount(1).setUsedBytes(10 << 20);

    assertSecondEncoderWaits(new EncodingBudget(64 << 20, heapBudget));
    assertThat(heapBudget.getChargedBytes()).isEqualTo(10 << 20);
  }

  private static void assertSecondEncoderWaits(EncodingBudget budget) throws InterruptedException {
    Thread second = new Thread(() -> budget.runEncoder(1, () -> {}));

    budget.runEncoder(
        12_000_000,
        () -> {
          second.start();
          while (second.isAlive() && second.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          assertThat(second.isAlive()).isTrue();
        });

    second.join();
  }
}
