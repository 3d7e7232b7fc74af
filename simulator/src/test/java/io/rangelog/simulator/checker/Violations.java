package io.rangelog.simulator.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;

/** The assertion that the checker tests share. */
final class Violations {
  private Violations() {}

  static void assertViolation(Property expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            Violation.class, violation -> assertThat(violation.getProperty()).isEqualTo(expected));
  }
}
