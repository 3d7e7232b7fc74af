package io.rangelog.broker.archive;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads local copies for a job on {@code loop}. A hung disk must not keep the job running. */
record LocalBlockReader(Storage storage, int maxReadBytes, EventLoop loop) {
  private static final int TIMEOUT_SECONDS = 10;
  private static final int MAX_EXPANSION_FACTOR = 5;

  /** Returns no block if the copy lacks the next one. */
  CompletableFuture<List<Block>> readBlocks(
      long streamId, long afterPosition, long throughPosition) {
    CompletableFuture<List<Block>> read = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.schedule(
            TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS),
            () ->
                read.completeExceptionally(
                    new IOException(
                        "the disk has not answered a read for " + TIMEOUT_SECONDS + " s")));
    storage.read(
        streamId,
        afterPosition,
        throughPosition,
        maxReadBytes,
        loop,
        blocks -> {
          timer.cancel();
          read.complete(blocks);
        });
    return read;
  }

  /**
   * Like {@link #readBlocks}, but ends before a block that does not decompress. The blocks keep
   * their plain forms, so it also ends once those are large.
   */
  CompletableFuture<List<Block>> readDecompressibleBlocks(
      long streamId, long afterPosition, long throughPosition) {
    return readBlocks(streamId, afterPosition, throughPosition).thenApply(this::decompressBlocks);
  }

  private List<Block> decompressBlocks(List<Block> blocks) {
    int count = 0;
    for (long plainBytes = 0;
        count < blocks.size() && plainBytes < (long) MAX_EXPANSION_FACTOR * maxReadBytes;
        count++) {
      Block block = blocks.get(count);
      try {
        plainBytes += block.decompressOnce().getSizeBytes();
      } catch (MalformedDataException e) {
        storage.reportDamage(block.getStreamId(), block.getPreviousPosition(), e);
        break;
      }
    }
    return blocks.subList(0, count);
  }
}
