package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.StreamReader;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The broker's own copies. They give whole blocks, whichever intervals are requested. A request's
 * {@code maxBytes} limits their plain size, but the storage counts stored bytes.
 */
final class LocalBlockSource implements BlockSource {
  private static final int ESTIMATE_COUNT = 251;

  /** Bounds the reads that data of a changed kind needs to correct an estimate. */
  private static final int MAX_SAVED_PERCENT = 90;

  private final StreamReader storage;

  /**
   * By a hash of the stream ID, what compression saved in the last read. An estimate that is too
   * low only makes a read fetch blocks that it drops.
   */
  private final AtomicIntegerArray savedPercents = new AtomicIntegerArray(ESTIMATE_COUNT);

  LocalBlockSource(StreamReader storage) {
    this.storage = storage;
  }

  @Override
  public <T> void readBlocks(
      Request request, Function<Result, T> converter, EventLoop loop, Consumer<T> callback) {
    if (request.intervals().isSingleHash()) {
      readKeyBlocks(request, converter, loop, callback);
      return;
    }
    storage.readConverted(
        request.streamId(),
        request.afterPosition(),
        request.throughPosition(),
        estimateStoredBytes(request),
        blocks -> converter.apply(createResult(request, blocks)),
        loop,
        callback);
  }

  private <T> void readKeyBlocks(
      Request request, Function<Result, T> converter, EventLoop loop, Consumer<T> callback) {
    long keyHash = request.intervals().getIntervals().getFirst().first();
    storage.readKeyBlocks(
        List.of(
            new KeyQuery(
                request.streamId(),
                keyHash,
                request.afterPosition(),
                request.throughPosition(),
                /* isBackward= */ false)),
        request.maxBytes(),
        found ->
            converter.apply(
                new Result(found.blocks(), found.afterPosition(), found.throughPosition())),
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
            estimateStoredBytes(request));
    return blocks == null ? null : createResult(request, blocks);
  }

  private int estimateStoredBytes(Request request) {
    int savedPercent = savedPercents.get(Math.floorMod(request.streamId(), ESTIMATE_COUNT));
    // The margin keeps a slightly lower ratio from leaving a short last chunk.
    int storedPercent = Math.min(100, (100 - savedPercent) * 9 / 8);
    return Math.max(1, (int) ((long) request.maxBytes() * storedPercent / 100));
  }

  private Result createResult(Request request, List<Block> blocks) {
    if (blocks.isEmpty()) {
      return Result.UNAVAILABLE;
    }
    int count = 0;
    long plainBytes = 0;
    long storedBytes = 0;
    do {
      plainBytes += blocks.get(count).getPlainSizeBytes();
      storedBytes += blocks.get(count).getSizeBytes();
    } while (++count < blocks.size() && plainBytes < request.maxBytes());
    savedPercents.set(
        Math.floorMod(request.streamId(), ESTIMATE_COUNT),
        Math.clamp(100 - Math.ceilDiv(100 * storedBytes, plainBytes), 0, MAX_SAVED_PERCENT));
    return new Result(
        blocks.subList(0, count),
        blocks.getFirst().getPreviousPosition(),
        Math.min(blocks.get(count - 1).getLastPosition(), request.throughPosition()));
  }
}
