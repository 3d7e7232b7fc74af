package io.rangelog.runtime.file;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.ObjectStoreQueue;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs each request on one of a bounded count of daemon threads, which end when they are idle. */
public final class ThreadedObjectStoreQueue implements ObjectStoreQueue {
  public static final int MAX_THREAD_COUNT = 176;

  private final ObjectStore store;
  private final ThreadPoolExecutor executor;

  /** Each of the {@code threadCount} concurrent requests needs a file descriptor. */
  public ThreadedObjectStoreQueue(ObjectStore store, int threadCount) {
    this.store = store;
    this.executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("object-store", /* daemon= */ true));
    executor.allowCoreThreadTimeOut(true);
  }

  @Override
  public <T> CompletableFuture<T> submit(EventLoop loop, ObjectStoreQueue.Request<T> request) {
    CompletableFuture<T> future = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            T result = request.run(store);
            loop.execute(() -> future.complete(result));
          } catch (IOException | RuntimeException e) {
            loop.execute(() -> future.completeExceptionally(e));
          }
        });
    return future;
  }
}
