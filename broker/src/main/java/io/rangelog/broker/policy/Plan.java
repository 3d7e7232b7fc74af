package io.rangelog.broker.policy;

import java.util.List;

/** Operations on one topic, to start together. Where two overlap, the earlier move wins. */
public record Plan(List<Move> moves, List<Repartition> repartitions) {
  public static final Plan EMPTY = new Plan(List.of(), List.of());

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
