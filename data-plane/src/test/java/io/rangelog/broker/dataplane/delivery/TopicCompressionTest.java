package io.rangelog.broker.dataplane.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.proto.TopicSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class TopicCompressionTest {
  private static final int DELIVERY_BYTES = 4096;

  private final Queue<Consumer<Optional<TopicSettings>>> requests = new ArrayDeque<>();
  private final TopicCompression topic = new TopicCompression(requests::add);

  @Test
  void nothingIsCompressedWithoutAnAnswerOfTheCoordinator() {
    topic.addDelivery(DELIVERY_BYTES);
    assertThat(topic.isEnabled()).isFalse();

    requests.remove().accept(Optional.empty());

    assertThat(topic.isEnabled()).isFalse();
  }

  @Test
  void settingOutlastsAFailedCoordinatorButNotIdleness() {
    enableCompression();
    advanceTime(Duration.ofSeconds(5));
    topic.addDelivery(DELIVERY_BYTES);
    advanceTime(Duration.ofSeconds(20));
    requests.remove().accept(Optional.empty());
    assertThat(topic.isEnabled()).isTrue();

    advanceTime(Duration.ofSeconds(10));

    assertThat(topic.isEnabled()).isFalse();
    assertThat(requests).isEmpty();
  }

  @Test
  void incompressibleTopicAttemptsUnderOnePercentUntilItsRecordsChange() {
    enableCompression();

    assertThat(countAttempts(10_000, _ -> false)).isBetween(1, 50);
    assertThat(countAttempts(10_000, _ -> true)).isGreaterThan(9_700);
  }

  @Test
  void occasionalFailureDoesNotPauseTheAttempts() {
    enableCompression();

    assertThat(countAttempts(10_000, index -> index % 100 < 70)).isEqualTo(10_000);
  }

  private void enableCompression() {
    topic.addDelivery(DELIVERY_BYTES);
    requests.remove().accept(Optional.of(TopicSettings.getDefaultInstance()));
  }

  private int countAttempts(int deliveryCount, IntPredicate isCompressible) {
    int attemptCount = 0;
    for (int index = 0; index < deliveryCount; index++) {
      boolean isAttempted = topic.isEnabled();
      topic.addDelivery(DELIVERY_BYTES);
      if (isAttempted) {
        attemptCount++;
        topic.addAttempt(DELIVERY_BYTES, isCompressible.test(index));
      }
    }
    return attemptCount;
  }

  private void advanceTime(Duration duration) {
    for (long nanos = 0; nanos < duration.toNanos(); nanos += DataPlaneConfig.TICK_NANOS) {
      topic.onTick();
    }
  }
}
