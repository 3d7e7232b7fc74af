package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.StreamReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The broker's own copies. They give whole blocks, whichever intervals are requested. */
record LocalBlockSource(StreamReader storage) implements BlockSource {
  @Override
  public <T> void readBlocks(
      Request request, Function<Result, T> converter, EventLoop loop, Consumer<T> callback) {
    storage.readConverted(
        request.streamId(),
        request.afterPosition(),
        request.throughPosition(),
        request.maxBytes(),
        blocks -> converter.apply(createResult(request, blocks)),
        loop,
        callback);
  }

  /** Returns null if the first block is not in the tail cache. */
  @Nullable Result readTailCache(Request request) {
    List<Block> blocks =
        storage.readCached(
            request.streamId(),
            request.afterPosition(),
            request.throughPosition(),
            request.maxBytes());
    return blocks == null ? null : createResult(request, blocks);
  }

  private static Result createResult(Request request, List<Block> blocks) {
    return blocks.isEmpty()
        ? Result.UNAVAILABLE
        : new Result(
            blocks,
            blocks.getFirst().getPreviousPosition(),
            Math.min(blocks.getLast().getLastPosition(), request.throughPosition()));
  }
}
