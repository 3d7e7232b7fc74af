package io.rangelog.broker.dataplane.producerstate.loss;

import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sequences of a block's records, without those that producers reported, which may be lost.
 *
 * @param summaries include the sequence of each record
 * @param exact whether they include no other. That can be false only for a block of version 1,
 *     which has one summary per producer for both kinds.
 */
record OwnSequences(List<ProducerSummary> summaries, boolean exact) {
  /** Takes each producer's first summary, from its lowest unresolved sequence on. */
  static OwnSequences fromSummaries(List<ProducerSummary> blockSummaries, int recordCount) {
    Map<ProducerId, ProducerSummary> summariesById = new LinkedHashMap<>();
    for (ProducerSummary summary : blockSummaries) {
      summariesById.putIfAbsent(summary.producerId(), removeResolvedSequences(summary));
    }
    long remainingCount = recordCount;
    for (ProducerSummary summary : summariesById.values()) {
      SpanSet spans = summary.sequences();
      for (int index = 0; index < spans.getSpanCount() && remainingCount >= 0; index++) {
        remainingCount -= spans.getLast(index) - spans.getFirst(index) + 1;
      }
    }
    return new OwnSequences(List.copyOf(summariesById.values()), remainingCount == 0);
  }

  /** A sequence that may or may not be stored becomes stale. */
  void addToState(ProducerState state, long idMask, long position) {
    for (ProducerSummary summary : summaries) {
      if (summary.sequences().isEmpty()) {
        continue;
      }
      if (exact) {
        state.addSummary(summary.withIdMask(idMask), position);
      } else {
        state.addUncertainSummary(summary.withIdMask(idMask), position);
      }
    }
  }

  private static ProducerSummary removeResolvedSequences(ProducerSummary summary) {
    SpanSet spans =
        summary
            .sequences()
            .copyRange(summary.lowestUnresolvedSequence(), Long.MAX_VALUE, Integer.MAX_VALUE);
    return new ProducerSummary(summary.producerId(), 0, spans, summary.sendTimes());
  }
}
