package io.rangelog.storage;

import io.rangelog.protocol.Block;
import java.util.List;
import java.util.function.Consumer;

/** Finds and repairs damage in data files. */
public interface StreamRepair {
  /**
   * Returns whether start-up found that the stream's data file lacks some of its blocks. Each start
   * finds that again until {@link #setDamageListener} has been called.
   */
  boolean hasGap(long streamId);

  /**
   * Sets the one listener for damaged data files, which first receives the gaps. Called on the data
   * loop, in a task that also records each gap in the metadata of its stream.
   */
  void setDamageListener(DamageListener listener);

  /**
   * Verifies about one write buffer of the stream's data file from {@code start}, and rebuilds
   * those blocks' index entries if needed. Called on the data loop, where the callback runs.
   */
  void verify(long streamId, BlockBoundary start, Consumer<Verification> callback);

  /**
   * Repairs a data file in place, with consecutive blocks of another copy that begin at {@code
   * start}. Blocks beyond the file's contents are ignored. The sync counter does not change. Called
   * on the data loop, where the callback runs.
   *
   * <p>An unreadable sector is written only if {@code blocks} cover it, or end at {@code
   * endPosition} or with the file's contents.
   *
   * @param endPosition the blocks above it are not needed
   * @param callback runs when the write is durable, with the boundary at which the repair must
   *     continue. An unreadable sector puts that before the end of {@code blocks}, or even before
   *     {@code start}.
   */
  void overwriteBlocks(
      long streamId,
      BlockBoundary start,
      List<Block> blocks,
      long endPosition,
      Consumer<BlockBoundary> callback);

  /**
   * Reads the possibly damaged block at {@code offsetBytes} of a data file, followed by further
   * bytes of the file, since its size field is unreliable. Called on the data loop, where the
   * callback runs.
   */
  void readUnverifiedBlock(long streamId, long offsetBytes, Consumer<byte[]> callback);
}
