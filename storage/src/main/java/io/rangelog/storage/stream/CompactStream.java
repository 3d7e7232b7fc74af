package io.rangelog.storage.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.proto.CatalogEntry;
import java.util.function.UnaryOperator;

/** An immutable {@link CatalogEntry} in the least memory, since a broker holds very many. */
public final class CompactStream {
  private final long streamId;
  private final long fileNumber;
  private final long sizeBytes;
  private final long markerSizeBytes;
  private final long lastPosition;
  private final long lastRecordPosition;
  private final boolean damaged;
  private final ByteString sharedMetadata;
  private final byte[] ownMetadata;

  /** {@code interner} returns the one instance of a shared prefix of the metadata. */
  public CompactStream(CatalogEntry entry, UnaryOperator<ByteString> interner) {
    ByteString metadata = entry.getMetadata();
    int sharedBytes = Math.clamp(entry.getSharedMetadataBytes(), 0, metadata.size());
    this.streamId = entry.getStreamId();
    this.fileNumber = entry.getFileNumber();
    this.sizeBytes = entry.getSizeBytes();
    this.markerSizeBytes = entry.getMarkerSizeBytes();
    this.lastPosition = entry.getLastPosition();
    this.lastRecordPosition = entry.getLastRecordPosition();
    this.damaged = entry.getDamaged();
    this.sharedMetadata = interner.apply(metadata.substring(0, sharedBytes));
    this.ownMetadata = metadata.substring(sharedBytes).toByteArray();
  }

  public long getStreamId() {
    return streamId;
  }

  public CatalogEntry createCatalogEntry() {
    return CatalogEntry.newBuilder()
        .setStreamId(streamId)
        .setFileNumber(fileNumber)
        .setMetadata(joinMetadata())
        .setSharedMetadataBytes(sharedMetadata.size())
        .setSizeBytes(sizeBytes)
        .setMarkerSizeBytes(markerSizeBytes)
        .setLastPosition(lastPosition)
        .setLastRecordPosition(lastRecordPosition)
        .setDamaged(damaged)
        .build();
  }

  RecoveredStream describeStream() {
    return new RecoveredStream(
        streamId,
        joinMetadata(),
        lastPosition,
        lastRecordPosition,
        sizeBytes,
        markerSizeBytes,
        damaged);
  }

  public String getDataFileName() {
    return StoredStream.getDataFileName(streamId, fileNumber);
  }

  public long getFileNumber() {
    return fileNumber;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public boolean isDamaged() {
    return damaged;
  }

  long getLastPosition() {
    return lastPosition;
  }

  private ByteString joinMetadata() {
    return sharedMetadata.concat(UnsafeByteOperations.unsafeWrap(ownMetadata));
  }
}
