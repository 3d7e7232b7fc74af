package io.rangelog.broker.archive;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads local copies for a job on {@code loop}. A hung disk must not keep the job running. */
record LocalBlockReader(Storage storage, int maxReadBytes, EventLoop loop) {
  private static final int TIMEOUT_SECONDS = 10;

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
}
