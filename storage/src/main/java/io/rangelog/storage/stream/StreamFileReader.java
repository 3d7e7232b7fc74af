package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.Verification;
import io.rangelog.storage.keyindex.BlockSpan;
import io.rangelog.storage.proto.CatalogEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking, verified reads of data files. They are direct: the kernel's read-ahead would queue
 * megabytes ahead of a commit, and the scrub has to see the device. One thread uses it at a time.
 */
final class StreamFileReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamFileReader.class);

  /** Exceeds a block of the default size limit plus one record of the maximum size. */
  private static final int MIN_UNVERIFIED_BYTES = 2 * Limits.MAX_RECORD_BYTES;

  private final StorageConfig config;
  private final Disk disk;
  private final DirectReader directReader;

  StreamFileReader(StorageConfig config, Disk disk, ReadErrorPolicy errorPolicy) {
    this.config = config;
    this.disk = disk;
    this.directReader = new DirectReader(config, disk, errorPolicy);
  }

  /**
   * Reads as {@code StreamReader.read} does, and stops at the first damaged block. The blocks are
   * valid until the next call of any method.
   */
  List<Block> read(
      StoredStream stream,
      long afterPosition,
      long throughPosition,
      int maxBytes,
      Consumer<BlockBoundary> onDamage) {
    List<Block> blocks = new ArrayList<>();
    long endOffset = stream.writtenBytes;
    int intervalBytes = config.indexIntervalBytes();
    BlockBoundary start =
        StreamIndex.findScanStart(disk, stream, afterPosition, endOffset, intervalBytes);
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING_DIRECT)) {
      long expectedBytes = maxBytes;
      if (throughPosition < stream.writtenPosition) {
        BlockBoundary end =
            StreamIndex.findScanStart(disk, stream, throughPosition, endOffset, intervalBytes);
        expectedBytes =
            Math.clamp(end.offsetBytes() - start.offsetBytes() + intervalBytes, 0, maxBytes);
      }
      int windowBytes =
          (int) Math.min(expectedBytes + intervalBytes, DirectReader.MAX_WINDOW_BYTES);
      BlockScanner scanner =
          new BlockScanner(
              directReader,
              file,
              stream.getStreamId(),
              start.offsetBytes(),
              endOffset,
              windowBytes);
      scanner.skipThrough(afterPosition);
      long position = afterPosition;
      int sizeBytes = 0;
      do {
        Block block = scanner.readBlockAfter(position);
        blocks.add(block);
        position = block.getLastPosition();
        sizeBytes += block.getSizeBytes();
      } while (position < throughPosition && sizeBytes < maxBytes && scanner.isNextBlockLoaded());
    } catch (IOException | MalformedDataException e) {
      if (!stream.discarded) {
        LOGGER.warn("Cannot read {}: {}", stream.getDataFileName(), e.toString());
        onDamage.accept(start);
      }
    }
    return blocks;
  }

  /** Returns a boundary at or shortly before the block after {@code position}. */
  BlockBoundary locateDamage(StoredStream stream, long position, MalformedDataException cause) {
    LOGGER.warn("Cannot read {}: {}", stream.getDataFileName(), cause.toString());
    return StreamIndex.findScanStart(
        disk, stream, position, stream.writtenBytes, config.indexIntervalBytes());
  }

  /**
   * Reads like {@link #read}, up to the size of an indexed span. Its offset spares a search of the
   * sparse index, but is only a hint.
   */
  List<Block> readSpan(StoredStream stream, BlockSpan span, Consumer<BlockBoundary> onDamage) {
    List<Block> blocks = new ArrayList<>();
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING_DIRECT)) {
      BlockScanner scanner =
          new BlockScanner(
              directReader,
              file,
              stream.getStreamId(),
              Math.min(span.offsetBytes(), stream.writtenBytes),
              stream.writtenBytes,
              Math.min(span.sizeBytes(), DirectReader.MAX_WINDOW_BYTES));
      long position = span.afterPosition();
      do {
        blocks.add(scanner.readBlockAfter(position));
        position = blocks.getLast().getLastPosition();
      } while (position < span.throughPosition() && scanner.isNextBlockLoaded());
    } catch (IOException | MalformedDataException e) {
      LOGGER.debug("No block of {} is at its hint: {}", stream.getDataFileName(), e.toString());
    }
    return blocks.isEmpty()
        ? read(stream, span.afterPosition(), span.throughPosition(), span.sizeBytes(), onDamage)
        : blocks;
  }

  byte[] readUnverifiedBlock(StoredStream stream, long offset) {
    if (offset < 0) {
      return new byte[0];
    }
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING_DIRECT)) {
      int sizeBytes =
          Block.wrap(directReader.readBytes(file, offset, Block.HEADER_BYTES), 0).getSizeBytes();
      // The size field may be damaged too.
      int length = Math.clamp(sizeBytes, MIN_UNVERIFIED_BYTES, Block.MAX_BYTES);
      return directReader.readBytes(
          file, offset, Math.clamp(stream.writtenBytes - offset, 0, length));
    } catch (IOException e) {
      return new byte[0];
    }
  }

  /** Verifies as {@code StreamRepair.verify} does. Only a failure to rewrite the index throws. */
  Verification verify(StoredStream stream, BlockBoundary start, boolean decompresses)
      throws IOException {
    long endOffset = stream.writtenBytes;
    if (start.offsetBytes() >= endOffset) {
      return new Verification(start, Verification.Next.NOTHING);
    }
    StreamIndex.Entries entries =
        new StreamIndex.Entries(start.offsetBytes(), config.indexIntervalBytes());
    BlockBoundary end = start;
    Verification.Next next;
    directReader.resetUnreadableOffset();
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING_DIRECT)) {
      BlockScanner scanner =
          new BlockScanner(
              directReader,
              file,
              stream.getStreamId(),
              start.offsetBytes(),
              endOffset,
              config.writeBufferBytes());
      do {
        Block block = scanner.readBlockAfter(end.position());
        // The checksum matches if the block has only zeros in that sector.
        if (directReader.getUnreadableOffset() < scanner.getOffset()) {
          throw new IOException("unreadable sector at " + directReader.getUnreadableOffset());
        }
        if (decompresses) {
          block.decompress();
        }
        entries.addBlock(end.position(), block.getSizeBytes());
        end = new BlockBoundary(scanner.getOffset(), block.getLastPosition());
      } while (scanner.isNextBlockLoaded()
          && end.offsetBytes() - start.offsetBytes() < config.writeBufferBytes());
      next =
          end.offsetBytes() < endOffset
              ? Verification.Next.UNVERIFIED_BLOCK
              : Verification.Next.NOTHING;
    } catch (IOException | MalformedDataException e) {
      next = Verification.Next.DAMAGED_BLOCK;
    }
    if (!entries.isStored(disk, stream)) {
      entries.write(disk, stream);
    }
    return new Verification(end, next);
  }

  /** Returns {@code start}, marked damaged and extended by the intact blocks that follow it. */
  CatalogEntry salvageBlocks(CatalogEntry start) throws IOException {
    CatalogEntry.Builder entry = start.toBuilder().setDamaged(true);
    String name = new StoredStream(start).getDataFileName();
    try (DiskFile file = disk.open(name, Disk.OpenMode.EXISTING_DIRECT)) {
      BlockScanner scanner =
          new BlockScanner(
              directReader,
              file,
              start.getStreamId(),
              start.getSizeBytes(),
              Long.MAX_VALUE,
              config.writeBufferBytes());
      while (scanner.getOffset() < file.getSizeBytes()) {
        Block block = scanner.readBlockAfter(entry.getLastPosition());
        entry.setSizeBytes(scanner.getOffset());
        if (block.getRecordCount() == 0) {
          entry.setMarkerSizeBytes(entry.getMarkerSizeBytes() + block.getSizeBytes());
        }
        entry.setLastPosition(block.getLastPosition());
        entry.setLastRecordPosition(block.getLastRecordPosition());
      }
    } catch (NoSuchFileException | MalformedDataException e) {
      LOGGER.debug("Keeping {} bytes of {}: {}", entry.getSizeBytes(), name, e.toString());
    }
    return entry.build();
  }
}
