package io.rangelog.protocol.outbox;

import io.rangelog.protocol.proto.DrainResult;
import io.rangelog.protocol.proto.DrainTask;
import java.util.concurrent.CompletableFuture;

/** Publishes the outputs of ended sessions for a broker. Thread-safe. */
@FunctionalInterface
public interface OutboxDrainer {
  /** The future completes normally, on any thread, even if the attempt fails or stalls. */
  CompletableFuture<DrainResult> drainOutbox(DrainTask task);
}
