package io.rangelog.broker.dataplane.common;

import io.rangelog.broker.proto.StreamClosure;

/** Tells which blocks a closed stream still needs. */
public final class ClosureSpans {
  private ClosureSpans() {}

  /** Returns whether, after an accepted loss, {@code closure} needs no block of these positions. */
  public static boolean isGivenUp(StreamClosure closure, long afterPosition, long throughPosition) {
    return closure.getLossEpoch() > 0
        && closure.getRunsList().stream()
            .allMatch(
                run ->
                    run.getLost()
                        || run.getEndPosition() <= afterPosition
                        || run.getStartPosition() >= throughPosition);
  }
}
