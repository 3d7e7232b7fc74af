package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Copies durable blocks from the tail cache to data files, without syncing them. One thread uses it
 * at a time. A stream's written size advances only after success, so a write can be repeated.
 */
final class StreamFileWriter {
  private static final int MAX_SELECTION_BYTES = 1 << 30;

  private final StorageConfig config;
  private final Disk disk;
  private final TailCache cache;
  private final ByteBuffer buffer;

  StreamFileWriter(StorageConfig config, Disk disk, TailCache cache) {
    this.config = config;
    this.disk = disk;
    this.cache = cache;
    this.buffer = disk.allocateBuffer(config.writeBufferBytes());
  }

  void writeDurableBlocks(StoredStream stream) throws IOException {
    long durablePosition = stream.durablePosition;
    while (stream.writtenPosition < durablePosition) {
      CachedBlocks.Selection selection =
          stream.cachedBlocks.select(stream.writtenPosition, durablePosition, MAX_SELECTION_BYTES);
      if (selection == null) {
        throw createEvictionError(stream);
      }
      writeData(stream, selection);
      writeIndex(stream, selection);
      long writtenBytes = stream.writtenBytes + selection.sizeBytes();
      stream.writtenBytes = writtenBytes;
      stream.writtenPosition = selection.blocks().getPreviousPosition(selection.end());
    }
  }

  /** Writes and syncs blocks over their earlier copies. Intact bytes keep their values. */
  void overwriteBlocks(StoredStream stream, BlockBoundary start, List<Block> blocks)
      throws IOException {
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.CREATE)) {
      long offset = start.offsetBytes();
      for (Block block : blocks) {
        if (offset + block.getSizeBytes() > stream.writtenBytes) {
          break;
        }
        file.write(
            ByteBuffer.wrap(block.getArray(), block.getOffset(), block.getSizeBytes()), offset);
        offset += block.getSizeBytes();
      }
      disk.syncFiles(List.of(file));
    }
    // The file may have been missing.
    disk.syncDirectory();
  }

  private void writeData(StoredStream stream, CachedBlocks.Selection selection) throws IOException {
    // The buffer mirrors the file from an aligned offset, as direct I/O requires.
    int start = (int) (stream.writtenBytes % disk.getAlignmentBytes());
    long bufferOffset = stream.writtenBytes - start;
    buffer.clear().position(start);
    for (int i = selection.start(); i < selection.end(); i++) {
      long address = selection.blocks().getAddress(i);
      long endAddress = address + selection.blocks().getSizeBytes(i);
      while (address < endAddress) {
        int length = (int) Math.min(endAddress - address, buffer.remaining());
        if (!cache.copy(address, length, buffer)) {
          throw createEvictionError(stream);
        }
        address += length;
        if (!buffer.hasRemaining()) {
          writeBuffer(stream, bufferOffset, start, buffer.position());
          bufferOffset += buffer.capacity();
          start = 0;
          buffer.clear();
        }
      }
    }
    writeBuffer(stream, bufferOffset, start, buffer.position());
  }

  /**
   * Writes the whole sectors of a large range directly. Buffered, they would pile up until the next
   * checkpoint's fsync, whose burst would then delay the log.
   */
  private void writeBuffer(StoredStream stream, long bufferOffset, int start, int end)
      throws IOException {
    int alignmentBytes = disk.getAlignmentBytes();
    int alignedStart = Math.ceilDiv(start, alignmentBytes) * alignmentBytes;
    int alignedEnd = end - end % alignmentBytes;
    if (alignedEnd - alignedStart >= buffer.capacity() / 4) {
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

  private static IllegalStateException createEvictionError(StoredStream stream) {
    return new IllegalStateException(
        "unwritten blocks of " + stream.getDataFileName() + " have left the tail cache");
  }
}
