package io.rangelog.broker.delivery;

import io.rangelog.protocol.CompressedDelivery;
import io.rangelog.protocol.WireWriter;
import org.jspecify.annotations.Nullable;

/** An encoded delivery that subscribers share. It is compressed at most once, on first demand. */
final class DeliveryFrame {
  private final WireWriter payload;
  private final int recordCount;
  private @Nullable WireWriter compressedPayload;
  private boolean compressionAttempted;

  DeliveryFrame(WireWriter payload, int recordCount) {
    this.payload = payload;
    this.recordCount = recordCount;
  }

  WireWriter getPayload() {
    return payload;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns null if compression gains too little. */
  @Nullable WireWriter getCompressedPayload() {
    if (!compressionAttempted) {
      compressionAttempted = true;
      compressedPayload = CompressedDelivery.compressPayload(payload);
    }
    return compressedPayload;
  }
}
