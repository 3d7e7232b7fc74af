package io.rangelog.broker.coordinator.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UploadBackoffsTest {
  @Test
  void remainingStreamsRetrySoonAfterMostFailingOnesAreDeleted() {
    UploadBackoffs backoffs = new UploadBackoffs();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 5; round++) {
      for (long streamId = 0; streamId < 100; streamId++) {
        backoffs.addFailure(streamId, 0, "refused", /* nowNanos= */ 0, random);
      }
    }
    long unpacedNanos = TimeUnit.SECONDS.toNanos(16);
    assertThat(backoffs.getBackoff(0).retryNanos()).isGreaterThan(unpacedNanos);

    backoffs.retainStreams(Set.of(0L, 1L, 2L));

    assertThat(backoffs.getBackoff(0).retryNanos()).isEqualTo(unpacedNanos);
  }

  @Test
  void streamsThatFailPermanentlyDoNotProlongAShortFault() {
    UploadBackoffs backoffs = new UploadBackoffs();
    SplittableRandom random = new SplittableRandom(1);
    long laterNanos = TimeUnit.MINUTES.toNanos(10);
    for (long streamId = 0; streamId <= 100; streamId++) {
      for (int count = 0; count < 5; count++) {
        backoffs.addFailure(streamId, 0, "refused", streamId < 100 ? 0 : laterNanos, random);
      }
    }

    assertThat(backoffs.getBackoff(100).retryNanos())
        .isEqualTo(laterNanos + TimeUnit.SECONDS.toNanos(16));
    assertThat(LongStream.range(0, 100).map(id -> backoffs.getBackoff(id).retryNanos()).sum() / 100)
        .isGreaterThan(TimeUnit.MINUTES.toNanos(5));
  }
}
