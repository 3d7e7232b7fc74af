package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RetainedBodiesTest {
  private static final RetainedBodies.Key SCANS = new RetainedBodies.Key("scanner", "scans");

  private long nowNanos;
  private final RetainedBodies bodies = new RetainedBodies(100, () -> nowNanos);

  @Test
  void onlyAStalledTokenAndTopicIsRefusedAtTheLimit() {
    RetainedBodies.Body first = bodies.addBody(SCANS, 100);
    bodies.addBody(SCANS, 50);
    nowNanos += RetainedBodies.STALL_TIMEOUT.toNanos();

    assertThatThrownBy(() -> bodies.addBody(SCANS, 1)).hasMessageContaining("topic 'scans'");

    bodies.addBody(new RetainedBodies.Key("scanner", "invoices"), 100);
    bodies.addBody(new RetainedBodies.Key("billing", "scans"), 100);
    first.close();
    bodies.addBody(SCANS, 1);
  }
}
