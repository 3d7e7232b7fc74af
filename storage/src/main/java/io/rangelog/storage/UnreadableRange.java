package io.rangelog.storage;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.UnreadableFileException;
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
  private final UnreadableFileException failure;
  private final ByteBuffer sector;

  public UnreadableRange(Disk disk, UnreadableFileException failure) {
    this.disk = disk;
    this.failure = failure;
    this.sector = disk.allocateBuffer(disk.getAlignmentBytes());
  }

  /** Reads the range again, and returns the offsets of the sectors that still fail. */
  public List<Long> listUnreadableOffsets() throws IOException {
    List<Long> offsets = new ArrayList<>();
    try (DiskFile file = disk.open(failure.getFileName(), Disk.OpenMode.EXISTING_DIRECT)) {
      long startOffset = failure.getOffsetBytes() - failure.getOffsetBytes() % sector.capacity();
      long endOffset = failure.getOffsetBytes() + failure.getSizeBytes();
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
   * damage. The caller must know that other disks hold their data.
   *
   * @throws IOException also if a sector is unreadable after its write
   */
  public void eraseSectors() throws IOException {
    String fileName = failure.getFileName();
    List<Long> offsets = listUnreadableOffsets();
    if (offsets.isEmpty()) {
      return;
    }
    if (disk.isShared(fileName)) {
      throw new IOException(
          fileName
              + " is unreadable, and a repair would change its other hard link; delete that link",
          failure);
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
  }
}
