package io.rangelog.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Independent zstd frames of a fast level, each with a checksum. Thread-safe. The native contexts
 * are pooled, because one that belonged to a thread would leak when the thread ends.
 */
public final class ZstdCodec {
  /** The limit of one block of the format. */
  static final int MAX_UNCOMPRESSED_FRAME_BYTES = 128 << 10;

  private static final int LEVEL = 1;

  /** Omits the Huffman coding, which takes a third of the time, and half for a small frame. */
  private static final int FAST_LEVEL = -1;

  /** A table that fits the first cache level. The other level takes zstd's default, which is 0. */
  private static final int FAST_HASH_LOG = 11;

  private static final int MAX_SMALL_FRAME_BYTES = 4 << 10;
  private static final int FRAME_MAGIC = 0xfd2fb528;

  /** Declares a window of {@link #MAX_UNCOMPRESSED_FRAME_BYTES}. */
  private static final int WINDOW_DESCRIPTOR = 7 << 3;

  private static final int SKIPPABLE_FRAME_MAGIC = 0x184d2a50;

  /** A stack, so that the tables of the few contexts in use stay in the processor's caches. */
  private static final Queue<ZstdCompressCtx> COMPRESSORS =
      Collections.asLifoQueue(new ConcurrentLinkedDeque<>());

  /** A stack, so that a client with many threads keeps few contexts in use. */
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS =
      Collections.asLifoQueue(new ConcurrentLinkedDeque<>());

  private ZstdCodec() {}

  /** Appends the compressed form of the first {@code length} bytes of {@code source}. */
  public static void compress(byte[] source, int length, WireWriter target) {
    compress(source, 0, length, length <= MAX_SMALL_FRAME_BYTES ? FAST_LEVEL : LEVEL, target);
  }

  /** As {@link #compress}, for a frame whose time counts more than its size. */
  static void compressFast(byte[] source, int length, WireWriter target) {
    compress(source, 0, length, FAST_LEVEL, target);
  }

  /** Appends a frame that is stored, and so repays its Huffman tables at any size. */
  static void compressPage(byte[] source, int offset, int length, WireWriter target) {
    compress(source, offset, length, LEVEL, target);
  }

  private static void compress(
      byte[] source, int offset, int length, int level, WireWriter target) {
    int maxLength = (int) Zstd.compressBound(length);
    target.ensureCapacity(maxLength);
    ZstdCompressCtx pooled = COMPRESSORS.poll();
    ZstdCompressCtx context = pooled != null ? pooled : new ZstdCompressCtx().setChecksum(true);
    try {
      context.setLevel(level).setHashLog(level == FAST_LEVEL ? FAST_HASH_LOG : 0);
      target.advance(
          context.compressByteArray(
              target.getArray(), target.getSize(), maxLength, source, offset, length));
    } finally {
      COMPRESSORS.add(context);
    }
  }

  /** Appends a frame of one raw block (RFC 8878), which costs no native call. */
  static void writeUncompressed(WireWriter source, WireWriter target) {
    int lastRawBlockHeader = source.getSize() << 3 | 1;
    target.writeInt(FRAME_MAGIC).writeByte(0).writeByte(WINDOW_DESCRIPTOR);
    target.writeByte(lastRawBlockHeader).writeByte(lastRawBlockHeader >>> 8);
    target.writeByte(lastRawBlockHeader >>> 16).writeBytes(source.getArray(), 0, source.getSize());
  }

  /** Appends at least {@code length} bytes that decompression ignores. */
  static void writePadding(int length, WireWriter target) {
    target.writeInt(SKIPPABLE_FRAME_MAGIC).writeInt(length).writeBytes(new byte[length]);
  }

  /**
   * Fills {@code target} exactly, and allocates nothing whose size {@code source} controls.
   *
   * @throws MalformedDataException if the data is corrupt or has another size
   */
  public static void decompress(byte[] source, int offset, int length, byte[] target) {
    decompress(source, offset, length, target, 0, target.length);
  }

  /** Like the other overload, for a part of {@code target}. */
  static void decompress(
      byte[] source, int offset, int length, byte[] target, int targetOffset, int targetLength) {
    ZstdDecompressCtx pooled = DECOMPRESSORS.poll();
    ZstdDecompressCtx context = pooled != null ? pooled : new ZstdDecompressCtx();
    int sizeBytes;
    try {
      sizeBytes =
          context.decompressByteArray(target, targetOffset, targetLength, source, offset, length);
    } catch (ZstdException e) {
      throw new MalformedDataException(
          "zstd data of %d bytes does not decompress to the declared %d bytes: %s"
              .formatted(length, targetLength, e.getMessage()),
          e);
    } finally {
      DECOMPRESSORS.add(context);
    }
    if (sizeBytes != targetLength) {
      throw new MalformedDataException(
          "zstd data holds %d bytes, but %d were declared".formatted(sizeBytes, targetLength));
    }
  }
}
