package io.rangelog.archive;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStoreQueue;
import java.util.concurrent.CompletableFuture;

/** Submits requests to the object store. Its futures complete on one event loop. */
public interface StoreClient {
  <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request);

  static StoreClient create(ObjectStoreQueue queue, EventLoop loop) {
    return new StoreClient() {
      @Override
      public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
        return queue.submit(loop, request);
      }
    };
  }
}
