package io.rangelog.broker.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One delivery loop's access to blocks. Disk reads take turns, which bounds their memory. */
final class BlockReader {
  private static final int MAX_ACTIVE_READ_COUNT = 8;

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

  void readFromDisk(
      long streamId, long afterPosition, long throughPosition, Consumer<List<Block>> callback) {
    waitingReads.add(
        () ->
            storage.read(
                streamId,
                afterPosition,
                throughPosition,
                maxReadBytes,
                loop,
                blocks -> {
                  activeReadCount--;
                  startReads();
                  callback.accept(blocks);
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
