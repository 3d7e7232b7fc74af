package io.rangelog.broker.policy;

import java.util.List;

/**
 * Operations on one topic, to start together. Where two overlap, the earlier move wins.
 *
 * @param deferrable whether the moves may be spread over time, because they add no capacity
 */
public record Plan(List<Move> moves, List<Repartition> repartitions, boolean deferrable) {
  public static final Plan EMPTY = ofMoves(List.of());

  public static Plan ofMoves(List<Move> moves) {
    return new Plan(moves, List.of(), false);
  }

  public static Plan ofDeferrableMoves(List<Move> moves) {
    return new Plan(moves, List.of(), true);
  }

  public static Plan ofRepartitions(List<Repartition> repartitions) {
    return new Plan(List.of(), repartitions, false);
  }

  public boolean isEmpty() {
    return moves.isEmpty() && repartitions.isEmpty();
  }
}
