package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.Manifest;
import io.rangelog.storage.stream.StoredStream;
import io.rangelog.storage.stream.StreamFlusher;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The effects of the durable groups since the last checkpoint began. Recovery applies them on its
 * thread; afterwards the checkpointer's lock guards this object.
 */
final class DurableState {
  private final StreamFlusher flusher;
  private final StateFiles stateFiles;
  private final StreamCatalog catalog;
  private final FileNames fileNames = new FileNames();
  private final Set<StoredStream> changedStreams = new LinkedHashSet<>();
  private final List<StoredStream> deletedStreams = new ArrayList<>();
  private long extentBytes;
  private volatile boolean earlyCheckpointRequested;

  DurableState(StreamFlusher flusher) {
    this.flusher = flusher;
    this.stateFiles = new StateFiles(fileNames);
    this.catalog = new StreamCatalog(fileNames);
  }

  StreamFlusher getFlusher() {
    return flusher;
  }

  StateFiles getStateFiles() {
    return stateFiles;
  }

  StreamCatalog getCatalog() {
    return catalog;
  }

  FileNames getFileNames() {
    return fileNames;
  }

  List<StoredStream> getDeletedStreams() {
    return deletedStreams;
  }

  int getChangedStreamCount() {
    return changedStreams.size();
  }

  /** Returns the bytes that were written through, which a restart has to read. */
  long getExtentBytes() {
    return extentBytes;
  }

  boolean isEarlyCheckpointRequested() {
    return earlyCheckpointRequested;
  }

  /** Records that a stream cannot be written through before a checkpoint. Needs no lock. */
  void requestEarlyCheckpoint() {
    earlyCheckpointRequested = true;
  }

  /** Includes {@code stream} in the next checkpoint. */
  void markChanged(StoredStream stream) {
    if (!stream.isChanged()) {
      stream.setChanged(true);
      changedStreams.add(stream);
    }
  }

  void putStreamMetadata(StoredStream stream, ByteString metadata, int sharedBytes) {
    stream.setDurableMetadata(metadata, sharedBytes);
    markChanged(stream);
  }

  void appendBlock(StoredStream stream, Block block, long cacheAddress) {
    flusher.addDurableBlock(stream, block, cacheAddress);
    markChanged(stream);
  }

  void addExtent(StoredStream stream, long lastPosition, int sizeBytes) {
    stream.setSyncedPosition(lastPosition);
    addExtentBytes(sizeBytes);
  }

  void addExtentBytes(int sizeBytes) {
    extentBytes += sizeBytes;
  }

  void deleteStream(StoredStream stream) {
    changedStreams.remove(stream);
    deletedStreams.add(stream);
    flusher.discardFiles(stream);
  }

  /**
   * Takes the changes so far, at the boundary between two groups.
   *
   * @param header the manifest's identity, group number and epoch
   */
  CheckpointWrites takeCheckpoint(Manifest header) {
    List<CatalogEntry> deletions =
        deletedStreams.stream()
            .map(StoredStream::getStreamId)
            .map(id -> CatalogEntry.newBuilder().setStreamId(id).setDeleted(true).build())
            .toList();
    List<CheckpointWrites.StreamChange> changes =
        changedStreams.stream()
            .map(
                stream ->
                    new CheckpointWrites.StreamChange(
                        stream, stream.createCatalogEntry(), stream.getDurableMetadataVersion()))
            .toList();
    deletedStreams.clear();
    changedStreams.forEach(stream -> stream.setChanged(false));
    changedStreams.clear();
    extentBytes = 0;
    earlyCheckpointRequested = false;
    List<EntryFile.Append> stateAppends = stateFiles.takeAppends();
    Manifest manifest =
        header.toBuilder().clearStateFiles().addAllStateFiles(stateFiles.listFiles()).build();
    return new CheckpointWrites(
        manifest, deletions, changes, stateAppends, stateFiles.takeObsoleteFileNames());
  }
}
