package io.rangelog.audit.workload;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.Checkpoint;
import io.rangelog.client.CheckpointStore;
import io.rangelog.client.CheckpointTransaction;
import io.rangelog.client.GroupBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The checkpoint store of one group, in memory. It records the output of its transactions as the
 * history of a single reader, because exactly-once output has the same order.
 */
final class OutputStore implements CheckpointStore {
  private final HistoryFile history;
  private List<Checkpoint> checkpoints = new ArrayList<>();

  OutputStore(HistoryFile history) {
    this.history = history;
  }

  @Override
  public synchronized void updateCheckpoints(
      String topic, String group, UnaryOperator<List<Checkpoint>> update) {
    checkpoints = new ArrayList<>(update.apply(List.copyOf(checkpoints)));
  }

  CheckpointTransaction<RuntimeException> createTransaction(GroupBatch batch) {
    return (_, _, expected, next) -> commitOutput(batch, expected, next);
  }

  private synchronized boolean commitOutput(
      GroupBatch batch, Checkpoint expected, Checkpoint next) {
    if (!checkpoints.remove(expected)) {
      return false;
    }
    checkpoints.add(next);
    long nowNanos = System.nanoTime();
    batch.forEach(record -> history.append(Payload.describeRecord(nowNanos, record)));
    return true;
  }

  /** Starts a read to the end, so that the output must have all records acknowledged by now. */
  void recordReadToEnd() {
    long nowNanos = System.nanoTime();
    history.append(new HistoryEvent.CursorSaved(0, ""));
    history.append(
        new HistoryEvent.ConsumerOpened(
            nowNanos, nowNanos, HistoryEvent.Start.AFTER_CURSOR, 0, true));
  }
}
