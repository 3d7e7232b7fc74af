package io.rangelog.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class JitWarmUpTest {
  /** The run is deterministic, so a broker's warm-up is a prefix of this one. */
  @Test
  void deliversThroughAllPhases() {
    AtomicInteger phaseCount = new AtomicInteger();

    long deliveredCount = new JitWarmUp().runPhases(() -> phaseCount.getAndIncrement() < 1000);

    assertThat(deliveredCount).isGreaterThan(JitWarmUp.MAX_PHASE_COUNT * 2000L);
    assertThat(phaseCount).hasValue(JitWarmUp.MAX_PHASE_COUNT);
  }
}
