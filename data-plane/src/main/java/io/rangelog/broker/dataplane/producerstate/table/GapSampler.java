package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;

import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup.Query;
import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup.Response;
import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup.Result;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.SpanSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the large rows of one topic whose producers are not gapless, while the {@link SpanBudget}
 * exceeds its target. It looks up a <i>sample</i> of each row's resolved spans on all replicas, and
 * sets {@link SparseSequences#hasConfirmedGaps} if most gaps of the sample remain.
 *
 * <p>If some keys have no leader that replies, their replicas may store the sequences of an old
 * gap. Only a sample that was added after such a lookup counts then: keys without a leader store
 * nothing new, and the followers of a single unreachable leader answer in its place.
 */
final class GapSampler {
  private static final int SAMPLE_SPAN_COUNT = 32;
  private static final int MAX_QUERY_COUNT = 512;
  private static final int MAX_SCANNED_ROW_COUNT = 1 << 15;
  private static final int SCAN_DELAY_TICK_COUNT = 3;

  private final ProducerLookup lookup;
  private final SpanBudget budget;
  private final ProducerState state;
  private final ProducerTable table;
  private final RowSequences sequenceSets;

  // The end of each row at the first of the latest consecutive incomplete lookups.
  private final Map<ProducerId, Long> outageSequencesById = new HashMap<>();

  // Where the scan continues, or NO_ROW between scans.
  private int nextRow = NO_ROW;
  private int delayTickCount;
  private boolean running;
  private boolean hasConfirmedAnyRow;

  GapSampler(ProducerLookup lookup, SpanBudget budget, ProducerState state) {
    this.lookup = lookup;
    this.budget = budget;
    this.state = state;
    this.table = state.getTable();
    this.sequenceSets = table.getSequenceSets();
  }

  boolean hasConfirmedAnyRow() {
    return hasConfirmedAnyRow;
  }

  void onTick() {
    if (!budget.exceedsTarget() || sequenceSets.getSparseSpanCount() == 0) {
      outageSequencesById.clear();
      return;
    }
    if (running || (delayTickCount > 0 && --delayTickCount > 0) || lookup.isBusy()) {
      return;
    }
    List<Query> queries = createNextQueries();
    if (nextRow == NO_ROW) {
      delayTickCount = SCAN_DELAY_TICK_COUNT;
    }
    if (!queries.isEmpty()) {
      running = true;
      lookup.sendQueries(
          state,
          queries,
          /* includeFollowers= */ true,
          response -> applyResponse(queries, response));
    }
  }

  private List<Query> createNextQueries() {
    int rowCount = sequenceSets.getRowCount();
    nextRow = nextRow == NO_ROW ? rowCount : Math.min(nextRow, rowCount);
    int lowestRow = Math.max(NO_ROW, nextRow - MAX_SCANNED_ROW_COUNT);
    List<Query> queries = new ArrayList<>(0);
    for (; nextRow > lowestRow && queries.size() < MAX_QUERY_COUNT; nextRow--) {
      SparseSequences sequences = sequenceSets.findSparseSequences(nextRow);
      if (sequences == null
          || sequences.hasConfirmedGaps
          || !budget.isLargeSet(sequences.spans.getSpanCount())) {
        continue;
      }
      SpanSet spans = sequences.spans;
      ProducerId producerId = table.getProducerId(nextRow);
      int maxIndex = spans.findSpan(sequences.lowestUnresolvedSequence) - SAMPLE_SPAN_COUNT;
      if (maxIndex >= 0) {
        int index =
            Math.min(maxIndex, spans.findSpan(outageSequencesById.getOrDefault(producerId, 0L)));
        queries.add(
            new Query(
                producerId,
                spans.getLast(index),
                spans.getFirst(index + SAMPLE_SPAN_COUNT - 1) + 1));
      }
    }
    return queries;
  }

  private void applyResponse(List<Query> queries, Response response) {
    running = false;
    if (response.complete()) {
      outageSequencesById.clear();
    } else if (response.failedRequestCount() > 1) {
      // A leader and its followers may all be running behind a partition.
      outageSequencesById.clear();
      return;
    }
    for (int index = 0; index < queries.size(); index++) {
      applyResult(queries.get(index), response.results().get(index), response.complete());
    }
  }

  private void applyResult(Query query, Result result, boolean complete) {
    ProducerId producerId = query.producerId();
    int row = table.findRow(producerId);
    SparseSequences sequences = row == NO_ROW ? null : sequenceSets.findSparseSequences(row);
    if (sequences == null) {
      return;
    }
    if (!complete) {
      Long outageSequence = outageSequencesById.putIfAbsent(producerId, sequences.getEnd());
      if (outageSequence == null || query.firstSequence() < outageSequence) {
        return;
      }
    }
    if (result.answered) {
      SpanSet sample =
          sequences.spans.copyRange(query.firstSequence(), result.endSequence, Integer.MAX_VALUE);
      sample.addAll(result.spans);
      if (sample.findSpan(result.endSequence) > SAMPLE_SPAN_COUNT / 2) {
        sequences.hasConfirmedGaps = true;
        hasConfirmedAnyRow = true;
      }
      outageSequencesById.remove(producerId);
    }
  }
}
