package io.rangelog.storage.engine;

import static io.rangelog.storage.engine.StorageFixture.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.storage.KeyBlocks;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of one key hash return the blocks that have it, whatever the state of the index is. */
class KeyIndexTest {
  private static final long STREAM_ID = 1;
  private static final long HEAP_BYTES = 1 << 20;
  private static final int RECORDS_PER_BLOCK = 20;
  private static final long FREQUENT_HASH = -1;
  private static final long ABSENT_HASH = 12_345;

  private StorageFixture fixture = new StorageFixture(1);
  private final BlockBuilder builder = new BlockBuilder(STREAM_ID);
  private final List<Block> blocks = new ArrayList<>();
  private final List<Long> hashes = new ArrayList<>(List.of(FREQUENT_HASH, ABSENT_HASH));

  @Test
  void oldKeyReadsASmallPartOfItsStream() {
    createStream().enableKeyIndexes(HEAP_BYTES);
    appendBlocks(2_000);
    closeAndRestart();

    for (boolean isBackward : List.of(true, false)) {
      assertThat(countReadBytes(hashes.get(2), isBackward)).isLessThan(getDataBytes() / 10);
      assertThat(countReadBytes(ABSENT_HASH, isBackward)).isLessThan(getDataBytes() / 10);
    }
    assertQueries();
  }

  @Test
  void largeTableTakesAboutThreeBytesPerRecord() {
    fixture.config = StorageConfig.createDefault();
    createStream().enableKeyIndexes(32 << 20);
    for (int count = 0; count < 100; count++) {
      fixture.random.longs(1_000).forEach(hash -> builder.addRecord(hash, new byte[68], 0, 68));
      fixture.storage.append(builder.buildRecordBlock(0, List.of()));
    }
    closeAndRestart();

    assertThat(fixture.disk.getFileSizeBytes(getIndexFile())).isBetween(300_000L, 310_000L);
  }

  @Test
  void streamOfAnEarlierReleaseIsScannedAndThenIndexed() {
    createStream();
    appendBlocks(2_000);
    fixture.storage.releaseStream(STREAM_ID);
    fixture.waitForCheckpoint();
    assertQueries();
    assertThat(fixture.listFiles(".*\\.keys")).isEmpty();

    fixture.restart().enableKeyIndexes(HEAP_BYTES);
    fixture.scheduler.runFor(120 * SECOND_NANOS);

    assertThat(countReadBytes(ABSENT_HASH, true)).isLessThan(getDataBytes() / 10);
    assertQueries();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void damagedIndexHidesNoRecordAndIsRebuilt(long seed) {
    fixture = new StorageFixture(seed);
    createStream().enableKeyIndexes(HEAP_BYTES);
    appendBlocks(600);
    closeAndRestart();
    long sizeBytes = fixture.disk.getFileSizeBytes(getIndexFile());
    if (seed % 2 == 0) {
      // The headers are then in memory.
      countReadBytes(ABSENT_HASH, true);
    }

    switch ((int) (seed % 3)) {
      case 0 -> {
        fixture.disk.truncateFile(getIndexFile(), (int) sizeBytes / 2);
        fixture.restart().enableKeyIndexes(HEAP_BYTES);
      }
      case 1 -> fixture.disk.makeSectorUnreadable(getIndexFile(), sizeBytes / 2);
      default ->
          fixture
              .random
              .longs(200, sizeBytes * 4, sizeBytes * 8)
              .forEach(bit -> fixture.disk.flipBit(getIndexFile(), bit));
    }

    hashes.forEach(
        hash -> assertQuery(new KeyQuery(STREAM_ID, hash, 0, builder.getLastPosition(), true)));
    fixture.scheduler.runFor(10 * SECOND_NANOS);
    assertThat(countReadBytes(ABSENT_HASH, true)).isLessThan(getDataBytes() / 5);
    assertThat(fixture.fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {4 << 10, 16 << 10, HEAP_BYTES})
  void answersSurvivePowerLossesWithAnyMemory(long heapBytes) {
    createStream().enableKeyIndexes(heapBytes);
    for (int round = 0; round < 5; round++) {
      appendBlocks(fixture.random.nextInt(1, 300));
      assertQueries();
      fixture.restartAfterPowerLoss().enableKeyIndexes(heapBytes);
      assertQueries();
    }
    assertThat(fixture.fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, 1_000_000, SECOND_NANOS})
  void indexIsDeletedWithItsStream(long delayNanos) {
    createStream().enableKeyIndexes(HEAP_BYTES);
    appendBlocks(300);
    fixture.storage.releaseStream(STREAM_ID);
    fixture.scheduler.runFor(delayNanos);

    fixture.storage.deleteStream(STREAM_ID);
    fixture.waitForCheckpoint();

    assertThat(fixture.listFiles("stream-.*")).isEmpty();
    assertThat(readOnce(new KeyQuery(STREAM_ID, ABSENT_HASH, 0, 1, true)).throughPosition())
        .isZero();
  }

  private Storage createStream() {
    fixture.restart().putStreamMetadata(STREAM_ID, new byte[1]);
    return fixture.storage;
  }

  private void closeAndRestart() {
    fixture.syncWrites();
    fixture.storage.releaseStream(STREAM_ID);
    fixture.waitForCheckpoint();
    fixture.restart().enableKeyIndexes(HEAP_BYTES);
  }

  /** Each block has a new hash and an old one, and every other block has the frequent one. */
  private void appendBlocks(int count) {
    for (int index = 0; index < count; index++) {
      hashes.add(fixture.random.nextLong());
      long oldHash = hashes.get(fixture.random.nextInt(2, hashes.size()));
      LongStream.concat(
              LongStream.of(hashes.getLast(), oldHash, index % 2 == 0 ? FREQUENT_HASH : 0),
              fixture.random.longs(RECORDS_PER_BLOCK - 3))
          .forEach(hash -> builder.addRecord(hash, new byte[60], 0, 60));
      Block block = builder.buildRecordBlock(builder.getLastPosition() + 100, List.of());
      blocks.add(block);
      fixture.storage.append(block);
      fixture.syncWrites();
    }
  }

  private void assertQueries() {
    for (int count = 0; count < 40; count++) {
      long hash = hashes.get(count < 4 ? 0 : fixture.random.nextInt(hashes.size()));
      long endPosition = builder.getLastPosition();
      long after = fixture.random.nextBoolean() ? 0 : fixture.random.nextLong(endPosition);
      long through =
          fixture.random.nextBoolean()
              ? endPosition
              : fixture.random.nextLong(after, endPosition) + 1;
      assertQuery(new KeyQuery(STREAM_ID, hash, after, through, count % 2 == 0));
    }
  }

  /** Reads all that each result leaves out, and compares the blocks' positions. */
  private void assertQuery(KeyQuery query) {
    List<Long> expected =
        blocks.stream()
            .filter(block -> query.overlaps(block.getPreviousPosition(), block.getLastPosition()))
            .filter(
                block ->
                    IntStream.range(0, RECORDS_PER_BLOCK)
                        .anyMatch(index -> block.getKeyHash(index) == query.keyHash()))
            .map(Block::getLastPosition)
            .toList();
    assertThat(readAll(query)).as("%s", query).containsExactlyElementsOf(expected);
  }

  private SortedSet<Long> readAll(KeyQuery query) {
    SortedSet<Long> positions = new TreeSet<>();
    Deque<KeyQuery> queries = new ArrayDeque<>(List.of(query));
    while (!queries.isEmpty()) {
      KeyQuery next = queries.remove();
      if (next.afterPosition() < next.throughPosition()) {
        KeyBlocks result = readOnce(next);
        assertThat(result.throughPosition()).isGreaterThan(result.afterPosition());
        result.blocks().forEach(block -> positions.add(block.getLastPosition()));
        queries.add(next.withAfterPosition(result.throughPosition()));
        queries.add(
            new KeyQuery(
                STREAM_ID,
                next.keyHash(),
                next.afterPosition(),
                result.afterPosition(),
                next.isBackward()));
      }
    }
    return positions;
  }

  private KeyBlocks readOnce(KeyQuery query) {
    AtomicReference<KeyBlocks> result = new AtomicReference<>();
    fixture.storage.readKeyBlocks(
        List.of(query),
        8192,
        found ->
            new KeyBlocks(
                query,
                found.blocks().stream().map(Block::createCopy).toList(),
                found.afterPosition(),
                found.throughPosition()),
        fixture.controlLoop,
        result::set);
    fixture.waitUntil(() -> result.get() != null || !fixture.fatalErrors.isEmpty());
    assertThat(fixture.fatalErrors).isEmpty();
    return result.get();
  }

  private long countReadBytes(long hash, boolean isBackward) {
    long startBytes = fixture.disk.getReadBytes();
    assertQuery(new KeyQuery(STREAM_ID, hash, 0, builder.getLastPosition(), isBackward));
    return fixture.disk.getReadBytes() - startBytes;
  }

  private long getDataBytes() {
    return blocks.stream().mapToLong(Block::getSizeBytes).sum();
  }

  private String getIndexFile() {
    return fixture.listFiles(".*\\.keys").getFirst();
  }
}
