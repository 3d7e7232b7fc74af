package io.rangelog.storage.engine;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The range of a file whose read has failed {@link LogStorage#open}. Recovery never takes such
 * bytes for damage, because they may be intact. All methods block.
 */
public final class UnreadableRange {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableRange.class);

  private final Disk disk;
  private final String fileName;
  private final long offsetBytes;
  private final int sizeBytes;
  private final ByteBuffer sector;

  public UnreadableRange(Disk disk, String fileName, long offsetBytes, int sizeBytes) {
    this.disk = disk;
    this.fileName = fileName;
    this.offsetBytes = offsetBytes;
    this.sizeBytes = sizeBytes;
    this.sector = disk.allocateBuffer(disk.getAlignmentBytes());
  }

  /** Reads the range again, and returns the offsets of the sectors that still fail. */
  public List<Long> listUnreadableOffsets() throws IOException {
    List<Long> offsets = new ArrayList<>();
    try (DiskFile file = disk.open(fileName, Disk.OpenMode.EXISTING_DIRECT)) {
      long startOffset = offsetBytes - offsetBytes % sector.capacity();
      long endOffset = offsetBytes + sizeBytes;
      for (long offset = startOffset; offset < endOffset; offset += sector.capacity()) {
        if (!Sectors.tryRead(file, sector.clear(), offset)) {
          offsets.add(offset);
        }
      }
    }
    return offsets;
  }

  /**
   * Overwrites the sectors that still fail with zeros, which the next recovery handles like any
   * damage. Other disks must hold their data, or an operator must have given it up.
   *
   * @return the offsets of the erased sectors
   * @throws IOException also if a sector is unreadable after its write
   */
  public List<Long> eraseSectors() throws IOException {
    List<Long> offsets = listUnreadableOffsets();
    if (offsets.isEmpty()) {
      return offsets;
    }
    if (disk.isShared(fileName)) {
      throw new IOException(
          fileName
              + " is unreadable, and a repair would change its other hard link; delete that link");
    }
    LOGGER.error(
        "Overwriting the unreadable sectors at offsets {} of {} with zeros", offsets, fileName);
    // Recovery does not read all blocks, so it would not find these zeros.
    if (FileNames.STREAM_DATA.matcher(fileName).matches()) {
      GapMarkers.createMarker(disk, fileName);
    }
    ByteBuffer zeros = disk.allocateBuffer(sector.capacity());
    try (DiskFile file = disk.open(fileName, Disk.OpenMode.EXISTING_DIRECT)) {
      for (long offset : offsets) {
        file.write(zeros.clear(), offset);
        disk.syncFiles(List.of(file));
        file.read(sector.clear(), offset);
      }
    }
    return offsets;
  }
}
