package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;

/**
 * Reads the consecutive blocks of a data file through its reader's window. A block is valid until
 * the reader's next I/O.
 */
final class BlockScanner {
  private final DirectReader reader;
  private final DiskFile file;
  private final long streamId;
  private final long endOffset;
  private final int windowBytes;
  private byte[] window = new byte[0];
  private long windowOffset;
  private int loadedBytes;
  private long offset;

  BlockScanner(
      DirectReader reader,
      DiskFile file,
      long streamId,
      long startOffset,
      long endOffset,
      int windowBytes)
      throws IOException {
    this.reader = reader;
    this.file = file;
    this.streamId = streamId;
    this.offset = startOffset;
    this.windowOffset = startOffset;
    this.endOffset = Math.min(endOffset, file.getSizeBytes());
    this.windowBytes = windowBytes;
  }

  long getOffset() {
    return offset;
  }

  /** Returns whether the next block is in the window, so that reading it needs no I/O. */
  boolean isNextBlockLoaded() {
    return isLoaded(Block.HEADER_BYTES) && isLoaded(viewHeader().getSizeBytes());
  }

  /** Skips the blocks through {@code position}, whose checksums it does not verify. */
  void skipThrough(long position) throws IOException {
    for (Block next = loadHeader(); next.getLastPosition() <= position; next = loadHeader()) {
      offset += next.getSizeBytes();
    }
  }

  /**
   * Returns the next block, which must be the stream's first one above {@code position}.
   *
   * @throws MalformedDataException if it is missing or damaged
   */
  Block readBlockAfter(long position) throws IOException {
    int sizeBytes = loadHeader().getSizeBytes();
    load(sizeBytes);
    Block block = Block.read(new WireReader(window, (int) (offset - windowOffset), sizeBytes));
    // A damaged header may have made skipThrough pass the block that was asked for.
    if (block.getPreviousPosition() > position || block.getLastPosition() <= position) {
      throw new MalformedDataException("no block follows position " + position);
    }
    offset += sizeBytes;
    return block;
  }

  private Block loadHeader() throws IOException {
    load(Block.HEADER_BYTES);
    Block header = viewHeader();
    if (header.getSizeBytes() < Block.HEADER_BYTES
        || header.getSizeBytes() > Block.MAX_BYTES
        || header.getStreamId() != streamId) {
      throw new MalformedDataException("invalid block header at offset " + offset);
    }
    return header;
  }

  private Block viewHeader() {
    return Block.wrap(window, (int) (offset - windowOffset));
  }

  private boolean isLoaded(int length) {
    return offset + length <= windowOffset + loadedBytes;
  }

  private void load(int length) throws IOException {
    if (offset + length > endOffset) {
      throw new MalformedDataException(
          "expected "
              + length
              + " bytes at offset "
              + offset
              + ", but the data ends at "
              + endOffset);
    }
    if (!isLoaded(length)) {
      loadedBytes = (int) Math.min(Math.max(length, windowBytes), endOffset - offset);
      window = reader.readWindow(file, offset, loadedBytes);
      windowOffset = offset;
    }
  }
}
