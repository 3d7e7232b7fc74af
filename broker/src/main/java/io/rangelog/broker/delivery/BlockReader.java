package io.rangelog.broker.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One delivery loop's access to blocks. Disk reads take turns, which bounds their memory. */
final class BlockReader {
  private static final int MAX_ACTIVE_READ_COUNT = 8;

  /** Each read costs an index search and two wake-ups, which a fast replay cannot hide. */
  private static final int MAX_READ_SIZE_FACTOR = 4;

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
                  activeReadCount--;
                  startReads();
                  callback.accept(result);
                }));
    startReads();
  }

  private void startReads() {
    while (activeReadCount < MAX_ACTIVE_READ_COUNT && !waitingReads.isEmpty()) {
      activeReadCount++;
      waitingReads.remove().run();
    }
  }
}
