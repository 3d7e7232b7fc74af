package io.rangelog.broker.policy;

import java.util.List;

/** Operations on one topic. Where two overlap, the one that starts first wins. */
public record Plan(List<Move> moves, List<Repartition> repartitions) {
  public static final Plan EMPTY = ofMoves(List.of());

  public static Plan ofMoves(List<Move> moves) {
    return new Plan(moves, List.of());
  }

  public static Plan ofRepartitions(List<Repartition> repartitions) {
    return new Plan(List.of(), repartitions);
  }

  public boolean isEmpty() {
    return moves.isEmpty() && repartitions.isEmpty();
  }
}
