package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;

import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup.Query;
import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup.Result;
import io.rangelog.protocol.ProducerId;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Drops what one topic's table knows about named producers, after a {@link ProducerLookup}. A
 * broker stores only some keys, so a gap in its row may be stored elsewhere, and an idle row may
 * belong to an active producer. A pass drops nothing while any key lacks a leader. If that or a
 * slow pass lets the budget reach its trim limit, the rows that {@link GapSampler} has confirmed
 * are trimmed without a pass.
 *
 * <p>A <i>pass</i> visits each row once. It fills a row's gaps with the sequences that the leaders
 * know, and then trims the row. Each gap that is left holds a sequence that was not stored.
 */
public final class RowReconciler {
  private static final int MAX_QUERY_COUNT = 4096;
  private static final int MAX_SCANNED_ROW_COUNT = 1 << 15;

  /** Follows an incomplete lookup, and a pass that could drop nothing. */
  private static final int RETRY_DELAY_TICK_COUNT = 10;

  /** Follows a lookup for which every leader scans its table. */
  private static final int SCAN_DELAY_TICK_COUNT = 300;

  private final EventLoop loop;
  private final ProducerLookup lookup;
  private final SpanBudget budget;
  private final ProducerState state;
  private final ProducerTable table;
  private final RowSequences sequenceSets;
  private final GapSampler gapSampler;

  // A query without sequences is that of an idle row.
  private final Deque<Query> queries = new ArrayDeque<>(0);

  // Where the pass continues, or NO_ROW once it has queued all its rows.
  private int nextRow = NO_ROW;
  private boolean visitsAllRows;
  private boolean hasDroppedSpans;
  private int delayTickCount;
  private int idleDelayTickCount;

  // A broker with only closed copies does not learn of a raised retention, but the leaders do.
  private long leaderIdleTimeoutNanos;

  private boolean running;
  private boolean stopped;

  public RowReconciler(
      EventLoop loop, ProducerLookup lookup, SpanBudget budget, ProducerState state) {
    this.loop = loop;
    this.lookup = lookup;
    this.budget = budget;
    this.state = state;
    this.table = state.getTable();
    this.sequenceSets = table.getSequenceSets();
    this.gapSampler = new GapSampler(lookup, budget, state);
  }

  public void stop() {
    stopped = true;
  }

  public void onTick() {
    gapSampler.onTick();
    idleDelayTickCount = Math.max(0, idleDelayTickCount - 1);
    if (budget.exceedsTrimLimit() && gapSampler.hasConfirmedAnyRow()) {
      sequenceSets.trimRowsWithConfirmedGaps(loop.getMonotonicNanos());
    }
    if (running || (delayTickCount > 0 && --delayTickCount > 0) || lookup.isBusy()) {
      return;
    }
    if (queries.isEmpty()) {
      queueIdleProducers();
      if (nextRow == NO_ROW) {
        startPass();
      }
    }
    continuePass();
  }

  private void queueIdleProducers() {
    if (idleDelayTickCount > 0) {
      return;
    }
    table
        .findIdleProducers(getIdleTimeoutNanos(), loop.getMonotonicNanos())
        .forEach(producerId -> queries.add(new Query(producerId, 0, 0)));
    if (queries.stream().anyMatch(Query::needsScan)) {
      idleDelayTickCount = SCAN_DELAY_TICK_COUNT;
    }
  }

  private long getIdleTimeoutNanos() {
    return Math.max(state.getIdleTimeoutNanos(), leaderIdleTimeoutNanos);
  }

  private void startPass() {
    visitsAllRows = budget.exceedsSoftLimit() && sequenceSets.getSparseSpanCount() > 0;
    hasDroppedSpans = false;
    if (sequenceSets.takeGrowth() || visitsAllRows) {
      nextRow = sequenceSets.getRowCount();
    }
  }

  private void continuePass() {
    if (queries.isEmpty()) {
      queueNextRows();
    }
    if (!queries.isEmpty()) {
      List<Query> batch = new ArrayList<>(queries);
      queries.clear();
      running = true;
      lookup.lookUpProducers(state, batch, results -> applyResults(batch, results));
    } else if (nextRow == NO_ROW && visitsAllRows && !hasDroppedSpans) {
      delayTickCount = RETRY_DELAY_TICK_COUNT;
    }
  }

  private void queueNextRows() {
    nextRow = Math.min(nextRow, sequenceSets.getRowCount());
    int lowestRow = Math.max(NO_ROW, nextRow - MAX_SCANNED_ROW_COUNT);
    for (; nextRow > lowestRow && queries.size() < MAX_QUERY_COUNT; nextRow--) {
      SparseSequences sequences = sequenceSets.findSparseSequences(nextRow);
      if (sequences != null && (visitsAllRows || sequenceSets.hasGrown(sequences))) {
        queries.add(
            new Query(table.getProducerId(nextRow), sequences.getStaleFloor(), sequences.getEnd()));
      }
    }
  }

  private void applyResults(List<Query> batch, List<Result> results) {
    running = false;
    if (stopped) {
      return;
    }
    if (results.isEmpty()) {
      queries.addAll(batch);
      delayTickCount =
          batch.stream().anyMatch(Query::needsScan)
              ? SCAN_DELAY_TICK_COUNT
              : RETRY_DELAY_TICK_COUNT;
      return;
    }
    long previousSpanCount = sequenceSets.getSparseSpanCount();
    for (int index = 0; index < batch.size(); index++) {
      applyResult(batch.get(index), results.get(index));
    }
    hasDroppedSpans |= sequenceSets.getSparseSpanCount() < previousSpanCount;
    continuePass();
  }

  private void applyResult(Query query, Result result) {
    ProducerId producerId = query.producerId();
    long nowNanos = loop.getMonotonicNanos();
    leaderIdleTimeoutNanos = Math.max(leaderIdleTimeoutNanos, result.idleTimeoutNanos);
    int row = table.findRow(producerId);
    if (row == NO_ROW) {
      return;
    }
    if (!result.answered) {
      queries.add(query);
    } else if (query.endSequence() == 0) {
      table.removeIfIdle(producerId, result.idleNanos, getIdleTimeoutNanos(), nowNanos);
    } else {
      sequenceSets.fillGaps(row, result.spans);
      if (result.endSequence < query.endSequence()) {
        queries.add(new Query(producerId, result.endSequence, query.endSequence()));
      } else {
        sequenceSets.finishReconciliation(row, query.endSequence(), nowNanos);
      }
    }
  }
}
