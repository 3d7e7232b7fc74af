package io.rangelog.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.github.luben.zstd.ZstdCompressCtx;
import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.archive.proto.Extent;
import io.rangelog.archive.proto.PageIndex;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.fuzz.ParserCheck;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads archives whose checksums are valid, but whose parts have been changed before compression.
 */
class ArchiveFuzzTest {
  private static final String OBJECT_KEY = "00000.parquet";
  private static final int COLUMN_COUNT = ParquetBuilder.COLUMN_NAMES.size();
  private static final int BLOCK_TABLE = COLUMN_COUNT;
  private static final int PAGE_INDEX = COLUMN_COUNT + 1;
  private static final int MANIFEST = COLUMN_COUNT + 2;

  private final SimulatedObjectStore store =
      new SimulatedObjectStore(new Scheduler(1), new SplittableRandom(1));
  private final StoreClient client =
      new StoreClient() {
        @Override
        public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
          try {
            return completedFuture(request.run(store));
          } catch (IOException e) {
            return failedFuture(e);
          }
        }
      };

  static Stream<byte[]> createSeeds() {
    return IntStream.range(0, 350)
        .mapToObj(i -> new byte[] {(byte) (i % 7), (byte) (i / 7), (byte) (i * 37)});
  }

  /** Each three bytes of {@code edits} name a part, an offset in it, and a mask for that byte. */
  @MethodSource("createSeeds")
  @FuzzTest
  void readArchive(byte[] edits) {
    writeEditedArchive(edits);
    List<Function<ArchiveReader, CompletableFuture<?>>> reads =
        List.of(
            reader ->
                reader.readRecords(0, IntervalSet.ALL).thenAccept(ArchiveFuzzTest::checkBlocks),
            reader -> reader.readBlocks(0).thenAccept(ArchiveFuzzTest::checkBlocks),
            reader -> reader.findRowGroupsOfKey(1),
            ArchiveReader::verifyObjects);
    for (Function<ArchiveReader, CompletableFuture<?>> read : reads) {
      try {
        ArchiveReader reader = ArchiveReader.openStream(client, "manifest").join();
        if (reader.getManifest().getRowGroupsCount() > 0) {
          read.apply(reader).join();
        }
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof MalformedDataException
            || e.getCause() instanceof MissingObjectException)) {
          throw e;
        }
      }
    }
  }

  /** The bytes are taken both as a stored restore point and as the blocks of a backup. */
  @MethodSource("createSeeds")
  @FuzzTest
  void readBackup(byte[] bytes) {
    PackedObject object = new PackedObject();
    RowGroupEntry entry =
        RowGroupEntry.newBuilder()
            .setLastPosition(1)
            .setRawBlocks(object.addExtent(bytes, bytes.length))
            .build();
    store.putObject("point", bytes);
    for (CompletableFuture<?> read :
        List.of(
            PackedObject.readSingleFrame(client, "point"),
            new RawRowGroup(ObjectReader.openInMemory("data", object.toByteArray()), 1, entry)
                .readRecords())) {
      if (read.isCompletedExceptionally()
          && !(read.exceptionNow() instanceof MalformedDataException)) {
        read.join();
      }
    }
  }

  private static void checkBlocks(List<Block> blocks) {
    ParserCheck.checkAccepted(
        () -> blocks.forEach(block -> Block.read(new WireReader(block.getArray()))));
  }

  private void writeEditedArchive(byte[] edits) {
    ArchiveManifest.Builder manifest = uploadSample().toBuilder();
    RowGroupEntry.Builder entry = manifest.getRowGroupsBuilder(0);
    ObjectReader original =
        new ObjectReader(
            OBJECT_KEY,
            (offset, size) -> client.submit(_ -> store.getRange(OBJECT_KEY, offset, size)));
    PageIndex.Builder index =
        Messages.parse(PageIndex.parser(), original.readExtent(entry.getPageIndex()).join())
            .toBuilder();
    PageIndex.Page.Builder page = index.getPagesBuilder(0);
    ParquetBuilder file = new ParquetBuilder();
    for (int column = 0; column < COLUMN_COUNT; column++) {
      page.setColumns(
          column,
          addPart(file, original.readExtent(page.getColumns(column)).join(), column, edits));
    }
    entry.setBlockTable(
        addPart(file, original.readExtent(entry.getBlockTable()).join(), BLOCK_TABLE, edits));
    entry.setPageIndex(addPart(file, index.build().toByteArray(), PAGE_INDEX, edits));
    entry.setObjectIndex(1);
    store.putObject("00001.parquet", file.finishFile());
    byte[] body = applyEdits(manifest.build().toByteArray(), MANIFEST, edits);
    int checksum = FormatChecks.computeChecksum(body, 0, body.length);
    store.putObject("manifest", new WireWriter().writeInt(checksum).writeBytes(body).toByteArray());
  }

  private ArchiveManifest uploadSample() {
    BlockBuilder builder = new BlockBuilder(1);
    for (byte i = 0; i < 5; i++) {
      byte[] record = {1, 1, 1, i, 'v', 'h'};
      builder.addRecord(Hashes.hashKey(new byte[] {i}), record, 0, record.length);
    }
    Block block = builder.buildRecordBlock(1, List.of());
    ArchiveManifest header = ArchiveManifest.newBuilder().setKey("manifest").setStreamId(1).build();
    return ArchiveWriter.uploadStream(
            client,
            ArchiveSizes.createForRowGroups(16 << 20),
            header,
            _ -> completedFuture(List.of(block)),
            block.getLastPosition())
        .join();
  }

  private static Extent addPart(ParquetBuilder file, byte[] bytes, int part, byte[] edits) {
    try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
      return file.addExtent(
          new ParquetBuilder.CompressedPage(
              compressor, applyEdits(bytes, part, edits), bytes.length));
    }
  }

  private static byte[] applyEdits(byte[] bytes, int part, byte[] edits) {
    for (int i = 0; i + 2 < edits.length; i += 3) {
      if (Math.floorMod(edits[i], MANIFEST + 1) == part) {
        bytes[Byte.toUnsignedInt(edits[i + 1]) % bytes.length] ^= edits[i + 2];
      }
    }
    return bytes;
  }
}
