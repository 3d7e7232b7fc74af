package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.FrameType;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteBuffer;

/** An encoded delivery, whose payload is {@code header} followed by {@code body}. */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record DeliveryFrame(
    FrameType type, byte[] header, SharedBuffer body, int recordCount, int uncompressedBytes)
    implements OutgoingDelivery {
  DeliveryFrame(byte[] header, SharedBuffer body, int recordCount) {
    this(FrameType.DELIVERY, header, body, recordCount, header.length + body.getSizeBytes());
  }

  int getSizeBytes() {
    return header.length + body.getSizeBytes();
  }

  @Override
  public void writePayload(ByteBuffer target) {
    target.put(header).put(body.createView());
  }

  @Override
  public DeliveryFrame toFrame() {
    return this;
  }

  @Override
  public void release() {
    body.release();
  }
}
