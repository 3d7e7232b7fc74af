package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.PendingOperation;

/** Predicates over pending operations. */
public final class Operations {
  private Operations() {}

  /** Returns whether this is an End whose segments are sealed, while its marker is unconfirmed. */
  public static boolean isSealedEnd(PendingOperation operation) {
    return HandoffStep.findStep(operation) instanceof HandoffStep.End;
  }

  /**
   * Returns whether the operation keeps other plans off its interval. The step Seal has passed that
   * role to Promise, and End to Open.
   */
  static boolean blocksPlans(PendingOperation operation) {
    return !(HandoffStep.findStep(operation) instanceof HandoffStep.Seal)
        && !isSealedEnd(operation);
  }
}
