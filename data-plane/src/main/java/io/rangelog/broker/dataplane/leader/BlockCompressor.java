package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compresses the blocks of all leaders of a broker on its I/O loops. A few small blocks take less
 * time than the two wake-ups would, so the data loop compresses those itself. See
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

  private final EventLoop dataLoop;
  private final List<EventLoop> ioLoops;
  private final LeaderTotals totals;
  private final int pageBytes;
  private final long[] queuedBytesByLoop;
  private long queuedBytes;

  /** The time until which the inline work so far has used up its rate. */
  private long inlineEndNanos;

  public BlockCompressor(
      EventLoop dataLoop, List<EventLoop> ioLoops, LeaderTotals totals, int maxBlockBytes) {
    this.dataLoop = dataLoop;
    this.ioLoops = ioLoops;
    this.totals = totals;
    this.pageBytes =
        Math.clamp(maxBlockBytes / PAGES_PER_FULL_BLOCK, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    this.queuedBytesByLoop = new long[ioLoops.size()];
    this.inlineEndNanos = dataLoop.getMonotonicNanos();
  }

  /**
   * Passes the compressed form of {@code plain} to {@code callback}, inline or in a later task.
   * Returns false instead if the queue is full.
   */
  boolean tryCompress(Block plain, Consumer<Block> callback) {
    // This broker's live consumers then need no decompression. A backlog is not held twice.
    boolean keepsPlainBlock = totals.uncommittedBytes <= MemoryBudgets.COMPRESSION_BYTES / 2;
    int sizeBytes = plain.getSizeBytes();
    if (ioLoops.isEmpty() || tryReserveInlineTime(sizeBytes)) {
      callback.accept(plain.compress(pageBytes, keepsPlainBlock));
      return true;
    }
    if (queuedBytes + sizeBytes > MemoryBudgets.COMPRESSION_BYTES / 2) {
      return false;
    }
    int loopIndex = findShortestQueue();
    addQueuedBytes(loopIndex, sizeBytes);
    ioLoops
        .get(loopIndex)
        .execute(
            () -> {
              Block compressed = plain.compress(pageBytes, keepsPlainBlock);
              dataLoop.execute(
                  () -> {
                    addQueuedBytes(loopIndex, -sizeBytes);
                    callback.accept(compressed);
                  });
            });
    return true;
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

  /** Prefers the last loop, because the first one also forwards. */
  private int findShortestQueue() {
    int shortestIndex = 0;
    for (int index = 1; index < queuedBytesByLoop.length; index++) {
      if (queuedBytesByLoop[index] <= queuedBytesByLoop[shortestIndex]) {
        shortestIndex = index;
      }
    }
    return shortestIndex;
  }

  private void addQueuedBytes(int loopIndex, int deltaBytes) {
    queuedBytesByLoop[loopIndex] += deltaBytes;
    queuedBytes += deltaBytes;
  }
}
