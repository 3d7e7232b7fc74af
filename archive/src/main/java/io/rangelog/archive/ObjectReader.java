package io.rangelog.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.rangelog.archive.proto.Extent;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Fetches, checks and decompresses parts of one object. */
final class ObjectReader {
  /** Extents that are at most this far apart share a request. */
  private static final int MAX_GAP_BYTES = 4 << 10;

  /** Returns a range of the object, or less of it at the object's end. */
  interface RangeSource {
    CompletableFuture<byte[]> readRange(long offsetBytes, int sizeBytes);
  }

  /** Compressed ranges of the object. */
  final class FetchedExtents {
    private final TreeMap<Integer, byte[]> rangesByOffset = new TreeMap<>();

    /** Decompresses into {@code buffer}, or into a new array if that is too small. */
    WireReader decompressExtent(Extent extent, byte[] buffer) {
      Map.Entry<Integer, byte[]> range =
          requireNonNull(rangesByOffset.floorEntry(extent.getOffsetBytes()));
      int offset = extent.getOffsetBytes() - range.getKey();
      checkChecksum(range.getValue(), offset, extent.getSizeBytes(), extent.getChecksum());
      int sizeBytes = FormatChecks.checkSize(extent.getUncompressedBytes(), "extent");
      byte[] bytes = buffer.length < sizeBytes ? new byte[sizeBytes] : buffer;
      try {
        FormatChecks.checkFormat(
            Zstd.decompressByteArray(
                    bytes, 0, sizeBytes, range.getValue(), offset, extent.getSizeBytes())
                == sizeBytes,
            "zstd frame is shorter than its extent");
      } catch (ZstdException e) {
        throw new MalformedDataException("object " + key + " has an invalid zstd frame", e);
      }
      return new WireReader(bytes, 0, sizeBytes);
    }
  }

  private final String key;
  private final RangeSource source;

  ObjectReader(String key, RangeSource source) {
    this.key = key;
    this.source = source;
  }

  static ObjectReader openStored(StoreClient client, String key) {
    return new ObjectReader(
        key, (offset, size) -> client.submit(store -> store.getRange(key, offset, size)));
  }

  /** Each range that is read must lie within {@code content}. */
  static ObjectReader openInMemory(String key, byte[] content) {
    return new ObjectReader(
        key,
        (offset, size) ->
            completedFuture(Arrays.copyOfRange(content, (int) offset, (int) offset + size)));
  }

  CompletableFuture<byte[]> readRange(long offsetBytes, long sizeBytes) {
    if (offsetBytes < 0 || sizeBytes < 1 || sizeBytes > FormatChecks.MAX_DECODED_BYTES) {
      return failedFuture(
          new MalformedDataException(
              "invalid range of %d bytes at offset %d of object %s"
                  .formatted(sizeBytes, offsetBytes, key)));
    }
    return source
        .readRange(offsetBytes, (int) sizeBytes)
        .thenApply(
            bytes -> {
              FormatChecks.checkFormat(
                  bytes.length == sizeBytes, "object " + key + " is truncated");
              return bytes;
            });
  }

  void checkChecksum(byte[] array, int offset, int length, int expectedChecksum) {
    if (FormatChecks.computeChecksum(array, offset, length) != expectedChecksum) {
      throw new MalformedDataException("object " + key + " has a checksum mismatch");
    }
  }

  CompletableFuture<byte[]> readExtent(Extent extent) {
    return fetchExtents(List.of(extent))
        .thenApply(fetched -> fetched.decompressExtent(extent, new byte[0]).getArray());
  }

  /** Sends the requests for all {@code extents} at once. */
  CompletableFuture<FetchedExtents> fetchExtents(List<Extent> extents) {
    TreeMap<Integer, Long> endsByOffset = new TreeMap<>();
    for (Extent extent :
        extents.stream().sorted(Comparator.comparingInt(Extent::getOffsetBytes)).toList()) {
      if (extent.getSizeBytes() < 1) {
        return failedFuture(new MalformedDataException("object " + key + " has an empty extent"));
      }
      Map.Entry<Integer, Long> last = endsByOffset.lastEntry();
      endsByOffset.merge(
          last != null && extent.getOffsetBytes() - last.getValue() <= MAX_GAP_BYTES
              ? last.getKey()
              : extent.getOffsetBytes(),
          (long) extent.getOffsetBytes() + extent.getSizeBytes(),
          Math::max);
    }
    FetchedExtents fetched = new FetchedExtents();
    List<CompletableFuture<?>> requests = new ArrayList<>();
    endsByOffset.forEach(
        (offset, end) ->
            requests.add(
                readRange(offset, end - offset)
                    .thenAccept(bytes -> fetched.rangesByOffset.put(offset, bytes))));
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> fetched);
  }
}
