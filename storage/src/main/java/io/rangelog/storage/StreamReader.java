package io.rangelog.storage;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads blocks from the tail cache, or else from data files. Any loop may call it. */
public interface StreamReader {
  /**
   * Reads consecutive appended blocks, durable or not, starting with the first one whose last
   * position is above {@code afterPosition}. Stops after the block that reaches {@code
   * throughPosition} or {@code maxBytes}. Blocks and their sizes are as stored, so they may be
   * compressed.
   *
   * @return at least one block, or null if the first one is not in the tail cache
   */
  @Nullable List<Block> readCached(
      long streamId, long afterPosition, long throughPosition, int maxBytes);

  /**
   * Reads like {@link #readCached}, from the cache or from disk, and passes the blocks to {@code
   * callback} on {@code loop}. It may stop early. The list is empty if the first block does not
   * exist, was deleted or fails its checksum.
   */
  default void read(
      long streamId,
      long afterPosition,
      long throughPosition,
      int maxBytes,
      EventLoop loop,
      Consumer<List<Block>> callback) {
    readConverted(
        streamId,
        afterPosition,
        throughPosition,
        maxBytes,
        blocks -> blocks.stream().map(Block::createCopy).toList(),
        loop,
        callback);
  }

  /**
   * Reads like {@link #read}, and passes the result of {@code converter} to {@code callback}. The
   * converter may run on a disk thread, whose next read overwrites the blocks' bytes.
   */
  <T> void readConverted(
      long streamId,
      long afterPosition,
      long throughPosition,
      int maxBytes,
      Function<List<Block>, T> converter,
      EventLoop loop,
      Consumer<T> callback);

  /**
   * Reads the first or the last blocks that have a key hash, as {@link #readConverted} does. It
   * stops soon after {@code maxBytes} are read, or are returned in their plain size. Where the key
   * index is missing or damaged, it reads all blocks, so a backward query may get an earlier part.
   *
   * @param queries the result is that of the first one that may have a block, or else of the last
   */
  <T> void readKeyBlocks(
      List<KeyQuery> queries,
      int maxBytes,
      Function<KeyBlocks, T> converter,
      EventLoop loop,
      Consumer<T> callback);

  /**
   * Tells that the block after {@code previousPosition} did not decompress, although its checksum
   * was right. The local copy, if there is one, is then verified and repaired.
   */
  void reportDamage(long streamId, long previousPosition, MalformedDataException cause);
}
