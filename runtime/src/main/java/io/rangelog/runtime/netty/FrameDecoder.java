package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Incrementally decodes one direction of a connection. Payload bytes go from the socket buffer
 * directly into the array that the handler receives.
 */
final class FrameDecoder {
  static final int HEADER_BYTES = Integer.BYTES + 1;

  /** An incomplete payload occupies at most this multiple of its received bytes. */
  private static final int MAX_ALLOCATION_FACTOR = 16;

  private static final byte[] EMPTY = new byte[0];

  private int magicByteCount;
  private int maxPayloadBytes = Handshake.MAX_PAYLOAD_BYTES;
  private int maxLaterPayloadBytes = Limits.MAX_FRAME_BYTES;
  private long header;
  private int headerByteCount;
  private @Nullable FrameType type;
  private int payloadLength;
  private volatile byte[] partialPayload = EMPTY;
  private volatile boolean isAbandoned;
  private byte[] completePayload = EMPTY;
  private int payloadByteCount;
  private boolean isPreallocating = true;

  static ByteBuf writeHeader(ByteBuf output, FrameType type, int payloadLength) {
    return output.writeInt(payloadLength).writeByte(type.getCode());
  }

  /** Consumes {@code input} up to the next frame's payload, and returns whether it got that far. */
  boolean readHeader(ByteBuf input) {
    return type != null || (readMagic(input) && readLengthAndType(input));
  }

  /**
   * Consumes {@code input} up to the end of the next frame.
   *
   * @return the type of the completed frame, after which the caller calls {@link #takePayload}; or
   *     null if {@code input} is exhausted
   */
  @Nullable FrameType readFrame(ByteBuf input) {
    if (!readHeader(input)) {
      return null;
    }
    byte[] payload = partialPayload;
    // This check follows the read above, so payload has all earlier bytes.
    if (isAbandoned) {
      partialPayload = EMPTY;
      input.skipBytes(input.readableBytes());
      return null;
    }
    int copiedBytes = Math.min(input.readableBytes(), payloadLength - payloadByteCount);
    int receivedBytes = payloadByteCount + copiedBytes;
    if (receivedBytes > payload.length) {
      int capacity =
          isPreallocating
              ? receivedBytes * MAX_ALLOCATION_FACTOR
              : Math.max(receivedBytes, 2 * payload.length);
      payload = Arrays.copyOf(payload, Math.min(payloadLength, capacity));
    }
    input.readBytes(payload, payloadByteCount, copiedBytes);
    payloadByteCount = receivedBytes;
    if (receivedBytes < payloadLength) {
      partialPayload = payload;
      return null;
    }
    completePayload = payload;
    if (receivedBytes > copiedBytes) {
      partialPayload = EMPTY;
    }
    return type;
  }

  /** Frees the incomplete frame at once, and discards later input. Any thread may call this. */
  void abandonInput() {
    isAbandoned = true;
    partialPayload = EMPTY;
  }

  /** Lowers the limit on frames after the handshake. */
  void setMaxPayloadBytes(int sizeBytes) {
    maxPayloadBytes = sizeBytes;
    maxLaterPayloadBytes = sizeBytes;
  }

  /** Sets whether an incomplete payload may occupy more than twice its received bytes. */
  void setPreallocating(boolean preallocating) {
    isPreallocating = preallocating;
  }

  /** Returns the declared length of the incomplete frame, or 0. */
  int getIncompletePayloadLength() {
    return type == null ? 0 : payloadLength;
  }

  /** Returns the payload bytes of the incomplete frame that have arrived. */
  int getReceivedPayloadBytes() {
    return payloadByteCount;
  }

  /** Returns the memory that the incomplete frame occupies. */
  int getBufferedBytes() {
    return partialPayload.length;
  }

  byte[] takePayload() {
    byte[] payload = completePayload;
    completePayload = EMPTY;
    payloadByteCount = 0;
    type = null;
    // The first frame is the handshake.
    maxPayloadBytes = maxLaterPayloadBytes;
    return payload;
  }

  private boolean readMagic(ByteBuf input) {
    while (magicByteCount < Integer.BYTES && input.isReadable()) {
      magicByteCount++;
      if (input.readByte() != (byte) (Handshake.MAGIC >>> (Integer.SIZE - 8 * magicByteCount))) {
        throw new MalformedDataException("the peer does not use the Rangelog protocol");
      }
    }
    return magicByteCount == Integer.BYTES;
  }

  private boolean readLengthAndType(ByteBuf input) {
    while (headerByteCount < HEADER_BYTES) {
      if (!input.isReadable()) {
        return false;
      }
      header = header << 8 | input.readUnsignedByte();
      headerByteCount++;
    }
    long declaredLength = header >>> 8;
    if (declaredLength > maxPayloadBytes) {
      throw new MalformedDataException(
          "frame length " + declaredLength + " exceeds the limit of " + maxPayloadBytes + " bytes");
    }
    type = FrameType.fromCode((byte) header);
    payloadLength = (int) declaredLength;
    header = 0;
    headerByteCount = 0;
    return true;
  }
}
