package io.rangelog.storage;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MachineMemory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one broker. All writes become durable in call order, through one write-ahead
 * log with group commit. No method blocks on the disk, and no callback runs inline. After a failed
 * write or fsync no further write is reported durable.
 *
 * <p>Stream writes are called on the data loop, where their callbacks run in call order. Reads may
 * be called on any loop.
 */
public interface Storage {
  /** Returns the random ID that the data directory received when it was initialized. */
  long getDiskId();

  /** Returns which earlier processes' durable writes the disk provably holds. */
  Lineage getLineage();

  /** Returns the values that outlast a reboot and a restore of the disk. One thread uses them. */
  MachineMemory getPersistentMemory();

  /**
   * Returns a durable counter that increases with each group commit, before its callbacks run, and
   * is unchanged by a restart until the first write. Any thread may call this.
   */
  long getSyncCounter();

  /** Returns how long the oldest unfinished write has waited, or 0. Any thread may call this. */
  long getWriteDelayNanos();

  /** Returns how long the latest group commit took, or 0. Any thread may call this. */
  long getLastCommitNanos();

  /** Returns the bytes that were accepted and are not yet durable. Any thread may call this. */
  long getUnsyncedBytes();

  /**
   * Returns how many more bytes the disk can take before writes queue for long. It is negative once
   * they do. Any thread may call this.
   */
  long getWriteHeadroomBytes();

  /**
   * Returns the bandwidth of the log's recent writes, or 0 before one. Any thread may call this.
   */
  long getWriteBytesPerSecond();

  /** Returns which writes the free disk space admits. Any thread may call this. */
  DiskSpace getDiskSpace();

  /** Returns whether a recovery may copy blocks here, which may take most of the reserved space. */
  boolean hasRecoverySpace();

  /**
   * Returns the streams that were on disk at start-up, all durable, in stream ID order. The list is
   * a view, so each element must be read before the first write to its stream.
   */
  List<RecoveredStream> getRecoveredStreams();

  /** Returns a stream with all writes so far, durable or not. Called on the data loop. */
  @Nullable RecoveredStream findStream(long streamId);

  /** Creates the stream if needed, and replaces its metadata, which is opaque to the storage. */
  default void putStreamMetadata(long streamId, byte[] metadata) {
    putStreamMetadata(streamId, metadata, 0);
  }

  /** The first {@code sharedBytes} of the metadata are held once for all streams that have them. */
  void putStreamMetadata(long streamId, byte[] metadata, int sharedBytes);

  /**
   * Appends to the block's stream, which must exist and end at the block's previous position. A
   * disk thread reads the block's array later, so its bytes must never change.
   */
  void append(Block block);

  /**
   * Runs {@code callback} once all earlier writes, state logs included, are durable. {@link
   * StateLog#replace} states the one exception.
   */
  void sync(Runnable callback);

  /** Tells that no append is expected soon, so that the stream's memory can be released. */
  void releaseStream(long streamId);

  /** Deletes the stream and frees its disk space. The stream may be created again afterwards. */
  void deleteStream(long streamId);

  /**
   * Reads consecutive appended blocks, durable or not, starting with the first one whose last
   * position is above {@code afterPosition}. Stops after the block that reaches {@code
   * throughPosition} or {@code maxBytes}.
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

  /** Returns the names of the state logs that were on disk at start-up, sorted. */
  List<String> getRecoveredStateLogNames();

  /**
   * Opens or creates a state log, which is then used only on {@code loop}. Any thread may call
   * this. Opening writes nothing.
   *
   * @param name lower-case letters, digits and hyphens
   */
  StateLog openStateLog(String name, EventLoop loop);
}
