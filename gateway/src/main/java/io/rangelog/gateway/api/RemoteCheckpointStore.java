package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.Checkpoint;
import io.rangelog.client.CheckpointStore;
import io.rangelog.gateway.http.HttpException;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint store of one worker, to which only the HTTP caller has access. Not thread-safe.
 *
 * <p>An update succeeds only if it changes none of the rows that the caller has read. Otherwise it
 * throws, and the caller stores the changes. The worker then repeats the update, as it does after
 * any unknown outcome, and a repeated claim changes nothing.
 */
final class RemoteCheckpointStore implements CheckpointStore {
  /** The committed state of the store for one group. */
  record Snapshot(long storeId, List<Checkpoint> checkpoints) {}

  record Changes(List<Checkpoint> deleted, List<Checkpoint> inserted) {
    static final Changes NONE = new Changes(List.of(), List.of());
  }

  private @Nullable Snapshot snapshot;
  private Changes changes = Changes.NONE;

  /** Runs {@code poll} on {@code callerSnapshot}, and returns what its claim needs to be stored. */
  Changes runClaim(Snapshot callerSnapshot, Runnable poll) {
    snapshot = callerSnapshot;
    changes = Changes.NONE;
    try {
      poll.run();
    } catch (HttpException e) {
      if (changes.equals(Changes.NONE)) {
        throw e;
      }
    } finally {
      snapshot = null;
    }
    return changes;
  }

  @Override
  public long readStoreId() {
    return getSnapshot().storeId();
  }

  @Override
  public void updateCheckpoints(
      String topic, String group, UnaryOperator<List<Checkpoint>> update) {
    List<Checkpoint> stored = getSnapshot().checkpoints();
    List<Checkpoint> updated = update.apply(stored);
    changes = new Changes(subtractRows(stored, updated), subtractRows(updated, stored));
    if (!changes.equals(Changes.NONE)) {
      throw createClaimRequiredError();
    }
  }

  private Snapshot getSnapshot() {
    if (snapshot == null) {
      throw createClaimRequiredError();
    }
    return snapshot;
  }

  private static List<Checkpoint> subtractRows(List<Checkpoint> rows, List<Checkpoint> excluded) {
    Set<Checkpoint> excludedSet = Set.copyOf(excluded);
    return rows.stream().filter(row -> !excludedSet.contains(row)).toList();
  }

  private static HttpException createClaimRequiredError() {
    return new HttpException(
        HttpResponseStatus.CONFLICT,
        "CLAIM_REQUIRED",
        "send the group's checkpoints to this worker's /claim, store the changes, and poll again");
  }
}
