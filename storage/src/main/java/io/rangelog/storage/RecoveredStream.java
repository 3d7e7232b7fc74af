package io.rangelog.storage;

import com.google.protobuf.ByteString;

/**
 * A stream as the storage holds it.
 *
 * @param metadata of a damaged stream, this may be outdated, or empty if it was lost
 * @param lastPosition of the last intact block, or 0
 * @param lastRecordPosition as in the header of that block, or 0
 * @param sizeBytes of the blocks through that one
 * @param markerSizeBytes the part of {@code sizeBytes} that is known to be in blocks without
 *     records
 * @param damaged whether blocks that were once durable may be missing
 */
public record RecoveredStream(
    long streamId,
    ByteString metadata,
    long lastPosition,
    long lastRecordPosition,
    long sizeBytes,
    long markerSizeBytes,
    boolean damaged) {}
