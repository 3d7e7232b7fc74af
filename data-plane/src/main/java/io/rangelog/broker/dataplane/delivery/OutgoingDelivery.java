package io.rangelog.broker.dataplane.delivery;

import java.nio.ByteBuffer;

/** A delivery that a session can be sent, by itself or in a {@link SessionBatch}. */
sealed interface OutgoingDelivery permits DeliveryFrame, SelectedRecords {
  int recordCount();

  /** Returns what the delivery takes of a consumer's memory, and so of its credit. */
  int uncompressedBytes();

  /** Writes the payload of {@link #toFrame}. */
  void writePayload(ByteBuffer target);

  /** Returns the delivery as a frame, which takes over the caller's reference. */
  DeliveryFrame toFrame();

  void release();
}
