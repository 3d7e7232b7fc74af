package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.CatalogEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking, verified reads of data files. */
final class StreamFileReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamFileReader.class);
  private static final int MAX_READ_BYTES = 4 << 20;

  private final StorageConfig config;
  private final Disk disk;

  StreamFileReader(StorageConfig config, Disk disk) {
    this.config = config;
    this.disk = disk;
  }

  /** Reads as {@code Storage.read} does, and stops at the first damaged block. */
  List<Block> read(StoredStream stream, long afterPosition, long throughPosition, int maxBytes) {
    List<Block> blocks = new ArrayList<>();
    long endOffset = stream.writtenBytes;
    int intervalBytes = config.indexIntervalBytes();
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING)) {
      long offset =
          StreamIndex.findScanOffset(disk, stream, afterPosition, endOffset, intervalBytes);
      int windowBytes = Math.min(maxBytes, MAX_READ_BYTES) + intervalBytes;
      BlockScanner scanner =
          new BlockScanner(file, stream.getStreamId(), offset, endOffset, windowBytes);
      scanner.skipThrough(afterPosition);
      long position = afterPosition;
      int sizeBytes = 0;
      do {
        Block block = scanner.readBlock();
        // A damaged header may have made the scan skip the block that was asked for.
        if (block.getPreviousPosition() > position || block.getLastPosition() <= position) {
          throw new MalformedDataException("no block follows position " + position);
        }
        blocks.add(block);
        position = block.getLastPosition();
        sizeBytes += block.getSizeBytes();
      } while (position < throughPosition && sizeBytes < maxBytes && scanner.isNextBlockLoaded());
    } catch (IOException | MalformedDataException e) {
      if (!stream.discarded) {
        LOGGER.warn("Cannot read {}: {}", stream.getDataFileName(), e.toString());
      }
    }
    return blocks;
  }

  /** Returns whether the data file is at least as long as the stream's written blocks. */
  boolean isFileComplete(StoredStream stream) throws IOException {
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING)) {
      return file.getSizeBytes() >= stream.writtenBytes;
    } catch (NoSuchFileException e) {
      return stream.writtenBytes == 0;
    }
  }

  /** Returns {@code start}, marked damaged and extended by the intact blocks that follow it. */
  CatalogEntry salvageBlocks(CatalogEntry start) throws IOException {
    CatalogEntry.Builder entry = start.toBuilder().setDamaged(true);
    String name = new StoredStream(start).getDataFileName();
    try (DiskFile file = disk.open(name, Disk.OpenMode.EXISTING)) {
      BlockScanner scanner =
          new BlockScanner(
              file,
              start.getStreamId(),
              start.getSizeBytes(),
              Long.MAX_VALUE,
              config.writeBufferBytes());
      while (scanner.getOffset() < file.getSizeBytes()) {
        Block block = scanner.readBlock();
        if (block.getPreviousPosition() != entry.getLastPosition()) {
          throw new MalformedDataException("no block follows position " + entry.getLastPosition());
        }
        entry.setSizeBytes(scanner.getOffset());
        entry.setLastPosition(block.getLastPosition());
        entry.setLastRecordPosition(block.getLastRecordPosition());
      }
    } catch (NoSuchFileException | MalformedDataException e) {
      LOGGER.debug("Keeping {} bytes of {}: {}", entry.getSizeBytes(), name, e.toString());
    }
    return entry.build();
  }
}
