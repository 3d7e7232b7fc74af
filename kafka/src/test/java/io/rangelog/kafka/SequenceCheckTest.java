package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SequenceCheckTest {
  private final SequenceCheck check = new SequenceCheck();

  @Test
  void acceptsConsecutiveAndRepeatedBatchesOfANewProducer() {
    assertThat(check.acceptBatch(0, 10)).isTrue();
    assertThat(check.acceptBatch(10, 5)).isTrue();
    assertThat(check.acceptBatch(10, 5)).isTrue();
    assertThat(check.acceptBatch(15, 1)).isTrue();
  }

  @Test
  void refusesAllBatchesAfterAGapUntilTheFirstIsRepeated() {
    assertThat(check.acceptBatch(20, 10)).isFalse();
    assertThat(check.acceptBatch(30, 10)).isFalse();

    assertThat(check.acceptBatch(20, 10)).isTrue();
    assertThat(check.acceptBatch(30, 10)).isTrue();
    assertThat(check.acceptBatch(41, 10)).isFalse();
  }

  @Test
  void acceptsAProducerThatRepeatedItsRefusedBatchAtAnotherListener() {
    assertThat(check.acceptBatch(20, 10)).isFalse();

    assertThat(check.acceptBatch(100, 10)).isFalse();
    assertThat(check.acceptBatch(100, 10)).isTrue();
  }

  @Test
  void acceptsAnEarlierBatchThatFailedAtAnotherListener() {
    assertThat(check.acceptBatch(20, 10)).isFalse();

    assertThat(check.acceptBatch(10, 10)).isTrue();
    assertThat(check.acceptBatch(20, 10)).isTrue();
  }
}
