package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Messages;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.FileExtent;
import io.rangelog.storage.proto.Manifest;
import io.rangelog.storage.proto.StateFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the manifest, the catalog and the state files, which writes corrected entries back before a
 * second error in the same chunk makes them uncorrectable. It runs after each checkpoint and on its
 * queue, because checkpoints alone replace these files.
 */
final class EntryFileScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryFileScrubber.class);

  private final StorageConfig config;
  private final Disk disk;
  private long passEndNanos;

  /** The next state file of the manifest, or 0 between passes. */
  private int fileIndex;

  EntryFileScrubber(StorageConfig config, Disk disk) {
    this.config = config;
    this.disk = disk;
    this.passEndNanos = disk.getMonotonicNanos();
  }

  /** Continues a pass that is due, by about one second's worth of the scrub rate. */
  void scrubDueFiles() throws IOException {
    if (disk.getMonotonicNanos() - passEndNanos < config.scrubIntervalNanos()) {
      return;
    }
    List<ByteString> manifests = new ArrayList<>();
    scrubFile(FileNames.MANIFEST, EntryFile.WHOLE_FILE, manifests::add);
    if (manifests.isEmpty()) {
      return;
    }
    Manifest manifest = Messages.parse(Manifest.parser(), manifests.getFirst().toByteArray());
    long sizeBytes = 0;
    for (; fileIndex < manifest.getStateFilesCount(); fileIndex++) {
      if (sizeBytes >= config.scrubBytesPerSecond()) {
        return;
      }
      StateFile file = manifest.getStateFiles(fileIndex);
      FileExtent extent = file.getExtent();
      scrubExtent(FileNames.getStateFileName(file.getName(), extent.getFileNumber()), extent);
      sizeBytes += extent.getSizeBytes();
    }
    FileExtent catalog = manifest.getCatalog();
    scrubExtent(FileNames.getCatalogName(catalog.getFileNumber()), catalog);
    fileIndex = 0;
    passEndNanos = disk.getMonotonicNanos();
  }

  private void scrubExtent(String fileName, FileExtent extent) throws IOException {
    scrubFile(fileName, extent.getSizeBytes(), _ -> {});
  }

  /**
   * The running broker needs none of these bytes, so damage only warns of the next start. A failed
   * write or fsync of a correction throws, like any other.
   */
  private void scrubFile(String fileName, long sizeBytes, Consumer<ByteString> consumer)
      throws IOException {
    try {
      if (!EntryFile.scanEntries(disk, fileName, sizeBytes, consumer)) {
        LOGGER.error("{} has damage that cannot be corrected", fileName);
      }
    } catch (UnreadableFileException | DiskFullException e) {
      LOGGER.error("Cannot scrub {}: {}", fileName, e.toString());
    }
  }
}
