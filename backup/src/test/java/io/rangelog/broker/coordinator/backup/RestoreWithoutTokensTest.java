package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.RestorePoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreWithoutTokensTest {
  @Test
  void sourceWithoutTokensNeedsAProducingTokenInASecuredCluster() {
    RestorePoint.Namespace anonymous = RestorePoint.Namespace.getDefaultInstance();

    assertThat(RestoreSteps.isNamespaceMissing(anonymous, List.of())).isTrue();
    assertThat(RestoreSteps.isNamespaceMissing(anonymous, List.of(anonymous))).isFalse();
  }
}
