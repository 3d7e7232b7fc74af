package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EncodingBudgetTest {
  @Test
  void encoderWaitsUntilALargeOneHasFinished() throws InterruptedException {
    EncodingBudget budget = new EncodingBudget(1000);
    Thread second = new Thread(() -> budget.runEncoder(1, () -> {}));

    budget.runEncoder(
        1_000_000,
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
