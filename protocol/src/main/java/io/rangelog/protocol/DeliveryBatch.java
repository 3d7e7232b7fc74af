package io.rangelog.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The DELIVERY_BATCH payload: consecutive deliveries of one session and one topic, compressed
 * together. Frames do not depend on each other, so any sessions with the same deliveries share one.
 *
 * <p>Layout: the varint size of the content, then the content in one or more zstd frames. The
 * content has a varint length and a {@link Delivery} payload for each delivery.
 *
 * <p>An instance builds payloads, and reuses its buffers.
 */
public final class DeliveryBatch {
  /** Bounds what one frame expands into. A larger delivery is sent uncompressed. */
  public static final int MAX_CONTENT_BYTES = 1 << 20;

  public static final int MAX_DELIVERY_BYTES = MAX_CONTENT_BYTES - WireWriter.MAX_VARINT_BYTES;

  /** Bounds the objects that one frame expands into. */
  public static final int MAX_DELIVERY_COUNT = 256;

  /** Bounds what a few received bytes can allocate. The sender pads a payload to stay within it. */
  private static final int MAX_COMPRESSION_RATIO = 1024;

  private final WireWriter content = new WireWriter();
  private final WireWriter payload = new WireWriter();

  /** Adds the delivery whose payload is {@code header} followed by {@code body}. */
  public void addDelivery(byte[] header, ByteBuffer body) {
    reserveDelivery(header.length + body.remaining()).put(header).put(body);
  }

  /** Adds a delivery, and returns its payload, which the caller must fill before the next call. */
  public ByteBuffer reserveDelivery(int sizeBytes) {
    content.writeVarint(sizeBytes).ensureCapacity(sizeBytes);
    content.advance(sizeBytes);
    return ByteBuffer.wrap(content.getArray(), content.getSize() - sizeBytes, sizeBytes);
  }

  /** Compresses and removes the added deliveries. The result is valid until the next call. */
  public WireWriter buildPayload() {
    return buildPayload(/* prefersSpeed= */ false);
  }

  /** With {@code prefersSpeed}, it takes two thirds of the time, for a third more bytes. */
  public WireWriter buildPayload(boolean prefersSpeed) {
    payload.clear();
    payload.writeVarint(content.getSize());
    if (prefersSpeed) {
      ZstdCodec.compressFast(content.getArray(), content.getSize(), payload);
    } else {
      ZstdCodec.compress(content.getArray(), content.getSize(), payload);
    }
    int missingBytes = content.getSize() / MAX_COMPRESSION_RATIO + 1 - payload.getSize();
    if (missingBytes > 0) {
      ZstdCodec.writePadding(missingBytes, payload);
    }
    content.clear();
    return payload;
  }

  static long computeMaxContentBytes(int payloadBytes) {
    return Math.min(MAX_CONTENT_BYTES, (long) payloadBytes * MAX_COMPRESSION_RATIO);
  }

  /** Returns the deliveries of {@code payload}, which share one array. */
  public static List<Delivery> readDeliveries(byte[] payload) {
    WireReader reader = new WireReader(payload);
    long contentBytes = reader.readVarint();
    long maxBytes = computeMaxContentBytes(payload.length);
    if (contentBytes < 1 || contentBytes > maxBytes) {
      throw new MalformedDataException(
          "delivery batch declares %d bytes, expected 1 to %d".formatted(contentBytes, maxBytes));
    }
    byte[] content = new byte[(int) contentBytes];
    ZstdCodec.decompress(payload, reader.getOffset(), reader.getRemaining(), content);
    List<Delivery> deliveries = new ArrayList<>();
    for (WireReader items = new WireReader(content); items.hasRemaining(); ) {
      if (deliveries.size() == MAX_DELIVERY_COUNT) {
        throw new MalformedDataException(
            "delivery batch has more than " + MAX_DELIVERY_COUNT + " deliveries");
      }
      int length = items.readCount();
      deliveries.add(new Delivery(content, items.skip(length), length));
    }
    return deliveries;
  }
}
