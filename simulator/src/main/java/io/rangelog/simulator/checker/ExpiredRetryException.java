package io.rangelog.simulator.checker;

/**
 * Ends a run without a failure. After an accepted loss, producer state is rebuilt from the retained
 * blocks, so the retry of a record that retention has deleted is stored again. The checkers of the
 * client history cannot follow a record with two positions.
 */
public final class ExpiredRetryException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
