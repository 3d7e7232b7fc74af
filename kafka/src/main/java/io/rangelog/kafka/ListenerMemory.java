package io.rangelog.kafka;

import io.rangelog.runtime.ProduceBudget;
import io.rangelog.runtime.SharedHeapBudget;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * The heap of one listener, which is reserved before it is allocated. Thread-safe.
 *
 * <p>A request waits for the pools in the order of their declaration, and waits for nothing while
 * it holds workspace. Waits therefore form no cycle.
 */
final class ListenerMemory {
  /** The frames of requests, until their records are in the send buffer. */
  final MemoryPool frames;

  /** Parsed requests, and the responses whose size follows from them, until those are written. */
  final MemoryPool requests;

  /** Records until they have their outcome, and encoded metadata until it is written. */
  final MemoryPool payloads;

  /** What connections keep about their producers. No request waits for it. */
  final ProducerCache producers;

  private final Semaphore workspaceBytes;

  /** Keeps a queue of the largest tasks from delaying all ordinary ones. */
  private final Semaphore largeTaskSlots;

  private final SharedHeapBudget.Account workspaceAccount;

  ListenerMemory(long poolBytes, SharedHeapBudget heap) {
    frames = new MemoryPool(new ProduceBudget(poolBytes / 2, heap));
    requests = new MemoryPool(new ProduceBudget(poolBytes, heap));
    payloads = new MemoryPool(new ProduceBudget(poolBytes, heap));
    producers = new ProducerCache(new MemoryPool(new ProduceBudget(poolBytes, heap)));
    workspaceBytes =
        new Semaphore(
            Math.clamp(poolBytes / 2, BatchDecoder.MAX_WORKSPACE_BYTES, Integer.MAX_VALUE),
            /* fair= */ true);
    largeTaskSlots =
        new Semaphore(
            workspaceBytes.availablePermits() / BatchDecoder.MAX_WORKSPACE_BYTES, /* fair= */ true);
    workspaceAccount = heap.createAccount(1);
  }

  /**
   * Runs a task whose exact need is unknown in advance, within {@code maxBytes}. The task must not
   * block, and must either reserve its result in a pool or drop it.
   */
  <T> T runInWorkspace(int maxBytes, Supplier<T> task) {
    boolean isLarge = maxBytes > BatchDecoder.MAX_WORKSPACE_BYTES / 2;
    if (isLarge) {
      largeTaskSlots.acquireUninterruptibly();
    }
    workspaceBytes.acquireUninterruptibly(maxBytes);
    workspaceAccount.addUsedBytes(maxBytes);
    try {
      return task.get();
    } finally {
      workspaceAccount.addUsedBytes(-maxBytes);
      workspaceBytes.release(maxBytes);
      if (isLarge) {
        largeTaskSlots.release();
      }
    }
  }
}
