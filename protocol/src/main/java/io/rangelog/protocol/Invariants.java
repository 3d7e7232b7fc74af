package io.rangelog.protocol;

import java.util.function.Supplier;

/**
 * Always-on checks of the invariants in docs/design/architecture.md. A failed one stops the broker.
 */
public final class Invariants {
  private Invariants() {}

  /** Throws an exception that names {@code invariant} and the values, unless {@code holds}. */
  public static void checkInvariant(boolean holds, String invariant, Supplier<String> description) {
    if (!holds) {
      throw new IllegalStateException(invariant + " violated: " + description.get());
    }
  }
}
