package io.rangelog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.storage.StorageConfig;
import org.junit.jupiter.api.Test;

/** Each group takes half of the limit, as under overload. */
class WriteCapacityTest {
  private final WriteCapacity capacity = new WriteCapacity(StorageConfig.createDefault());

  @Test
  void backlogOfASaturatedDiskTakesTheTargetDelay() {
    addGroups(/* fixedNanos= */ 100_000, /* nanosPerByte= */ 100);

    assertThat(capacity.getBacklogLimitBytes()).isBetween(240_000L, 300_000L);
    assertThat(capacity.isContended()).isFalse();
  }

  @Test
  void latencyOfEachWriteDoesNotLimitTheRate() {
    addGroups(/* fixedNanos= */ 50_000_000, /* nanosPerByte= */ 1);

    assertThat(capacity.getBacklogLimitBytes()).isGreaterThan(10_000_000);
  }

  @Test
  void contentionIsRememberedUntilTheSaturationEnds() {
    addGroups(/* fixedNanos= */ 100_000, /* nanosPerByte= */ 100);
    addGroups(/* fixedNanos= */ 100_000, /* nanosPerByte= */ 300);
    addGroups(/* fixedNanos= */ 100_000, /* nanosPerByte= */ 100);
    assertThat(capacity.isContended()).isTrue();

    for (int index = 0; index < 50; index++) {
      capacity.addGroup(1_000, 200_000, 300_000);
    }
    assertThat(capacity.isContended()).isFalse();
  }

  private void addGroups(long fixedNanos, long nanosPerByte) {
    for (int index = 0; index < 200; index++) {
      long sizeBytes = capacity.getBacklogLimitBytes() / 2;
      long writeNanos = fixedNanos + sizeBytes * nanosPerByte;
      capacity.addGroup(sizeBytes, writeNanos, writeNanos + fixedNanos);
    }
  }
}
