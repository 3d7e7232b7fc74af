package io.rangelog.archive;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Uploads one closed stream, on the loop of its {@link StoreClient}. It holds one row group, one
 * object and a bounded run of key filters in memory, whatever the size of the stream.
 */
public final class ArchiveWriter {
  /** Each row takes about 50 bytes of memory besides its record, which matters for small ones. */
  private static final int MIN_BYTES_PER_ROW = 64;

  private final StoreClient client;
  private final ArchiveSizes sizes;
  private final ArchiveManifest.Builder manifest;
  private final LongFunction<CompletableFuture<List<Block>>> blockSource;
  private final long endPosition;
  private final ArrayDeque<Block> unusedBlocks = new ArrayDeque<>();
  private final List<Block> rowGroupBlocks = new ArrayList<>();
  private ParquetBuilder file = new ParquetBuilder();
  private KeyFilter keyFilter = new KeyFilter();
  private long rowGroupBytes;
  private int rowGroupStoredBytes;
  private long position;

  private ArchiveWriter(
      StoreClient client,
      ArchiveSizes sizes,
      ArchiveManifest header,
      LongFunction<CompletableFuture<List<Block>>> blockSource,
      long endPosition) {
    this.client = client;
    this.sizes = sizes;
    this.manifest = header.toBuilder();
    this.blockSource = blockSource;
    this.endPosition = endPosition;
  }

  /**
   * Writes and verifies the objects of the blocks through {@code endPosition}, and then the
   * manifest.
   *
   * @param header has the manifest's key, object prefix, stream ID and stream metadata
   * @param blockSource returns at least one of the consecutive blocks after a position
   */
  public static CompletableFuture<ArchiveManifest> uploadStream(
      StoreClient client,
      ArchiveSizes sizes,
      ArchiveManifest header,
      LongFunction<CompletableFuture<List<Block>>> blockSource,
      long endPosition) {
    return new ArchiveWriter(client, sizes, header, blockSource, endPosition).continueUpload();
  }

  private CompletableFuture<ArchiveManifest> continueUpload() {
    while (position < endPosition) {
      Block block = unusedBlocks.poll();
      if (block == null) {
        return blockSource
            .apply(position)
            .thenAccept(unusedBlocks::addAll)
            .thenCompose(_ -> continueUpload());
      }
      addBlock(block);
      if (position >= endPosition || file.getSizeBytes() >= sizes.objectBytes()) {
        return uploadObject().thenCompose(_ -> continueUpload());
      }
    }
    return writeManifest(client, manifest);
  }

  /** Writes and verifies a manifest whose objects exist. */
  public static CompletableFuture<ArchiveManifest> writeManifest(
      StoreClient client, ArchiveManifest.Builder manifest) {
    manifest.setFormatVersion(Manifests.FORMAT_VERSION);
    return client
        .putAndReadBack(manifest.getKey(), Manifests.encodeManifest(manifest.build()))
        .thenApply(bytes -> Manifests.decodeManifest(manifest.getKey(), bytes));
  }

  private void addBlock(Block block) {
    if (block.getPreviousPosition() != position) {
      throw new MalformedDataException(
          "block follows position %d, expected %d"
              .formatted(block.getPreviousPosition(), position));
    }
    position = block.getLastPosition();
    rowGroupBlocks.add(block.decompress());
    rowGroupStoredBytes += block.getSizeBytes();
    rowGroupBytes +=
        Math.max(block.getPlainSizeBytes(), block.getRecordCount() * MIN_BYTES_PER_ROW);
    if (rowGroupBytes < sizes.rowGroupBytes() && position < endPosition) {
      return;
    }
    int objectIndex = manifest.getObjectsCount();
    manifest.addRowGroups(
        RowGroupEncoder.encodeBlocks(rowGroupBlocks, sizes.pageBytes(), file)
            .setBlockBytes(rowGroupStoredBytes)
            .setObjectIndex(objectIndex));
    while (!keyFilter.tryAddRowGroup(rowGroupBlocks)) {
      writeKeyFilter(objectIndex);
    }
    rowGroupBlocks.clear();
    rowGroupBytes = 0;
    rowGroupStoredBytes = 0;
    if (keyFilter.getSizeBytes() >= sizes.objectBytes() / 2 || position >= endPosition) {
      writeKeyFilter(objectIndex);
    }
  }

  private void writeKeyFilter(int objectIndex) {
    manifest.addKeyFilters(keyFilter.writeFilters(file).setObjectIndex(objectIndex));
    keyFilter = new KeyFilter();
  }

  private CompletableFuture<Void> uploadObject() {
    if (position >= endPosition) {
      file.addBytes(EmbeddedManifests.encodeSection(manifest.build()));
    }
    byte[] content = file.finishFile();
    file = new ParquetBuilder();
    int objectIndex = manifest.getObjectsCount();
    manifest
        .addObjectsBuilder()
        .setSizeBytes(content.length)
        .setChecksum(FormatChecks.computeChecksum(content, 0, content.length));
    String key = Manifests.getObjectKey(manifest, objectIndex);
    return client
        .putAndReadBack(key, content)
        .thenAccept(stored -> checkRowGroups(key, objectIndex, stored));
  }

  /** Decodes the object as a reader does, which compares its blocks with the original ones. */
  private void checkRowGroups(String key, int objectIndex, byte[] content) {
    ObjectReader object = ObjectReader.openInMemory(key, content);
    for (RowGroupEntry entry : manifest.getRowGroupsList().reversed()) {
      if (entry.getObjectIndex() != objectIndex) {
        return;
      }
      // The source is in memory, so the future is already complete.
      new RowGroupReader(object, manifest.getStreamId(), entry).readBlocks().join();
    }
  }
}
