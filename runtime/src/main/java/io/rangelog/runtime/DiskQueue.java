package io.rangelog.runtime;

import java.io.IOException;

/** Runs blocking disk work serially, in submission order, concurrently with other queues. */
public interface DiskQueue {
  /** The delay before work that found the disk full runs again. */
  long DISK_FULL_RETRY_NANOS = 250_000_000;

  /**
   * Queues {@code work}. Any thread may call this.
   *
   * <p>Work that throws {@link DiskFullException} runs again after a delay, so it must be
   * idempotent. Any other exception goes to the fatal error handler and takes the disk out of
   * service: none of its queues runs anything afterwards.
   *
   * @param onComplete runs on the queue's thread after {@code work} and must not block. Only it may
   *     report that something is durable, because a simulation charges the latency of the work
   *     between the two.
   */
  void submit(Work work, Runnable onComplete);

  /** Blocking file operations. */
  interface Work {
    void run() throws IOException;
  }
}
