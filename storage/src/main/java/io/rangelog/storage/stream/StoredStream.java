package io.rangelog.storage.stream;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.runtime.Disk;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.proto.CatalogEntry;
import java.io.IOException;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One stream from its creation to its deletion; creating it again gives it a new file number. Its
 * blocks pass through three stages, each advanced by one thread at a time: appended, durable in the
 * write-ahead log, and written to the data file and its index. A block that its group writes
 * through is in the data file early, and the last stage only indexes it.
 */
public final class StoredStream {
  // Indexes into durableEnd. A disk thread writes them for each block, so the unused elements keep
  // them off the cache lines that the data loop reads for each block.
  private static final int DURABLE_BYTES = 7;
  private static final int DURABLE_RECORD_POSITION = 8;
  private static final int DURABLE_POSITION = 9;
  private static final int DURABLE_MARKER_BYTES = 10;
  private static final int DURABLE_END_LENGTH = 18;

  private final long streamId;
  private final long fileNumber;
  private boolean damaged;

  // Appended. The data loop writes these.
  volatile CachedBlocks cachedBlocks;
  long appendedBytes;
  long appendedMarkerBytes;
  long appendedRecordPosition;
  private ByteString appendedMetadata;
  private long metadataVersion;

  /** Counts the verifications and overwrites in progress, which keep the stream loaded. */
  int pinCount;

  // Durable. The log's listener writes these.
  private ByteString metadata;
  private int sharedMetadataBytes;
  private long durableMetadataVersion;
  private final AtomicLongArray durableEnd = new AtomicLongArray(DURABLE_END_LENGTH);
  private boolean changed;

  /** The data file is durable through this position, because a durable group wrote through. */
  volatile long syncedPosition;

  private volatile boolean checkpointed;
  private volatile @Nullable CheckpointedState checkpointedState;

  /** Is held to write or delete the data file. A commit only tries it, and so never waits. */
  final ReentrantLock fileLock = new ReentrantLock();

  // Written. The holder of the file lock writes these.
  volatile long writtenBytes;
  volatile long writtenPosition;
  BlockBoundary writeThroughEnd = BlockBoundary.START;

  /** Set before the files are deleted. */
  volatile boolean discarded;

  private record CheckpointedState(CompactStream entry, long metadataVersion) {}

  /** The data file must hold all blocks that {@code entry} counts. */
  StoredStream(CatalogEntry entry) {
    this.streamId = entry.getStreamId();
    this.fileNumber = entry.getFileNumber();
    this.damaged = entry.getDamaged();
    this.cachedBlocks = new CachedBlocks(entry.getLastPosition(), 0);
    this.metadata = entry.getMetadata();
    this.appendedMetadata = metadata;
    this.appendedRecordPosition = entry.getLastRecordPosition();
    this.sharedMetadataBytes = entry.getSharedMetadataBytes();
    this.appendedBytes = entry.getSizeBytes();
    this.appendedMarkerBytes = entry.getMarkerSizeBytes();
    durableEnd.setRelease(DURABLE_MARKER_BYTES, entry.getMarkerSizeBytes());
    setDurableEnd(entry.getSizeBytes(), entry.getLastRecordPosition(), entry.getLastPosition());
    this.checkpointed = entry.getSizeBytes() > 0;
    this.writtenBytes = entry.getSizeBytes();
    this.writtenPosition = entry.getLastPosition();
  }

  public long getStreamId() {
    return streamId;
  }

  public long getFileNumber() {
    return fileNumber;
  }

  public String getDataFileName() {
    return getDataFileName(streamId, fileNumber);
  }

  static String getDataFileName(long streamId, long fileNumber) {
    return getFileName(streamId, fileNumber, ".data");
  }

  public String getIndexFileName() {
    return getFileName(streamId, fileNumber, ".index");
  }

  String getKeyIndexFileName() {
    return getFileName(streamId, fileNumber, ".keys");
  }

  /** Returns the last position of the last appended block, or 0. */
  public long getLastPosition() {
    CachedBlocks blocks = cachedBlocks;
    return blocks.getPreviousPosition(blocks.getCount());
  }

  /** Returns the size of the appended blocks. Called on the data loop. */
  public long getSizeBytes() {
    return appendedBytes;
  }

  public boolean isDiscarded() {
    return discarded;
  }

  /** Returns whether a durable checkpoint counts at least one block of the data file. */
  public boolean isCheckpointed() {
    return checkpointed;
  }

  /** Records that a durable checkpoint has {@code entry}, with that version of the metadata. */
  public void markCheckpointed(CompactStream entry, long checkpointedMetadataVersion) {
    checkpointed = entry.getSizeBytes() > 0;
    checkpointedState = new CheckpointedState(entry, checkpointedMetadataVersion);
  }

  /** Returns null unless a checkpoint has all writes, so that no disk work refers to the stream. */
  @Nullable CompactStream findCurrentCheckpoint() {
    CheckpointedState state = checkpointedState;
    return state != null
            && state.metadataVersion() == metadataVersion
            && state.entry().getLastPosition() == getLastPosition()
        ? state.entry()
        : null;
  }

  /** Returns whether the next checkpoint lists the stream already. */
  public boolean isChanged() {
    return changed;
  }

  public void setChanged(boolean value) {
    changed = value;
  }

  public void setSyncedPosition(long position) {
    syncedPosition = position;
  }

  /** Records, during recovery, that blocks may be missing. */
  public void markDamaged() {
    damaged = true;
    checkpointedState = null;
  }

  /** Each call is followed by one of {@link #setDurableMetadata}. */
  public void onMetadataAppended(ByteString newMetadata) {
    appendedMetadata = newMetadata;
    metadataVersion++;
  }

  public void setDurableMetadata(ByteString newMetadata, int sharedBytes) {
    metadata = newMetadata;
    sharedMetadataBytes = sharedBytes;
    durableMetadataVersion++;
  }

  public long getDurableMetadataVersion() {
    return durableMetadataVersion;
  }

  /** Returns the appended state. Called on the data loop. */
  RecoveredStream describeStream() {
    return new RecoveredStream(
        streamId,
        appendedMetadata,
        getLastPosition(),
        appendedRecordPosition,
        appendedBytes,
        appendedMarkerBytes,
        damaged);
  }

  /** Returns the durable state. */
  public CatalogEntry createCatalogEntry() {
    return CatalogEntry.newBuilder()
        .setStreamId(streamId)
        .setFileNumber(fileNumber)
        .setMetadata(metadata)
        .setSharedMetadataBytes(sharedMetadataBytes)
        .setSizeBytes(durableEnd.get(DURABLE_BYTES))
        .setMarkerSizeBytes(durableEnd.get(DURABLE_MARKER_BYTES))
        .setLastPosition(getDurablePosition())
        .setLastRecordPosition(durableEnd.get(DURABLE_RECORD_POSITION))
        .setDamaged(damaged)
        .build();
  }

  /** Deletes the files of a discarded stream, after any running write of the data file. */
  public void deleteFiles(Disk disk) throws IOException {
    fileLock.lock();
    try {
      disk.delete(getDataFileName());
      disk.delete(getIndexFileName());
      disk.delete(getKeyIndexFileName());
    } finally {
      fileLock.unlock();
    }
  }

  /** Advances all three stages to {@code end}. Every appended block must be written. */
  void skipTo(BlockBoundary end, long lastRecordPosition) {
    cachedBlocks = new CachedBlocks(end.position(), 0);
    appendedBytes = end.offsetBytes();
    appendedRecordPosition = lastRecordPosition;
    setDurableEnd(end.offsetBytes(), lastRecordPosition, end.position());
    writtenBytes = end.offsetBytes();
    writtenPosition = end.position();
  }

  void addDurableBlock(Block block) {
    if (block.getRecordCount() == 0) {
      durableEnd.addAndGet(DURABLE_MARKER_BYTES, block.getSizeBytes());
    }
    setDurableEnd(
        durableEnd.get(DURABLE_BYTES) + block.getSizeBytes(),
        block.getLastRecordPosition(),
        block.getLastPosition());
  }

  long getDurablePosition() {
    return durableEnd.get(DURABLE_POSITION);
  }

  private void setDurableEnd(long sizeBytes, long recordPosition, long position) {
    durableEnd.setRelease(DURABLE_BYTES, sizeBytes);
    durableEnd.setRelease(DURABLE_RECORD_POSITION, recordPosition);
    durableEnd.setRelease(DURABLE_POSITION, position);
  }

  private static String getFileName(long streamId, long fileNumber, String suffix) {
    return "stream-" + HexFormat.of().toHexDigits(streamId) + "-" + fileNumber + suffix;
  }
}
