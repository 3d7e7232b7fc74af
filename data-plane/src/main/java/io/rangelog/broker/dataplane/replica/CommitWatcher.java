package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.TransferClient;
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
  public void awaitEnd(Operation.Open open, Runnable onCommitted) {
    long streamId = open.getPendingEnd().getStreamId();
    long position = open.getStartPosition();
    Consumer<Boolean> callback =
        committed -> {
          if (committed) {
            onCommitted.run();
          }
        };
    StreamReplica local = store.find(streamId);
    if (local != null && local.getRole() != null) {
      local.awaitCommit(position, callback);
      return;
    }
    TransferRequest.Builder request = TransferRequest.newBuilder();
    request.getAwaitCommitBuilder().setStreamId(streamId).setPosition(position);
    // The first source is the leader.
    transferClient.send(
        open.getSources(0), request, response -> callback.accept(response.getCommitted()));
  }
}
