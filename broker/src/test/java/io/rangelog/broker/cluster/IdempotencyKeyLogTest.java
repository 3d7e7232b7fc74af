package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdempotencyKeyLogTest {
  @Test
  void anchorIsCoveredOnlyWhileItIsAmongTheNewestThreeQuarters() {
    IdempotencyKeyLog history =
        new IdempotencyKeyLog(LongStream.rangeClosed(11, 18).boxed().toList(), 8);

    assertThat(history.getAnchor()).isEqualTo(18);
    assertThat(LongStream.rangeClosed(0, 20).filter(history::coversChangesAfter))
        .containsExactly(13L, 14L, 15L, 16L, 17L, 18L);
  }

  @Test
  void anchorOfAnEmptyHistoryIsCoveredUntilThatFills() {
    long anchor = new IdempotencyKeyLog(List.of(), 4).getAnchor();

    assertThat(new IdempotencyKeyLog(List.of(1L, 2L), 4).coversChangesAfter(anchor)).isTrue();
    assertThat(new IdempotencyKeyLog(List.of(1L, 2L, 3L), 4).coversChangesAfter(anchor)).isFalse();
  }
}
