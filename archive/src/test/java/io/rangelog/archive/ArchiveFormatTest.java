package io.rangelog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.archive.proto.KeyFilterEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.file.DirectoryObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveFormatTest {
  private static final ArchiveSizes SMALL_SIZES = new ArchiveSizes(2 << 10, 64 << 10, 40 << 10);

  private final ArchiveFixture fixture = new ArchiveFixture();

  @Test
  void restoresOriginalBlocksFromSeveralObjects() {
    List<Block> blocks = ParcelBlocks.buildBlocks(5_000, 500);
    ArchiveReader reader = fixture.uploadBlocks("stream", blocks, SMALL_SIZES);

    assertThat(reader.getManifest().getObjectsCount())
        .isBetween(3, reader.getManifest().getRowGroupsCount() - 1);
    assertThat(wrapBlocks(fixture.readBlocks(reader))).isEqualTo(wrapBlocks(blocks));
  }

  @Test
  void compressedBlocksGiveTheRowGroupsOfPlainOnesAndKeepTheirStoredSize() {
    List<Block> blocks = ParcelBlocks.buildBlocks(5_000, 500);
    List<Block> stored =
        blocks.stream()
            .map(
                block ->
                    block.getRecordCount() % 3 == 0
                        ? block
                        : block.compress(/* pageBytes= */ 4096, /* keepsPlainBlock= */ false))
            .toList();

    ArchiveReader reader = fixture.uploadBlocks("stored", stored, SMALL_SIZES);

    assertThat(wrapBlocks(fixture.readBlocks(reader))).isEqualTo(wrapBlocks(blocks));
    assertThat(reader.getManifest().getRowGroupsCount())
        .isEqualTo(
            fixture.uploadBlocks("plain", blocks, SMALL_SIZES).getManifest().getRowGroupsCount());
    assertThat(
            reader.getManifest().getRowGroupsList().stream()
                .mapToInt(entry -> entry.getBlockBytes())
                .sum())
        .isEqualTo(stored.stream().mapToInt(Block::getSizeBytes).sum());
  }

  @Test
  void returnsExactlyTheRecordsOfAnyIntervalsAndPositions() {
    List<Block> blocks = ParcelBlocks.buildBlocks(5_000, 500);
    ArchiveReader reader = fixture.uploadBlocks("stream", blocks, SMALL_SIZES);
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < 100; round++) {
      List<HashInterval> parts = new ArrayList<>();
      for (int i = random.nextInt(4); i >= 0; i--) {
        long hash = Hashes.hashKey(ParcelBlocks.createKey(random.nextInt(500)));
        long mask = -1L >>> random.nextInt(8);
        parts.add(
            random.nextBoolean()
                ? new HashInterval(hash, hash | mask)
                : new HashInterval(hash & ~mask, hash));
      }
      IntervalSet intervals = IntervalSet.copyOf(parts);
      long afterPosition =
          blocks.get(random.nextInt(blocks.size())).getLastPosition() - random.nextInt(50);
      List<Block> actual = fixture.readRecords(reader, intervals);

      assertThat(listRecords(actual, IntervalSet.ALL, 0))
          .isEqualTo(listRecords(blocks, intervals, 0))
          .isNotEmpty();
      assertThat(listRecords(actual, intervals, afterPosition))
          .isEqualTo(listRecords(blocks, intervals, afterPosition));
    }
  }

  @Test
  void keyFiltersOmitNoRecord() {
    List<Block> blocks = ParcelBlocks.buildBlocks(20_000, 2_000);
    ArchiveReader reader = fixture.uploadBlocks("stream", blocks, SMALL_SIZES);

    assertThat(reader.getManifest().getKeyFiltersCount()).isGreaterThan(1);
    for (int parcelIndex = 0; parcelIndex < 2_000; parcelIndex += 7) {
      long hash = Hashes.hashKey(ParcelBlocks.createKey(parcelIndex));
      assertThat(listRecords(fixture.readKey(reader, hash), IntervalSet.ALL, 0))
          .isEqualTo(listRecords(blocks, IntervalSet.of(new HashInterval(hash, hash)), 0));
    }
  }

  @Test
  void keyLookupReadsLittleOfAStreamThatStartsWithOneKey() {
    int rowGroupBytes = 1 << 20;
    BlockBuilder builder = new BlockBuilder(ParcelBlocks.STREAM_ID);
    List<Block> blocks = new ArrayList<>();
    for (int blockIndex = 0; blockIndex < 100; blockIndex++) {
      boolean hasOneKey = blockIndex < 4;
      for (int index = 0; index < 1000; index++) {
        byte[] key = ParcelBlocks.createKey(hasOneKey ? 0 : blockIndex * 1000 + index);
        ParcelBlocks.addRecord(builder, key, new byte[hasOneKey ? 300 : 0], new byte[0]);
      }
      blocks.add(builder.buildRecordBlock(1000L * (blockIndex + 1), List.of()));
    }

    ArchiveReader reader =
        fixture.uploadBlocks("stream", blocks, ArchiveSizes.createForRowGroups(rowGroupBytes));

    assertThat(reader.getManifest().getKeyFiltersList())
        .flatExtracting(KeyFilterEntry::getSectionBytesList)
        .allMatch(sectionBytes -> sectionBytes < 2048);
    for (int parcelIndex : new int[] {0, 4000, 50_000, 99_999}) {
      long hash = Hashes.hashKey(ParcelBlocks.createKey(parcelIndex));
      assertThat(listRecords(fixture.readKey(reader, hash), IntervalSet.ALL, 0))
          .isEqualTo(listRecords(blocks, IntervalSet.of(new HashInterval(hash, hash)), 0))
          .isNotEmpty();
    }
  }

  @Test
  void handlesExtremeRecordsFillersAndRowGroupsWithoutRecords() {
    BlockBuilder builder = new BlockBuilder(ParcelBlocks.STREAM_ID);
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < BlockBuilder.MAX_RECORD_COUNT; i++) {
      ParcelBlocks.addRecord(builder, new byte[0], new byte[0], new byte[0]);
    }
    blocks.add(builder.buildRecordBlock(1, List.of()));
    byte[] value = new byte[Limits.MAX_RECORD_BYTES - Limits.MAX_KEY_BYTES];
    new SplittableRandom(3).nextBytes(value);
    ParcelBlocks.addRecord(builder, new byte[Limits.MAX_KEY_BYTES], value, new byte[0]);
    blocks.add(builder.buildRecordBlock(1, List.of()));
    long position = builder.getLastPosition();
    blocks.add(Block.createFiller(ParcelBlocks.STREAM_ID, position, 1L << 62, position + 5, 999));
    ArchiveReader reader = fixture.uploadBlocks("stream", blocks, SMALL_SIZES);

    assertThat(reader.getManifest().getRowGroupsList().getLast().getRecordCount()).isZero();
    assertThat(wrapBlocks(fixture.readBlocks(reader))).isEqualTo(wrapBlocks(blocks));
    assertThat(listRecords(fixture.readRecords(reader, IntervalSet.ALL), IntervalSet.ALL, 0))
        .isEqualTo(listRecords(blocks, IntervalSet.ALL, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void omitsBlocksAboveClosedEnd(int blockCount) {
    List<Block> blocks = ParcelBlocks.buildBlocks(3_000, 500);
    long endPosition = blocks.get(blockCount).getPreviousPosition();
    fixture.waitForResult(fixture.startUpload("stream", blocks, SMALL_SIZES, endPosition));

    assertThat(wrapBlocks(fixture.readBlocks(fixture.openStream("stream"))))
        .isEqualTo(wrapBlocks(blocks.subList(0, blockCount)));
  }

  @Test
  void damageToAnyByteGivesAnErrorOrTheExactResult() throws IOException {
    List<Block> blocks = ParcelBlocks.buildBlocks(20, 5);
    fixture.uploadBlocks("stream", blocks, SMALL_SIZES);
    long hash = Hashes.hashKey(ParcelBlocks.createKey(1));
    List<Supplier<List<Block>>> reads =
        List.of(
            () -> fixture.readBlocks(fixture.openStream("stream")),
            () -> fixture.readRecords(fixture.openStream("stream"), IntervalSet.ALL),
            () -> fixture.readKey(fixture.openStream("stream"), hash));
    List<List<ByteBuffer>> expected = reads.stream().map(read -> wrapBlocks(read.get())).toList();
    for (String key : List.of("manifests/stream", "stream/00000.parquet")) {
      byte[] content = fixture.store.getObject(key);
      for (int offset = 0; offset < content.length * 2; offset++) {
        if (offset < content.length) {
          fixture.store.damageObject(key, offset);
        } else {
          fixture.store.putObject(key, Arrays.copyOf(content, offset - content.length));
        }
        assertThatThrownBy(
                () -> fixture.waitForResult(fixture.openStream("stream").verifyObjects()))
            .hasCauseInstanceOf(MalformedDataException.class);
        for (int index = 0; index < reads.size(); index++) {
          try {
            assertThat(wrapBlocks(reads.get(index).get())).isEqualTo(expected.get(index));
          } catch (CompletionException e) {
            assertThat(e).hasCauseInstanceOf(MalformedDataException.class);
          }
        }
        fixture.store.putObject(key, content);
      }
    }
  }

  /** The resources were written by release 0.3.0, and must never be regenerated. */
  @Test
  void readsObjectsOfFormatVersion1() throws IOException {
    ObjectStore resources = new DirectoryObjectStore(Path.of("src/test/resources/version-1"));
    for (String key : resources.listKeys("")) {
      fixture.store.putObject(key, resources.getObject(key));
    }
    List<Block> blocks = ParcelBlocks.buildBlocks(400, 1_000_000);
    ArchiveReader reader = fixture.openStream("stream");

    assertThat(listRecords(fixture.readBlocks(reader), IntervalSet.ALL, 0))
        .isEqualTo(listRecords(blocks, IntervalSet.ALL, 0));
    for (Block block : blocks) {
      for (int i = 0; i < block.getRecordCount(); i++) {
        assertThat(fixture.readKey(reader, block.getKeyHash(i))).isNotEmpty();
      }
    }
  }

  @Test
  void missingObjectGivesAnError() {
    ArchiveReader reader =
        fixture.uploadBlocks("stream", ParcelBlocks.buildBlocks(3_000, 500), SMALL_SIZES);
    fixture.store.deleteObject("stream/00001.parquet");

    assertThatThrownBy(() -> fixture.readRecords(reader, IntervalSet.ALL))
        .hasCauseInstanceOf(MissingObjectException.class);
  }

  @Test
  void writesNoManifestIfAnObjectIsStoredDamaged() {
    fixture.store.setDelayNanos(1000, 1000);
    List<Block> blocks = ParcelBlocks.buildBlocks(20, 5);
    CompletableFuture<ArchiveManifest> upload =
        fixture.startUpload("stream", blocks, SMALL_SIZES, blocks.getLast().getLastPosition());
    fixture.waitUntil(() -> !fixture.store.listKeys("stream/").isEmpty());
    fixture.store.damageObject("stream/00000.parquet", 0);

    assertThatThrownBy(() -> fixture.waitForResult(upload))
        .hasMessageContaining("differs from what was written");
    assertThat(fixture.store.listKeys("manifests/")).isEmpty();
  }

  @Test
  void writesNoManifestIfTheObjectsDoNotGiveTheOriginalBlocks() {
    BlockBuilder builder = new BlockBuilder(ParcelBlocks.STREAM_ID);
    builder.addRecord(/* keyHash= */ 1, new byte[3], 0, 3);
    List<Block> blocks = List.of(builder.buildRecordBlock(1, List.of()));

    assertThatThrownBy(() -> fixture.uploadBlocks("stream", blocks, SMALL_SIZES))
        .hasCauseInstanceOf(MalformedDataException.class);
    assertThat(fixture.store.listKeys("manifests/")).isEmpty();
  }

  /** The wire format lets a client encode a length with more bytes than it needs. */
  @Test
  void archivesRecordWithPaddedLength() {
    BlockBuilder builder = new BlockBuilder(ParcelBlocks.STREAM_ID);
    byte[] record = {(byte) 0x81, 0, 1, 0, 'k', 'v'};
    builder.addRecord(Hashes.hashKey(new byte[] {'k'}), record, 0, record.length);
    List<Block> blocks = List.of(builder.buildRecordBlock(1, List.of()));
    ArchiveReader reader = fixture.uploadBlocks("stream", blocks, SMALL_SIZES);

    assertThat(listRecords(fixture.readBlocks(reader), IntervalSet.ALL, 0))
        .containsExactly("1 1 1 kv");
  }

  @Test
  void meetsTargetsForSizeSliceAndKey() {
    List<Block> blocks = ParcelBlocks.buildBlocks(120_000, 1_000_000);
    ArchiveReader reader =
        fixture.uploadBlocks("stream", blocks, ArchiveSizes.createForRowGroups(16 << 20));
    long archivedBytes = ArchiveFixture.getArchivedBytes(reader);
    assertThat(archivedBytes)
        .isLessThan(blocks.stream().mapToLong(Block::getSizeBytes).sum() * 3 / 10);

    long startBytes = fixture.store.getReadBytes();
    fixture.readRecords(reader, IntervalSet.of(new HashInterval(5L << 58, (6L << 58) - 1)));
    assertThat(fixture.store.getReadBytes() - startBytes).isLessThan(2 * archivedBytes / 64);

    startBytes = fixture.store.getReadBytes();
    long startCount = fixture.store.getRequestCount();
    assertThat(fixture.readKey(reader, blocks.getLast().getKeyHash(0))).hasSize(1);
    assertThat(fixture.store.getReadBytes() - startBytes).isLessThan(archivedBytes / 100);
    assertThat(fixture.store.getRequestCount() - startCount).isEqualTo(6);
  }

  private static List<ByteBuffer> wrapBlocks(List<Block> blocks) {
    return blocks.stream()
        .map(block -> ByteBuffer.wrap(block.getArray(), block.getOffset(), block.getSizeBytes()))
        .toList();
  }

  /** Returns what a consumer would receive. */
  private static List<String> listRecords(
      List<Block> blocks, IntervalSet intervals, long afterPosition) {
    WireWriter payload = new WireWriter();
    Delivery.write(payload, intervals, afterPosition, SpanSet.MAX_VALUE, blocks);
    Delivery delivery = new Delivery(payload.toByteArray());
    List<String> records = new ArrayList<>();
    while (delivery.readRecord()) {
      RecordView record = delivery.getRecord();
      int contentBytes =
          record.getKeyLength() + record.getValueLength() + record.getHeadersLength();
      records.add(
          delivery.getPosition()
              + " "
              + record.getKeyLength()
              + " "
              + record.getValueLength()
              + " "
              + new String(
                  record.getArray(),
                  record.getKeyOffset(),
                  contentBytes,
                  StandardCharsets.ISO_8859_1));
    }
    return records;
  }
}
