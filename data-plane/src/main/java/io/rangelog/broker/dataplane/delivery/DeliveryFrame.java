package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.FrameType;
import io.rangelog.runtime.SharedBuffer;

/**
 * An encoded delivery, whose payload is {@code header} followed by {@code body}.
 *
 * @param uncompressedBytes what the frame takes of a consumer's memory, and so of its credit
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record DeliveryFrame(
    FrameType type, byte[] header, SharedBuffer body, int recordCount, int uncompressedBytes) {
  DeliveryFrame(byte[] header, SharedBuffer body, int recordCount) {
    this(FrameType.DELIVERY, header, body, recordCount, header.length + body.getSizeBytes());
  }

  int getSizeBytes() {
    return header.length + body.getSizeBytes();
  }

  void release() {
    body.release();
  }
}
