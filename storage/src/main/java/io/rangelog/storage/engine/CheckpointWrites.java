package io.rangelog.storage.engine;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.Manifest;
import io.rangelog.storage.stream.CompactStream;
import io.rangelog.storage.stream.StoredStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The writes that make one checkpoint durable. Replacing the manifest commits them. */
final class CheckpointWrites {
  /** Bounds the open files and threads of one round of concurrent fsyncs. */
  private static final int MAX_CONCURRENT_SYNC_COUNT = 32;

  /** A commit queues behind the fsyncs in progress, so there are few while the log has room. */
  private static final int BACKGROUND_SYNC_COUNT = 2;

  /** Without the manifest, neither the log nor the state files can be used. */
  private static final int MANIFEST_COPY_COUNT = 2;

  private final Manifest header;
  private final List<CatalogEntry> deletions;
  private final List<StreamChange> streamChanges;
  private final List<EntryFile.Append> stateAppends;
  private final List<String> obsoleteFileNames;
  private EntryFile.@Nullable Append catalogAppend;

  /** A stream, and its state at the checkpoint's group. */
  record StreamChange(StoredStream stream, CatalogEntry entry, long metadataVersion) {}

  CheckpointWrites(
      Manifest header,
      List<CatalogEntry> deletions,
      List<StreamChange> streamChanges,
      List<EntryFile.Append> stateAppends,
      List<String> obsoleteFileNames) {
    this.header = header;
    this.deletions = deletions;
    this.streamChanges = streamChanges;
    this.stateAppends = stateAppends;
    this.obsoleteFileNames = new ArrayList<>(obsoleteFileNames);
  }

  long getGroupNumber() {
    return header.getGroupNumber();
  }

  /** Blocks until the checkpoint is durable. Its blocks must be flushed. It may be repeated. */
  void write(Disk disk, StreamCatalog catalog, FileNames fileNames, BooleanSupplier isUrgent)
      throws IOException {
    if (catalogAppend == null) {
      syncFiles(disk, listGrownStreamFiles(catalog), isUrgent);
      long previousNumber = catalog.getExtent().getFileNumber();
      deleteDiscardedFiles(disk);
      catalogAppend = catalog.applyChanges(listCatalogChanges());
      if (catalog.getExtent().getFileNumber() != previousNumber) {
        obsoleteFileNames.add(FileNames.getCatalogName(previousNumber));
      }
    }
    Manifest manifest =
        header.toBuilder()
            .setCatalog(catalog.getExtent())
            .setNextFileNumber(fileNames.getNextNumber())
            .build();
    List<EntryFile.Append> appends = new ArrayList<>(stateAppends);
    appends.add(catalogAppend);
    appends.add(
        new EntryFile.Append(
            FileNames.NEXT_MANIFEST,
            0,
            Collections.nCopies(MANIFEST_COPY_COUNT, manifest.toByteString())));
    // A longer file from an interrupted checkpoint would leave bytes after the entry.
    disk.delete(FileNames.NEXT_MANIFEST);
    for (EntryFile.Append append : appends) {
      append.write(disk);
    }
    syncFiles(disk, appends.stream().map(EntryFile.Append::fileName).toList(), isUrgent);
    // The names of new files must be durable before a manifest that needs them.
    disk.syncDirectory();
    disk.rename(FileNames.NEXT_MANIFEST, FileNames.MANIFEST);
    disk.syncDirectory();
    for (String name : obsoleteFileNames) {
      disk.delete(name);
    }
  }

  /** Tells the streams that this checkpoint is durable. */
  void markStreamsCheckpointed(StreamCatalog catalog) {
    for (StreamChange change : streamChanges) {
      CompactStream entry =
          Objects.requireNonNull(catalog.findStream(change.entry().getStreamId()));
      change.stream().markCheckpointed(entry, change.metadataVersion());
    }
  }

  private List<String> listGrownStreamFiles(StreamCatalog catalog) {
    List<String> names = new ArrayList<>();
    for (StreamChange change : streamChanges) {
      CatalogEntry previous = catalog.getEntry(change.entry().getStreamId());
      // A salvaged file may have been cut and written again, up to its previous size.
      if (previous == null
          || change.entry().getDamaged()
          || previous.getFileNumber() != change.entry().getFileNumber()
          || previous.getSizeBytes() != change.entry().getSizeBytes()) {
        names.add(change.stream().getDataFileName());
        names.add(change.stream().getIndexFileName());
      }
    }
    return names;
  }

  /**
   * A stream that was deleted during the checkpoint was not flushed or synced. Its file must not
   * survive a crash beside a catalog entry that counts those blocks.
   */
  private void deleteDiscardedFiles(Disk disk) throws IOException {
    List<StoredStream> discardedStreams =
        streamChanges.stream().map(StreamChange::stream).filter(StoredStream::isDiscarded).toList();
    for (StoredStream stream : discardedStreams) {
      stream.deleteFiles(disk);
    }
    if (!discardedStreams.isEmpty()) {
      disk.syncDirectory();
    }
  }

  private List<CatalogEntry> listCatalogChanges() {
    List<CatalogEntry> changes = new ArrayList<>(deletions);
    streamChanges.forEach(change -> changes.add(change.entry()));
    return changes;
  }

  /** Skips missing files: a stream may be empty, too small for an index, or deleted meanwhile. */
  private static void syncFiles(Disk disk, List<String> names, BooleanSupplier isUrgent)
      throws IOException {
    List<DiskFile> files = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      DiskFile file = openIfExists(disk, names.get(i));
      if (file != null) {
        files.add(file);
      }
      int maxCount = isUrgent.getAsBoolean() ? MAX_CONCURRENT_SYNC_COUNT : BACKGROUND_SYNC_COUNT;
      if (files.size() >= maxCount || i == names.size() - 1) {
        disk.syncFiles(files);
        while (!files.isEmpty()) {
          files.removeLast().close();
        }
      }
    }
  }

  private static @Nullable DiskFile openIfExists(Disk disk, String name) throws IOException {
    try {
      return disk.open(name, Disk.OpenMode.EXISTING);
    } catch (NoSuchFileException e) {
      return null;
    }
  }
}
