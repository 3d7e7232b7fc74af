package io.rangelog.broker.coordinator.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ReplicaStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TailCopyDriverTest {
  @ParameterizedTest
  @CsvSource({"60, 80, 399", "60, 0, 60", "70, 80, 70"})
  void backupMustReachTheIntactEndOfTheLongestDamagedCopy(
      long longestPosition, long resumePosition, long expectedPosition) {
    ReplicaStatus damaged =
        ReplicaStatus.newBuilder()
            .setLastPosition(60)
            .setResumePosition(resumePosition)
            .setUnreadablePosition(400)
            .build();

    TailCopyDriver.Copies copies =
        TailCopyDriver.Copies.fromStatuses(longestPosition, List.of(Map.entry(0, damaged)));

    assertThat(copies.heldPosition()).isEqualTo(expectedPosition);
  }
}
