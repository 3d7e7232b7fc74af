package io.rangelog.bench.kafka.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaAssignmentTest {
  @Test
  void leadersRotateOverAllBrokers() {
    assertThat(ReplicaAssignment.assignReplicas(List.of(10, 11, 12, 13), 4, 2))
        .isEqualTo(
            Map.of(
                0, List.of(12, 13, 10),
                1, List.of(13, 10, 11),
                2, List.of(10, 11, 12),
                3, List.of(11, 12, 13)));
  }

  @Test
  void smallClusterHasOneReplicaPerBroker() {
    assertThat(ReplicaAssignment.assignReplicas(List.of(0, 1), 1, 0))
        .isEqualTo(Map.of(0, List.of(0, 1)));
  }
}
