package io.rangelog.broker.coordinator.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.CopyList.Copy;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StreamCopySummaryTest {
  private final StreamCopySummary evidence = new StreamCopySummary(1, null);

  @Test
  void positionThatTwoOfThreeReplicasHoldIsCommitted() {
    addCopy(0, 80);
    assertThat(evidence.computeCommittedPosition(Set.of())).isZero();

    addCopy(1, 50);
    assertThat(evidence.computeCommittedPosition(Set.of())).isEqualTo(50);

    addCopy(2, 60);
    assertThat(evidence.computeCommittedPosition(Set.of())).isEqualTo(60);
  }

  @Test
  void blocksThatWereCopiedAfterTheFenceProveNoCommit() {
    addCopy(0, 80);
    addCopy(1, 80, /* replicatedPosition= */ 50);

    assertThat(evidence.computeCommittedPosition(Set.of())).isEqualTo(50);
  }

  private void addCopy(int brokerId, long lastPosition) {
    addCopy(brokerId, lastPosition, lastPosition);
  }

  private void addCopy(int brokerId, long lastPosition, long replicatedPosition) {
    Copy.Builder copy =
        Copy.newBuilder().setLastPosition(lastPosition).setReplicatedPosition(replicatedPosition);
    for (int index = 0; index < 3; index++) {
      copy.getStreamBuilder().addReplicasBuilder();
    }
    evidence.addCopy(brokerId, copy.build());
  }
}
