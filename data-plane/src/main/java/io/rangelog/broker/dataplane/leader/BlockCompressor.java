package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the blocks of all leaders of a broker on its compression loops. A few small blocks
 * take less time than the two wake-ups would, so the data loop compresses those itself. See
 * journal/compressed-blocks.md. Only the data loop uses this.
 */
public final class BlockCompressor {
  private static final int MIN_PAGE_BYTES = 1 << 10;
  private static final int MAX_PAGE_BYTES = 16 << 10;
  private static final int PAGES_PER_FULL_BLOCK = 16;

  /** The data loop compresses at most 16 MB/s, which takes about 4% of its time. */
  private static final int NANOS_PER_INLINE_BYTE = 64;

  /** It compresses at most this many pages in a row, which takes about 0.15 ms. */
  private static final int MAX_INLINE_PAGE_COUNT = 4;

  /** Twice the time for a full queue. No commit waits longer for a loop that lacks CPU time. */
  private static final long TIMEOUT_NANOS = 20_000_000;

  private static final class Worker {
    final EventLoop loop;
    long queuedBytes;
    int overdueJobCount;

    Worker(EventLoop loop) {
      this.loop = loop;
    }
  }

  private final EventLoop dataLoop;
  private final List<Worker> workers;
  private final LeaderTotals totals;
  private final int pageBytes;
  private long queuedBytes;

  /** The time until which the inline work so far has used up its rate. */
  private long inlineEndNanos;

  /** Without {@code compressionLoops}, the data loop compresses every block. */
  public BlockCompressor(
      EventLoop dataLoop,
      List<EventLoop> compressionLoops,
      LeaderTotals totals,
      int maxBlockBytes) {
    this.dataLoop = dataLoop;
    this.workers = compressionLoops.stream().map(Worker::new).toList();
    this.totals = totals;
    this.pageBytes =
        Math.clamp(maxBlockBytes / PAGES_PER_FULL_BLOCK, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    this.inlineEndNanos = dataLoop.getMonotonicNanos();
  }

  /**
   * Calls {@code callback} once, inline or in a later task, with the compressed form of {@code
   * plain}. It gets null if the queue is full or too slow.
   */
  void compressBlock(Block plain, Consumer<@Nullable Block> callback) {
    // This broker's live consumers then need no decompression. A backlog is not held twice.
    boolean keepsPlainBlock = totals.uncommittedBytes <= MemoryBudgets.COMPRESSION_BYTES / 2;
    if (workers.isEmpty() || tryReserveInlineTime(plain.getSizeBytes())) {
      callback.accept(plain.compress(pageBytes, keepsPlainBlock));
      return;
    }
    Worker worker = selectWorker();
    if (worker == null
        || queuedBytes + plain.getSizeBytes() > MemoryBudgets.COMPRESSION_BYTES / 2) {
      callback.accept(null);
      return;
    }
    Job job = new Job(worker, plain.getSizeBytes(), callback);
    worker.loop.execute(
        () -> {
          Block compressed = plain.compress(pageBytes, keepsPlainBlock);
          dataLoop.execute(() -> job.onCompressed(compressed));
        });
  }

  private boolean tryReserveInlineTime(int sizeBytes) {
    long nowNanos = dataLoop.getMonotonicNanos();
    long debtNanos =
        Math.max(0, inlineEndNanos - nowNanos) + (long) sizeBytes * NANOS_PER_INLINE_BYTE;
    if (debtNanos > (long) MAX_INLINE_PAGE_COUNT * pageBytes * NANOS_PER_INLINE_BYTE) {
      return false;
    }
    inlineEndNanos = nowNanos + debtNanos;
    return true;
  }

  /** Returns the worker with the shortest queue, among those without an overdue job. */
  private @Nullable Worker selectWorker() {
    Worker selected = null;
    for (Worker worker : workers) {
      if (worker.overdueJobCount == 0
          && (selected == null || worker.queuedBytes < selected.queuedBytes)) {
        selected = worker;
      }
    }
    return selected;
  }

  /** A block in a worker's queue. It counts toward the queue's limit also once it is overdue. */
  private final class Job {
    private final Worker worker;
    private final int sizeBytes;
    private final Consumer<@Nullable Block> callback;
    private final EventLoop.Timer timer;
    private boolean isOverdue;

    Job(Worker worker, int sizeBytes, Consumer<@Nullable Block> callback) {
      this.worker = worker;
      this.sizeBytes = sizeBytes;
      this.callback = callback;
      this.timer = dataLoop.schedule(TIMEOUT_NANOS, this::onTimeout);
      worker.queuedBytes += sizeBytes;
      queuedBytes += sizeBytes;
    }

    void onCompressed(Block compressed) {
      worker.queuedBytes -= sizeBytes;
      queuedBytes -= sizeBytes;
      if (isOverdue) {
        worker.overdueJobCount--;
      } else {
        timer.cancel();
        callback.accept(compressed);
      }
    }

    private void onTimeout() {
      isOverdue = true;
      worker.overdueJobCount++;
      callback.accept(null);
    }
  }
}
