package io.rangelog.simulator.workload;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.CheckpointStore;
import io.rangelog.client.CheckpointTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** The checkpoint store of one group. It outlives client processes, as a database does. */
public final class MemoryCheckpointStore implements CheckpointStore {
  private List<Checkpoint> checkpoints = List.of();
  private long storeId = 1;

  /** Turns this into another store, which has no checkpoints. */
  public void replaceStore() {
    checkpoints = List.of();
    storeId++;
  }

  public List<Checkpoint> getCheckpoints() {
    return checkpoints;
  }

  @Override
  public long readStoreId() {
    return storeId;
  }

  @Override
  public void updateCheckpoints(
      String topic, String group, UnaryOperator<List<Checkpoint>> update) {
    checkpoints = List.copyOf(update.apply(checkpoints));
  }

  /** Models a worker that stalls just after it has checked its lease, so only a claim fences it. */
  public static CheckpointTransaction<RuntimeException> skipLeaseCheck(
      CheckpointTransaction<RuntimeException> transaction) {
    return new CheckpointTransaction<>() {
      @Override
      public boolean commit(String topic, String group, Checkpoint expected, Checkpoint next) {
        return transaction.commit(topic, group, expected, next);
      }

      @Override
      public boolean commit(
          String topic,
          String group,
          Checkpoint expected,
          Checkpoint next,
          BooleanSupplier isOwner) {
        return commit(topic, group, expected, next);
      }
    };
  }

  /** Replaces {@code expected} and runs {@code writeOutput}, or does neither. */
  public boolean commitCheckpoint(Checkpoint expected, Checkpoint next, Runnable writeOutput) {
    int index = checkpoints.indexOf(expected);
    if (index < 0) {
      return false;
    }
    List<Checkpoint> updated = new ArrayList<>(checkpoints);
    updated.set(index, next);
    checkpoints = List.copyOf(updated);
    writeOutput.run();
    return true;
  }
}
