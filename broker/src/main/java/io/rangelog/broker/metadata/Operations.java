package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.PendingOperation;

/** Predicates over pending operations. */
public final class Operations {
  private Operations() {}

  /** Returns whether this is an End whose segments are sealed, while its marker is unconfirmed. */
  public static boolean isSealedEnd(PendingOperation operation) {
    return operation.getEnd().getSealedPosition() != 0;
  }

  /**
   * Returns whether the operation keeps other plans off its interval. An ending Prepare has passed
   * that role to its End, and a sealed End to its Open.
   */
  static boolean blocksPlans(PendingOperation operation) {
    return !operation.getPrepare().getEnding() && !isSealedEnd(operation);
  }
}
