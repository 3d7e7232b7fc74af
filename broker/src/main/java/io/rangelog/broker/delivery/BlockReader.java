package io.rangelog.broker.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One delivery loop's access to blocks. Disk reads take turns, which bounds their memory. */
final class BlockReader {
  private static final int MAX_ACTIVE_READ_COUNT = 8;

  /** Each read costs an index search and two wake-ups, which a fast replay cannot hide. */
  private static final int MAX_READ_SIZE_FACTOR = 4;

  /** Keeps a frame from several streams, each with one further block, within the frame limit. */
  private static final int MAX_COMBINED_READ_BYTES = 2 << 20;

  /** Blocks that hold everything that some reads ask for through a position. */
  record CombinedBlocks(Map<Long, List<Block>> blocksByStreamId, long throughPosition) {}

  private final Storage storage;
  private final EventLoop loop;
  private final int maxReadBytes;
  private final Queue<Runnable> waitingReads = new ArrayDeque<>();
  private int activeReadCount;

  BlockReader(Storage storage, EventLoop loop, int maxReadBytes) {
    this.storage = storage;
    this.loop = loop;
    this.maxReadBytes = maxReadBytes;
  }

  int getMaxReadBytes() {
    return maxReadBytes;
  }

  @Nullable List<Block> readCached(long streamId, long afterPosition, long throughPosition) {
    return storage.readCached(streamId, afterPosition, throughPosition, maxReadBytes);
  }

  /** Reads more than {@code maxReadBytes} only within the credit, and if no read has to wait. */
  <T> void readFromDisk(
      long streamId,
      long afterPosition,
      long throughPosition,
      long creditBytes,
      Function<List<Block>, T> converter,
      Consumer<T> callback) {
    int factor = activeReadCount < MAX_ACTIVE_READ_COUNT ? MAX_READ_SIZE_FACTOR : 1;
    int maxBytes = Math.clamp(creditBytes, maxReadBytes, factor * maxReadBytes);
    waitingReads.add(
        () ->
            storage.readConverted(
                streamId,
                afterPosition,
                throughPosition,
                maxBytes,
                converter,
                loop,
                result -> {
                  finishRead();
                  callback.accept(result);
                }));
    startReads();
  }

  /** Reads several streams in one turn. Each read that stops early lowers {@code endPosition}. */
  void readStreams(
      List<HandoffChains.Link> reads, long endPosition, Consumer<CombinedBlocks> callback) {
    waitingReads.add(
        () ->
            loop.execute(
                () ->
                    readNextStream(
                        reads, new CombinedBlocks(new HashMap<>(), endPosition), 0, callback)));
    startReads();
  }

  private void readNextStream(
      List<HandoffChains.Link> reads,
      CombinedBlocks result,
      int totalBytes,
      Consumer<CombinedBlocks> callback) {
    long nextPosition = reads.isEmpty() ? Long.MAX_VALUE : reads.getFirst().afterPosition();
    if (nextPosition >= result.throughPosition() || totalBytes >= MAX_COMBINED_READ_BYTES) {
      finishRead();
      callback.accept(limitResult(result, nextPosition));
      return;
    }
    HandoffChains.Link read = reads.getFirst();
    long throughPosition = Math.min(read.throughPosition(), result.throughPosition());
    storage.read(
        read.streamId(),
        read.afterPosition(),
        throughPosition,
        maxReadBytes,
        loop,
        blocks -> {
          result.blocksByStreamId().put(read.streamId(), blocks);
          long lastPosition =
              blocks.isEmpty() ? read.afterPosition() : blocks.getLast().getLastPosition();
          readNextStream(
              reads.subList(1, reads.size()),
              lastPosition < throughPosition ? limitResult(result, lastPosition) : result,
              totalBytes + blocks.stream().mapToInt(Block::getSizeBytes).sum(),
              callback);
        });
  }

  private static CombinedBlocks limitResult(CombinedBlocks result, long maxPosition) {
    return new CombinedBlocks(
        result.blocksByStreamId(), Math.min(result.throughPosition(), maxPosition));
  }

  private void finishRead() {
    activeReadCount--;
    startReads();
  }

  private void startReads() {
    while (activeReadCount < MAX_ACTIVE_READ_COUNT && !waitingReads.isEmpty()) {
      activeReadCount++;
      waitingReads.remove().run();
    }
  }
}
