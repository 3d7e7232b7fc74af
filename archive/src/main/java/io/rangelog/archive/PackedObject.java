package io.rangelog.archive;

import com.github.luben.zstd.ZstdCompressCtx;
import io.rangelog.archive.proto.Extent;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An object of a backup, which consists of independent zstd frames. */
public final class PackedObject {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  /** Compresses and appends the first {@code sizeBytes} of {@code array}. */
  public Extent addExtent(byte[] array, int sizeBytes) {
    // A reader would take a larger extent for damage.
    if (sizeBytes > FormatChecks.MAX_DECODED_BYTES) {
      throw new IllegalArgumentException(
          "an extent of %d bytes exceeds the limit of %d"
              .formatted(sizeBytes, FormatChecks.MAX_DECODED_BYTES));
    }
    try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1)) {
      return new ParquetBuilder.CompressedPage(compressor, array, sizeBytes).appendTo(output);
    }
  }

  public int getSizeBytes() {
    return output.size();
  }

  public byte[] toByteArray() {
    return output.toByteArray();
  }

  public static CompletableFuture<byte[]> readExtent(
      StoreClient client, String key, Extent extent) {
    return ObjectReader.openStored(client, key).readExtent(extent);
  }

  /** Fails unless all {@code extents} are intact. Adjacent ones share a request. */
  public static CompletableFuture<?> checkExtents(
      StoreClient client, String key, List<Extent> extents) {
    boolean mayExceedOneRange =
        extents.stream()
            .anyMatch(
                extent ->
                    (long) extent.getOffsetBytes() + extent.getSizeBytes()
                        > FormatChecks.MAX_DECODED_BYTES);
    if (mayExceedOneRange) {
      CompletableFuture<?> result = CompletableFuture.completedFuture(true);
      for (Extent extent : extents) {
        result = result.thenCompose(_ -> readExtent(client, key, extent));
      }
      return result;
    }
    return ObjectReader.openStored(client, key)
        .fetchExtents(extents)
        .thenAccept(
            fetched -> extents.forEach(extent -> fetched.decompressExtent(extent, new byte[0])));
  }

  public static CompletableFuture<byte[]> readLastByte(
      StoreClient client, String key, Extent extent) {
    return ObjectReader.openStored(client, key)
        .readRange((long) extent.getOffsetBytes() + extent.getSizeBytes() - 1, 1);
  }

  /** Returns an object with one frame, after that frame's checksum and uncompressed size. */
  public static byte[] encodeSingleFrame(byte[] content) {
    PackedObject object = new PackedObject();
    Extent extent = object.addExtent(content, content.length);
    return new WireWriter()
        .writeInt(extent.getChecksum())
        .writeInt(content.length)
        .writeBytes(object.output.toByteArray())
        .toByteArray();
  }

  /** Returns the content of an object that {@link #encodeSingleFrame} has made. */
  public static CompletableFuture<byte[]> readSingleFrame(StoreClient client, String key) {
    return client
        .submit(store -> store.getObject(key))
        .thenCompose(
            bytes -> {
              FormatChecks.checkFormat(
                  bytes.length > HEADER_BYTES, "object " + key + " is truncated");
              WireReader header = new WireReader(bytes);
              return ObjectReader.openInMemory(key, bytes)
                  .readExtent(
                      Extent.newBuilder()
                          .setChecksum(header.readInt())
                          .setUncompressedBytes(header.readInt())
                          .setOffsetBytes(HEADER_BYTES)
                          .setSizeBytes(bytes.length - HEADER_BYTES)
                          .build());
            });
  }
}
