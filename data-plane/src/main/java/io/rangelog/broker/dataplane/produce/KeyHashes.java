package io.rangelog.broker.dataplane.produce;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The key hashes of a well-formed produce request, in the order of its records. */
public final class KeyHashes {
  /** For a smaller request, a second pass costs more than it saves the data loop. */
  private static final int MIN_PAYLOAD_BYTES = 4 << 10;

  /** Bounds the hashes to a quarter of the request's size. */
  private static final int MIN_MEAN_RECORD_BYTES = 4 * Long.BYTES;

  private long[] hashes = new long[MIN_PAYLOAD_BYTES / MIN_MEAN_RECORD_BYTES];
  private int recordCount;

  private KeyHashes() {}

  /** Runs on an I/O loop, as a {@link io.rangelog.runtime.bridge.FrameParser}. */
  public static @Nullable KeyHashes parseFrame(FrameType type, byte[] payload) {
    if (type != FrameType.PRODUCE || payload.length < MIN_PAYLOAD_BYTES) {
      return null;
    }
    int maxRecordCount = payload.length / MIN_MEAN_RECORD_BYTES;
    KeyHashes result = new KeyHashes();
    ProduceRequest request = new ProduceRequest(payload);
    while (request.hasNextSection()) {
      request.readSection();
      while (request.readRecord()) {
        if (result.recordCount == maxRecordCount) {
          return null;
        }
        if (result.recordCount == result.hashes.length) {
          result.hashes =
              Arrays.copyOf(result.hashes, Math.min(maxRecordCount, 2 * result.recordCount));
        }
        result.hashes[result.recordCount++] = request.getRecord().computeKeyHash();
      }
    }
    return result;
  }

  int getRecordCount() {
    return recordCount;
  }

  long getKeyHash(int recordIndex) {
    return hashes[recordIndex];
  }

  long getHeapBytes() {
    return (long) hashes.length * Long.BYTES;
  }
}
