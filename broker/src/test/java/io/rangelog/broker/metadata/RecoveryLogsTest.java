package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.RecoveryLog;
import org.junit.jupiter.api.Test;

class RecoveryLogsTest {
  @Test
  void droppedEntryIsNeverExcluded() {
    RecoveryLog log = RecoveryLogs.createLog(0);
    // The stream with the highest ID is recovered first, so its entry is dropped first.
    for (long streamId = 100; streamId > 0; streamId -= 2) {
      log = RecoveryLogs.addRecovery(log, streamId, /* endPosition= */ 1, /* elapsedNanos= */ 0);
      for (long recoveredId = 100; recoveredId >= streamId; recoveredId -= 2) {
        assertThat(RecoveryLogs.excludesRecovery(log, recoveredId)).isFalse();
      }
      assertThat(RecoveryLogs.excludesRecovery(log, 101)).isTrue();
    }
    assertThat(log.getEntriesCount()).isEqualTo(16);
  }

  @Test
  void recordOfAnEarlierReleaseExcludesNothing() {
    assertThat(RecoveryLogs.excludesRecovery(RecoveryLog.getDefaultInstance(), 1)).isFalse();
  }
}
