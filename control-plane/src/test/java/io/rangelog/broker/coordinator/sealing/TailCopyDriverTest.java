package io.rangelog.broker.coordinator.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ReplicaStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TailCopyDriverTest {
  @ParameterizedTest
  @CsvSource({"60, 80, true", "60, 0, false", "400, 80, false"})
  void longestCopyIsRepairedInPlaceIfIntactBlocksFollowItsDamage(
      long otherPosition, long resumePosition, boolean expectsRepair) {
    ReplicaStatus damaged =
        ReplicaStatus.newBuilder()
            .setLastPosition(60)
            .setResumePosition(resumePosition)
            .setUnreadablePosition(400)
            .build();

    ReplicaStatus other = ReplicaStatus.newBuilder().setLastPosition(otherPosition).build();

    TailCopyDriver.Copies copies =
        TailCopyDriver.Copies.fromStatuses(
            otherPosition, List.of(Map.entry(0, other), Map.entry(1, damaged)));

    assertThat(copies.needsRepair()).isEqualTo(expectsRepair);
    assertThat(copies.preferredIds().getFirst()).isEqualTo(expectsRepair ? 1 : 0);
  }
}
