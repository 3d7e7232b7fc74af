package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.producerstate.table.ProducerTable;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.util.List;

/**
 * Selects the records that wait while the rows of their new scope are rebuilt from the keys'
 * history. The rows of the earlier scopes list every surviving record and some lost ones, so only a
 * sequence that they list needs the replay.
 */
final class ReplayWaits {
  private enum Stage {
    AWAITING_EARLIER_ROWS,
    REPLAYING
  }

  private final IntervalMap<Stage> stages = new IntervalMap<>();
  private final DeduplicationEpochMap scopes;

  ReplayWaits(DeduplicationEpochMap scopes) {
    this.scopes = scopes;
  }

  /** Returns {@code operation} with only the scopes that its completion needs, without sources. */
  static Operation createCoverageRequest(Operation operation) {
    Operation.Open open = operation.getOpen();
    if (open.getScopesCount() == 0) {
      return operation;
    }
    List<ProducerScope> scopes =
        open.getScopesList().stream()
            .filter(scope -> !scope.getRebuilding() || !open.getDefersReplay())
            .map(scope -> scope.toBuilder().clearSources().build())
            .toList();
    return operation.toBuilder()
        .setOpen(open.toBuilder().clearScopes().addAllScopes(scopes))
        .build();
  }

  void startReplay(HashInterval interval) {
    stages.put(interval, Stage.AWAITING_EARLIER_ROWS);
  }

  /** The rows of all scopes together cover {@code interval} through its start (I5). */
  void onEarlierRowsCovered(HashInterval interval) {
    stages.put(getIntervals().intersect(IntervalSet.of(interval)), Stage.REPLAYING);
  }

  void finishReplay(HashInterval interval) {
    stages.put(interval, null);
  }

  boolean isEmpty() {
    return stages.isEmpty();
  }

  IntervalSet getIntervals() {
    return stages.findIntervals(_ -> true);
  }

  boolean mustWait(IncomingRecord record, ProducerTable table) {
    Stage stage = stages.isEmpty() ? null : stages.get(record.keyHash);
    return stage == Stage.AWAITING_EARLIER_ROWS
        || (stage == Stage.REPLAYING && scopes.isListedInEarlierScope(record, table));
  }
}
