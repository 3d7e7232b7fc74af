package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.Sectors;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Writes verified blocks over their earlier copies. An unreadable sector can only be written whole,
 * and its bytes may be intact, so it is written only once all of its blocks are known.
 */
final class BlockOverwriter {
  private final StorageConfig config;
  private final Disk disk;
  private final TailCache cache;

  BlockOverwriter(StorageConfig config, Disk disk, TailCache cache) {
    this.config = config;
    this.disk = disk;
    this.cache = cache;
  }

  /** Implements {@code Storage.overwriteBlocks}. The caller holds the stream's file lock. */
  BlockBoundary overwriteBlocks(
      StoredStream stream, BlockBoundary start, List<Block> blocks, long endPosition)
      throws IOException {
    WireWriter bytes = new WireWriter();
    long lastPosition = start.position();
    for (Block block : blocks) {
      if (start.offsetBytes() + bytes.getSize() + block.getSizeBytes() > stream.writtenBytes) {
        break;
      }
      bytes.writeBytes(block.getArray(), block.getOffset(), block.getSizeBytes());
      lastPosition = block.getLastPosition();
    }
    long unwrittenOffset;
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.CREATE)) {
      boolean isLast = lastPosition >= Math.min(endPosition, stream.writtenPosition);
      unwrittenOffset = writeBytes(stream, file, start.offsetBytes(), bytes, isLast);
      disk.syncFiles(List.of(file));
    }
    // The file may have been missing.
    disk.syncDirectory();
    return unwrittenOffset < start.offsetBytes()
        ? StreamIndex.findScanStart(
            disk, stream, start.position(), unwrittenOffset, config.indexIntervalBytes())
        : start.skipBlocks(blocks, unwrittenOffset);
  }

  /**
   * Returns the offset of the unreadable sector that {@code bytes} cover only in part, or {@link
   * Sectors#NO_OFFSET}. {@code isLast} tells that no needed block of the file follows them.
   */
  private long writeBytes(
      StoredStream stream, DiskFile file, long offset, WireWriter bytes, boolean isLast)
      throws IOException {
    int sizeBytes = bytes.getSize();
    try {
      file.write(ByteBuffer.wrap(bytes.getArray(), 0, sizeBytes), offset);
      return Sectors.NO_OFFSET;
    } catch (DiskFullException e) {
      throw e;
    } catch (IOException e) {
      int sectorBytes = disk.getAlignmentBytes();
      long endOffset = offset + sizeBytes;
      if (offset % sectorBytes != 0 && !Sectors.isReadable(file, offset)) {
        return offset - offset % sectorBytes;
      }
      int tailBytes = (int) (endOffset % sectorBytes);
      if (tailBytes == 0 || Sectors.isReadable(file, endOffset - 1)) {
        throw e;
      }
      if (!isLast) {
        file.write(
            ByteBuffer.wrap(bytes.getArray(), 0, Math.max(0, sizeBytes - tailBytes)), offset);
        return endOffset - tailBytes;
      }
      ByteBuffer padded = ByteBuffer.allocate(sizeBytes + sectorBytes - tailBytes);
      padded.put(bytes.getArray(), 0, sizeBytes);
      if (endOffset == stream.writtenBytes) {
        copyUnwrittenBlocks(stream, padded);
      }
      file.write(padded.clear(), offset);
      return Sectors.NO_OFFSET;
    }
  }

  /** A group may have written these blocks through, so the file may hold their durable copy. */
  private void copyUnwrittenBlocks(StoredStream stream, ByteBuffer target) {
    CachedBlocks blocks = stream.cachedBlocks;
    CachedBlocks.Selection selection =
        blocks.select(stream.writtenPosition, Long.MAX_VALUE, target.remaining());
    if (selection == null) {
      return;
    }
    for (int i = selection.start(); i < selection.end(); i++) {
      int length = Math.min(target.remaining(), blocks.getSizeBytes(i));
      if (!cache.copy(blocks.getAddress(i), length, target)) {
        throw StreamFileWriter.createEvictionError(stream);
      }
    }
  }
}
