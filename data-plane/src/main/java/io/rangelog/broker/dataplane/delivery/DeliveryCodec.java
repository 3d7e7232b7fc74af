package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.CompressedDelivery;
import io.rangelog.protocol.DeliveryBatch;
import io.rangelog.protocol.WireVersion;
import io.rangelog.runtime.ZstdSupport;

/** How deliveries are compressed (journal/compression.md). */
enum DeliveryCodec {
  NONE,
  LZ4,
  ZSTD;

  /** From this size, further deliveries add little to the ratio, and would prevent sharing. */
  private static final int MIN_UNBATCHED_BYTES = 16 << 10;

  static DeliveryCodec negotiateCodec(boolean acceptsCompression, int wireVersion) {
    if (!acceptsCompression) {
      return NONE;
    }
    if (wireVersion < WireVersion.V0_5) {
      return LZ4;
    }
    return ZstdSupport.isAvailable() ? ZSTD : NONE;
  }

  /** Returns whether a delivery is compressed by itself, so that its chunk can keep the result. */
  boolean compressesAlone(int sizeBytes) {
    return switch (this) {
      case NONE -> false;
      case LZ4 -> sizeBytes >= CompressedDelivery.MIN_PAYLOAD_BYTES;
      case ZSTD ->
          sizeBytes >= MIN_UNBATCHED_BYTES && sizeBytes <= DeliveryBatch.MAX_DELIVERY_BYTES;
    };
  }

  /** Returns whether a delivery is compressed with the others of its session and task. */
  boolean compressesInBatch(int sizeBytes) {
    return this == ZSTD && sizeBytes < MIN_UNBATCHED_BYTES;
  }
}
