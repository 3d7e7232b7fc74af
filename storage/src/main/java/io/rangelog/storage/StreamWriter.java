package io.rangelog.storage;

import io.rangelog.protocol.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates, extends and deletes streams. Called on the data loop, where callbacks run in call order.
 */
public interface StreamWriter {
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
}
