package io.rangelog.broker.coordinator.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.CopyList.Copy;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StreamEvidenceTest {
  private final StreamEvidence evidence = new StreamEvidence(1, null);

  @Test
  void positionThatTwoOfThreeReplicasHoldIsCommitted() {
    addCopy(0, 80);
    assertThat(evidence.computeCommittedPosition(Set.of())).isZero();

    addCopy(1, 50);
    assertThat(evidence.computeCommittedPosition(Set.of())).isEqualTo(50);

    addCopy(2, 60);
    assertThat(evidence.computeCommittedPosition(Set.of())).isEqualTo(60);
  }

  private void addCopy(int brokerId, long lastPosition) {
    Copy.Builder copy = Copy.newBuilder().setLastPosition(lastPosition);
    for (int index = 0; index < 3; index++) {
      copy.getStreamBuilder().addReplicasBuilder();
    }
    evidence.addCopy(brokerId, copy.build());
  }
}
