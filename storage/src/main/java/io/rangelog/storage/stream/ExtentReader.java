package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.ErrorCorrection;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.BlockExtent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Reads, at start-up, the blocks that groups wrote through to data files. */
public final class ExtentReader {
  private final Disk disk;
  private final DirectReader reader;

  public ExtentReader(StorageConfig config, Disk disk) {
    this.disk = disk;
    this.reader = new DirectReader(config, disk, ReadErrorPolicy.THROW);
  }

  /** Returns the blocks of {@code extent}, or none if its damage cannot be corrected. */
  public List<Block> readBlocks(StoredStream stream, BlockExtent extent) throws IOException {
    byte[] bytes;
    // Past the page cache, which after a failed fsync may hold what the device lacks.
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING_DIRECT)) {
      if (extent.getOffsetBytes() < 0
          || extent.getSizeBytes() < 0
          || extent.getOffsetBytes() > file.getSizeBytes() - extent.getSizeBytes()) {
        return List.of();
      }
      bytes = reader.readBytes(file, extent.getOffsetBytes(), extent.getSizeBytes());
    } catch (NoSuchFileException e) {
      return List.of();
    }
    if (!matchesChecksum(bytes, extent) && !correctErrors(bytes, extent)) {
      return List.of();
    }
    List<Block> blocks = new ArrayList<>();
    for (WireReader blockReader = new WireReader(bytes); blockReader.hasRemaining(); ) {
      blocks.add(Block.read(blockReader));
    }
    return blocks;
  }

  /** Makes the data file durable. */
  public void syncFile(StoredStream stream) throws IOException {
    try (DiskFile file = disk.open(stream.getDataFileName(), Disk.OpenMode.EXISTING)) {
      disk.syncFiles(List.of(file));
    }
  }

  private static boolean correctErrors(byte[] bytes, BlockExtent extent) {
    ByteBuffer checkBytes = ByteBuffer.wrap(extent.getCheckBytes().toByteArray());
    return ErrorCorrection.correctErrors(ByteBuffer.wrap(bytes), checkBytes)
        && matchesChecksum(bytes, extent);
  }

  private static boolean matchesChecksum(byte[] bytes, BlockExtent extent) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue() == extent.getChecksum();
  }
}
