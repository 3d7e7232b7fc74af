package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.BlockExtent;
import java.io.IOException;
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
    this.reader = new DirectReader(config, disk);
  }

  /** Returns the blocks of {@code extent}, or none if any of its bytes is missing or wrong. */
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
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    if ((int) checksum.getValue() != extent.getChecksum()) {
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
}
