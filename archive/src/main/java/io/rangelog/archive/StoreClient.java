package io.rangelog.archive;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStoreQueue;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Submits requests to the object store. Its futures complete on one event loop. */
public interface StoreClient {
  <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request);

  /** Stores and verifies {@code content}, and returns it. */
  default CompletableFuture<byte[]> putAndReadBack(String key, byte[] content) {
    return submit(
            store -> {
              store.putObject(key, content);
              return key;
            })
        .thenCompose(_ -> submit(store -> Arrays.equals(store.getObject(key), content)))
        .thenApply(
            isEqual -> {
              FormatChecks.checkFormat(isEqual, "object " + key + " differs from what was written");
              return content;
            });
  }

  static StoreClient create(ObjectStoreQueue queue, EventLoop loop) {
    return new StoreClient() {
      @Override
      public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
        return queue.submit(loop, request);
      }
    };
  }
}
