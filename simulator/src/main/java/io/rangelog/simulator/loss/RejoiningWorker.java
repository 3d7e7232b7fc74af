package io.rangelog.simulator.loss;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A worker of a group that starts at earliest. It commits each batch at once, and joins again if
 * the cluster has lost the group. With a {@code store}, only committed batches enter the log.
 */
record RejoiningWorker(
    ClientSession session, History history, ReadLog log, @Nullable MemoryCheckpointStore store) {

  void joinGroup() {
    GroupOptions options = GroupOptions.createDefault().withStart(StartPosition.earliest());
    session.handleResult(
        session
            .client()
            .joinGroupAsync(
                log.getTopic().name(),
                "group",
                store == null ? options : options.withCheckpointStore(store)),
        this::awaitRecords,
        this::handleFailure);
  }

  private void handleFailure(Throwable failure) {
    if (ClientSession.hasCode(failure, ErrorCode.TIMEOUT, ErrorCode.GROUP_NOT_FOUND)) {
      joinGroup();
    } else {
      if (store != null && ClientSession.hasCode(failure, ErrorCode.CURSOR_EXPIRED)) {
        findOldestCursor(store)
            .ifPresent(cursor -> log.setRefusedCursor(cursor, session.scheduler().getNowNanos()));
      }
      log.addFinalError(failure);
    }
  }

  /** Returns nothing while some keys have no row, because those continue from the group's start. */
  private static Optional<Cursor> findOldestCursor(MemoryCheckpointStore store) {
    List<Cursor> cursors = store.getCheckpoints().stream().map(Checkpoint::cursor).toList();
    IntervalSet coveredKeys =
        cursors.stream()
            .map(cursor -> PositionMaps.getKeys(ReadLog.decodePositions(cursor)))
            .reduce(IntervalSet.EMPTY, IntervalSet::union);
    return cursors.stream()
        .min(
            Comparator.comparingLong(
                cursor -> PositionMaps.findMinPosition(ReadLog.decodePositions(cursor))))
        .filter(_ -> coveredKeys.equals(IntervalSet.ALL));
  }

  private void awaitRecords(GroupConsumer consumer) {
    consumer.notifyWhenReady(() -> session.loop().execute(() -> pollRecords(consumer)));
  }

  private void pollRecords(GroupConsumer consumer) {
    try {
      commitBatch(consumer, consumer.pollNow());
    } catch (DataLostException e) {
      history.requireAcceptedLoss(e);
      log.addLossReport(e);
    } catch (RangelogException e) {
      var _ = consumer.closeAsync();
      handleFailure(e);
      return;
    }
    awaitRecords(consumer);
  }

  private void commitBatch(GroupConsumer consumer, GroupBatch batch) {
    Runnable writeOutput = () -> batch.forEach(received -> log.addRecord(history, received));
    MemoryCheckpointStore checkpointStore = store;
    if (checkpointStore == null) {
      writeOutput.run();
      // After a failed commit, the group delivers the batch again.
      var _ = consumer.commitAsync(batch);
    } else {
      var _ =
          consumer.commit(
              batch,
              MemoryCheckpointStore.skipLeaseCheck(
                  (_, _, expected, next) ->
                      checkpointStore.commitCheckpoint(expected, next, writeOutput)));
    }
  }
}
