package io.rangelog.broker.policy;

import java.util.List;

/** Operations on one topic. Where two overlap, the one that starts first wins. */
public record Plan(List<Handoff> moves, List<SplitOrMerge> splitsAndMerges) {
  public static final Plan EMPTY = ofMoves(List.of());

  public static Plan ofMoves(List<Handoff> moves) {
    return new Plan(moves, List.of());
  }

  public static Plan ofSplitsAndMerges(List<SplitOrMerge> splitsAndMerges) {
    return new Plan(List.of(), splitsAndMerges);
  }

  public boolean isEmpty() {
    return moves.isEmpty() && splitsAndMerges.isEmpty();
  }
}
