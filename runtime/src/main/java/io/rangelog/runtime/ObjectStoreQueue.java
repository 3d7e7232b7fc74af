package io.rangelog.runtime;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Runs requests to an {@link ObjectStore} concurrently, off the event loops. Thread-safe. */
public interface ObjectStoreQueue {
  /** Blocking calls to the store. */
  interface Request<T> {
    T run(ObjectStore store) throws IOException;
  }

  /** Returns a future that completes on {@code loop}, and never inline. */
  <T> CompletableFuture<T> submit(EventLoop loop, Request<T> request);
}
