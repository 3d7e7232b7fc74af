package io.rangelog.storage.stream;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.storage.proto.CatalogEntry;
import java.util.HexFormat;

/**
 * One stream from its creation to its deletion; creating it again gives it a new file number. Its
 * blocks pass through three stages, each advanced by one thread at a time: appended, durable in the
 * write-ahead log, and written to the data file.
 */
public final class StoredStream {
  private final long streamId;
  private final long fileNumber;
  private boolean damaged;

  // Appended. The data loop writes these.
  volatile CachedBlocks cachedBlocks;

  // Durable. The log's listener writes these.
  private ByteString metadata;
  private long durableBytes;
  private long durableRecordPosition;
  volatile long durablePosition;

  // Written. The stream file writer writes these.
  volatile long writtenBytes;
  volatile long writtenPosition;

  /** Set before the files are deleted. */
  volatile boolean discarded;

  /** The data file must hold all blocks that {@code entry} counts. */
  StoredStream(CatalogEntry entry) {
    this.streamId = entry.getStreamId();
    this.fileNumber = entry.getFileNumber();
    this.damaged = entry.getDamaged();
    this.cachedBlocks = new CachedBlocks(entry.getLastPosition(), 0);
    this.metadata = entry.getMetadata();
    this.durableBytes = entry.getSizeBytes();
    this.durableRecordPosition = entry.getLastRecordPosition();
    this.durablePosition = entry.getLastPosition();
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
    return getFileName(".data");
  }

  public String getIndexFileName() {
    return getFileName(".index");
  }

  /** Returns the last position of the last appended block, or 0. */
  public long getLastPosition() {
    CachedBlocks blocks = cachedBlocks;
    return blocks.getPreviousPosition(blocks.getCount());
  }

  public boolean isDiscarded() {
    return discarded;
  }

  /** Records, during recovery, that blocks may be missing. */
  public void markDamaged() {
    damaged = true;
  }

  public void setDurableMetadata(ByteString newMetadata) {
    metadata = newMetadata;
  }

  /** Returns the durable state. */
  public CatalogEntry createCatalogEntry() {
    return CatalogEntry.newBuilder()
        .setStreamId(streamId)
        .setFileNumber(fileNumber)
        .setMetadata(metadata)
        .setSizeBytes(durableBytes)
        .setLastPosition(durablePosition)
        .setLastRecordPosition(durableRecordPosition)
        .setDamaged(damaged)
        .build();
  }

  void addDurableBlock(Block block) {
    durableBytes += block.getSizeBytes();
    durableRecordPosition = block.getLastRecordPosition();
    durablePosition = block.getLastPosition();
  }

  private String getFileName(String suffix) {
    return "stream-" + HexFormat.of().toHexDigits(streamId) + "-" + fileNumber + suffix;
  }
}
