package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * Compresses one response body. Each chunk is compressed by itself, because the 256 KiB of a
 * deflater must not stay allocated for each of thousands of idle streams.
 */
final class GzipEncoder {
  private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1};
  private static final int OUTPUT_STEP_BYTES = 4 << 10;

  /** The coding gzip, unless its weight is 0. */
  private static final Pattern ACCEPTS_GZIP =
      Pattern.compile("(?i)(?:^|,) *+gzip *+(?:$|,|; *+q=(?:1|0\\.0{0,2}[1-9]))");

  private final CRC32 checksum = new CRC32();
  private boolean hasHeader;
  private int level = Deflater.BEST_SPEED;

  /** Modulo 2^32, as in the trailer. */
  private int inputBytes;

  static boolean isAccepted(HttpRequest head) {
    return ACCEPTS_GZIP.matcher(head.headers().get(HttpHeaderNames.ACCEPT_ENCODING, "")).find();
  }

  /**
   * A disabled encoder stores the chunks, so that their length reveals nothing of their content.
   */
  void setEnabled(boolean isEnabled) {
    level = isEnabled ? Deflater.BEST_SPEED : Deflater.NO_COMPRESSION;
  }

  /** The peer can decompress all of {@code chunk} from the result. */
  ByteBuf compressChunk(ByteBuf chunk, boolean isLast) {
    ByteBuf output = Unpooled.buffer(OUTPUT_STEP_BYTES + chunk.readableBytes() / 4);
    if (!hasHeader) {
      hasHeader = true;
      output.writeBytes(HEADER);
    }
    checksum.update(chunk.nioBuffer());
    inputBytes += chunk.readableBytes();
    try (Deflater deflater = new Deflater(level, /* nowrap= */ true)) {
      deflater.setInput(chunk.nioBuffer());
      if (isLast) {
        deflater.finish();
      }
      do {
        output.ensureWritable(OUTPUT_STEP_BYTES / 2);
        int offset = output.writerIndex();
        output.writerIndex(
            offset
                + deflater.deflate(
                    output.array(), offset, output.writableBytes(), Deflater.SYNC_FLUSH));
      } while (isLast ? !deflater.finished() : !output.isWritable());
    }
    return isLast ? output.writeIntLE((int) checksum.getValue()).writeIntLE(inputBytes) : output;
  }
}
