package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.BlockExtent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies blocks from the tail cache to data files, without syncing them. One thread uses it at a
 * time. A stream's written size advances only after success, so a write can be repeated.
 */
public final class StreamFileWriter {
  private static final int MAX_SELECTION_BYTES = 1 << 30;

  /** A group also writes a stream's earlier unwritten blocks, up to this multiple of its own. */
  private static final int MAX_BACKLOG_FACTOR = 4;

  private final StorageConfig config;
  private final Disk disk;
  private final TailCache cache;
  private final ByteBuffer buffer;
  private final byte[] padding;

  /** Receives the bytes from {@code start} to {@code end} of the buffer. */
  private interface BufferSink {
    /** {@code bufferOffset} is the file offset of the buffer's index 0. */
    void write(long bufferOffset, int start, int end) throws IOException;
  }

  StreamFileWriter(StorageConfig config, Disk disk, TailCache cache) {
    this.config = config;
    this.disk = disk;
    this.cache = cache;
    this.buffer = disk.allocateBuffer(config.writeBufferBytes());
    this.padding = new byte[disk.getAlignmentBytes()];
  }

  /**
   * Writes the consecutive {@code blocks} of a group that is not durable yet, in one direct write
   * with any earlier blocks that the file lacks. The first sector keeps its earlier bytes.
   *
   * @param unsyncedFiles receives the open file, to sync and close
   * @return the extent of {@code blocks}, or null if they have to be logged instead
   */
  public @Nullable BlockExtent writeThrough(
      StoredStream stream, List<Block> blocks, Consumer<DiskFile> unsyncedFiles)
      throws IOException {
    if (!stream.fileLock.tryLock()) {
      return null;
    }
    try {
      // The padding would overwrite blocks that another data directory has in a shared file.
      return stream.discarded || disk.isShared(stream.getDataFileName())
          ? null
          : writeThroughLocked(stream, blocks, unsyncedFiles);
    } catch (DiskFullException e) {
      // The log may still have preallocated space, and can wait for more.
      return null;
    } finally {
      stream.fileLock.unlock();
    }
  }

  /** Ranges with {@code minDirectBytes} of whole sectors bypass the page cache. */
  void writeDurableBlocks(StoredStream stream, int minDirectBytes) throws IOException {
    long durablePosition = stream.getDurablePosition();
    long syncedPosition = Math.min(stream.syncedPosition, durablePosition);
    while (stream.writtenPosition < durablePosition) {
      boolean synced = stream.writtenPosition < syncedPosition;
      long throughPosition = synced ? syncedPosition : durablePosition;
      CachedBlocks.Selection selection =
          stream.cachedBlocks.select(stream.writtenPosition, throughPosition, MAX_SELECTION_BYTES);
      if (selection == null) {
        throw createEvictionError(stream);
      }
      if (!synced) {
        writeData(stream, selection, minDirectBytes);
      }
      writeIndex(stream, selection);
      long writtenBytes = stream.writtenBytes + selection.sizeBytes();
      stream.writtenBytes = writtenBytes;
      stream.writtenPosition = selection.getLastPosition();
    }
  }

  /** Reads the sectors that a buffered write of a range of the data file changes in part. */
  void checkPartialSectors(StoredStream stream, long startOffset, long endOffset)
      throws IOException {
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING)) {
      for (long offset : new long[] {startOffset, endOffset}) {
        if (offset % disk.getAlignmentBytes() != 0) {
          file.read(ByteBuffer.allocate(1), offset - offset % disk.getAlignmentBytes());
        }
      }
    } catch (NoSuchFileException e) {
      // The first flush creates it.
    }
  }

  /** Gives the data file at least the stream's written size. */
  void extendFile(StoredStream stream) throws IOException {
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.CREATE)) {
      if (file.getSizeBytes() < stream.writtenBytes) {
        checkPartialSectors(stream, file.getSizeBytes(), stream.writtenBytes);
        file.write(ByteBuffer.allocate(1), stream.writtenBytes - 1);
      }
    }
  }

  private @Nullable BlockExtent writeThroughLocked(
      StoredStream stream, List<Block> blocks, Consumer<DiskFile> unsyncedFiles)
      throws IOException {
    BlockBoundary start =
        stream.writeThroughEnd.position() > stream.writtenPosition
            ? stream.writeThroughEnd
            : new BlockBoundary(stream.writtenBytes, stream.writtenPosition);
    int sizeBytes = blocks.stream().mapToInt(Block::getSizeBytes).sum();
    long lastPosition = blocks.getLast().getLastPosition();
    int maxBytes = (int) Math.min((1L + MAX_BACKLOG_FACTOR) * sizeBytes, MAX_SELECTION_BYTES);
    CachedBlocks.Selection selection =
        stream.cachedBlocks.select(start.position(), lastPosition, maxBytes);
    if (selection == null
        || selection.getLastPosition() != lastPosition
        || !copyPrecedingBytes(selection, start.offsetBytes())) {
      return null;
    }
    DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.CREATE_DIRECT);
    unsyncedFiles.accept(file);
    long endOffset = start.offsetBytes() + selection.sizeBytes();
    ExtentBuilder extent = new ExtentBuilder(endOffset - sizeBytes, sizeBytes);
    if (!copyBlocks(
        selection,
        start.offsetBytes(),
        (offset, from, end) -> extent.addBytes(offset + from, buffer.slice(from, end - from)),
        (offset, _, end) -> writePadded(file, offset, end))) {
      return null;
    }
    stream.writeThroughEnd = new BlockBoundary(endOffset, lastPosition);
    return extent.buildExtent(blocks);
  }

  /** Puts the bytes of the sector before {@code offset} in the buffer, unless they are evicted. */
  private boolean copyPrecedingBytes(CachedBlocks.Selection selection, long offset) {
    CachedBlocks blocks = selection.blocks();
    int missingBytes = (int) (offset % disk.getAlignmentBytes());
    for (int i = selection.start() - 1; i >= 0 && missingBytes > 0; i--) {
      int length = Math.min(missingBytes, blocks.getSizeBytes(i));
      long address = blocks.getAddress(i) + blocks.getSizeBytes(i) - length;
      missingBytes -= length;
      if (!cache.copy(address, length, buffer.clear().position(missingBytes))) {
        return false;
      }
    }
    return missingBytes == 0;
  }

  /** Pads with zeros, so no later block of the stream may be in the file. */
  private void writePadded(DiskFile file, long bufferOffset, int end) throws IOException {
    int paddingBytes = Math.floorMod(-end, padding.length);
    buffer.put(end, padding, 0, paddingBytes);
    file.write(buffer.slice(0, end + paddingBytes), bufferOffset);
  }

  /**
   * Passes the blocks to {@code sink}, a buffer at a time. Returns false if one is evicted.
   *
   * @param partSink receives each copied part of a block while it is in the processor's cache
   */
  private boolean copyBlocks(
      CachedBlocks.Selection selection, long offset, BufferSink partSink, BufferSink sink)
      throws IOException {
    // The buffer mirrors the file from an aligned offset, as direct I/O requires.
    int start = (int) (offset % disk.getAlignmentBytes());
    long bufferOffset = offset - start;
    buffer.clear().position(start);
    for (int i = selection.start(); i < selection.end(); i++) {
      long address = selection.blocks().getAddress(i);
      long endAddress = address + selection.blocks().getSizeBytes(i);
      while (address < endAddress) {
        int length = (int) Math.min(endAddress - address, buffer.remaining());
        if (!cache.copy(address, length, buffer)) {
          return false;
        }
        partSink.write(bufferOffset, buffer.position() - length, buffer.position());
        address += length;
        if (!buffer.hasRemaining()) {
          sink.write(bufferOffset, start, buffer.position());
          bufferOffset += buffer.capacity();
          start = 0;
          buffer.clear();
        }
      }
    }
    sink.write(bufferOffset, start, buffer.position());
    return true;
  }

  /** Writes no byte outside the blocks: after a restart, extents may follow them. */
  private void writeData(StoredStream stream, CachedBlocks.Selection selection, int minDirectBytes)
      throws IOException {
    if (!copyBlocks(
        selection,
        stream.writtenBytes,
        (_, _, _) -> {},
        (bufferOffset, start, end) ->
            writeBuffer(stream, bufferOffset, start, end, minDirectBytes))) {
      throw createEvictionError(stream);
    }
  }

  /**
   * Writes the whole sectors of a large range directly. Buffered, they would pile up until the next
   * checkpoint's fsync, whose burst would then delay the log.
   */
  private void writeBuffer(
      StoredStream stream, long bufferOffset, int start, int end, int minDirectBytes)
      throws IOException {
    int alignmentBytes = disk.getAlignmentBytes();
    int alignedStart = Math.ceilDiv(start, alignmentBytes) * alignmentBytes;
    int alignedEnd = end - end % alignmentBytes;
    if (alignedEnd - alignedStart >= Math.max(1, minDirectBytes)) {
      writeRange(stream, Disk.OpenMode.CREATE, bufferOffset, start, alignedStart);
      writeRange(stream, Disk.OpenMode.CREATE_DIRECT, bufferOffset, alignedStart, alignedEnd);
      start = alignedEnd;
    }
    writeRange(stream, Disk.OpenMode.CREATE, bufferOffset, start, end);
  }

  private void writeRange(
      StoredStream stream, Disk.OpenMode mode, long bufferOffset, int start, int end)
      throws IOException {
    if (start < end) {
      try (DiskFile file = disk.open(stream.getDataFileName(), mode)) {
        file.write(buffer.slice(start, end - start), bufferOffset + start);
      }
    }
  }

  private void writeIndex(StoredStream stream, CachedBlocks.Selection selection)
      throws IOException {
    StreamIndex.Entries entries =
        new StreamIndex.Entries(stream.writtenBytes, config.indexIntervalBytes());
    for (int i = selection.start(); i < selection.end(); i++) {
      entries.addBlock(
          selection.blocks().getPreviousPosition(i), selection.blocks().getSizeBytes(i));
    }
    entries.write(disk, stream);
  }

  static IllegalStateException createEvictionError(StoredStream stream) {
    return new IllegalStateException(
        "unwritten blocks of " + stream.getDataFileName() + " have left the tail cache");
  }
}
