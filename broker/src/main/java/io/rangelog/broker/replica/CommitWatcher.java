package io.rangelog.broker.replica;

import io.rangelog.broker.data.TransferClient;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.TransferRequest;
import java.util.function.Consumer;

/** Tells the target of a handoff when the source's end marker is committed. */
public final class CommitWatcher {
  private final ReplicaStore store;
  private final TransferClient transferClient;

  public CommitWatcher(ReplicaStore store, TransferClient transferClient) {
    this.store = store;
    this.transferClient = transferClient;
  }

  /**
   * Runs {@code onCommitted}, never inline. After a failure it is not run, and the coordinator's
   * next assignment says when the source has ended.
   */
  public void awaitEnd(Operation.Open.PendingEnd end, long position, Runnable onCommitted) {
    Consumer<Boolean> callback =
        committed -> {
          if (committed) {
            onCommitted.run();
          }
        };
    StreamReplica local = store.find(end.getStreamId());
    if (local != null && local.getRole() != null) {
      local.awaitCommit(position, callback);
      return;
    }
    TransferRequest.Builder request = TransferRequest.newBuilder();
    request.getAwaitCommitBuilder().setStreamId(end.getStreamId()).setPosition(position);
    transferClient.send(
        end.getLeaderAddress(), request, response -> callback.accept(response.getCommitted()));
  }
}
