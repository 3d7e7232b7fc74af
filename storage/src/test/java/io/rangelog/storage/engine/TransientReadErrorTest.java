package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StorageConfig;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read error that changes no byte loses no block. */
final class TransientReadErrorTest {
  private final StorageFixture fixture = new StorageFixture(1);
  private List<Block> blocks;
  private String dataFileName;
  private long checkpointedBytes;

  @BeforeEach
  void createCheckpointedStream() {
    fixture.config = StorageConfig.createForSimulation(16);
    fixture.restart();
    blocks = fixture.writeStream(1, 3, 100);
    fixture.waitForCheckpoint();
    dataFileName = fixture.listFiles(".*data").getFirst();
    checkpointedBytes = fixture.disk.getFileSizeBytes(dataFileName);
  }

  @Test
  void readErrorInLogFailsOnlyThatStart() {
    commitBlock(100);
    String segmentName = fixture.disk.listRecentSyncs().getFirst().getFirst();
    assertThat(segmentName).startsWith("wal-");

    assertStartFailsDuringReadError(segmentName, fixture.disk.getLastSyncedOffset(segmentName));

    assertThat(fixture.restart().getDiskGeneration().isDamaged()).isFalse();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void readErrorInACheckpointedGroupDoesNotFailTheStart() {
    commitBlock(100);
    String segmentName = fixture.disk.listRecentSyncs().getFirst().getFirst();
    fixture.disk.injectReadError(segmentName, blocks.getFirst().getSizeBytes());

    assertThat(fixture.restartAfterPowerLoss().getDiskGeneration().isRolledBack()).isFalse();

    fixture.assertStreamEquals(1, blocks);
  }

  /** Each restart begins a segment, and the blocks of the larger groups take several frames. */
  @Test
  void startWithAnyUnreadableRangeOfTheLogFailsOrKeepsAllBlocks() {
    fixture.config = StorageConfig.createForSimulation(1);
    int[] startCounts = new int[2];
    for (int round = 0; round < 12; round++) {
      fixture.restart();
      for (int index = 0; index < round % 4; index++) {
        commitBlock(fixture.random.nextInt(100));
        fixture.storage.putStreamMetadata(1, new byte[fixture.random.nextInt(1500)]);
      }
      commitBlock(10);
      if (round % 3 == 0) {
        fixture.waitForCheckpoint();
      }
      SimulatedDisk.Snapshot snapshot = fixture.disk.takeSnapshot();
      for (int attempt = 0; attempt < 100; attempt++) {
        fixture.disk.loadSnapshot(snapshot);
        startCounts[tryStartWithRandomReadErrors() ? 1 : 0]++;
      }
      fixture.disk.loadSnapshot(snapshot);
    }
    assertThat(IntStream.of(startCounts)).allMatch(count -> count > 100);
  }

  @Test
  void readErrorInExtentFailsOnlyThatStart() {
    commitBlock(3000);

    assertStartFailsDuringReadError(dataFileName, checkpointedBytes + 1000);

    assertThat(fixture.restart().getRecoveredStreams()).noneMatch(RecoveredStream::damaged);
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void readErrorDoesNotShortenSalvagedStream() {
    fixture.disk.truncateFile(dataFileName, Math.toIntExact(checkpointedBytes - 1));

    assertStartFailsDuringReadError(dataFileName, 0);

    fixture.restart();
    fixture.assertStreamEquals(1, blocks.subList(0, 2));
  }

  @Test
  void appendDoesNotOverwriteEarlierBytesOfUnreadableSector() {
    commitBlock(100);
    fixture.disk.injectReadError(dataFileName, checkpointedBytes - 1);

    fixture.waitForCheckpoint();

    assertThat(fixture.fatalErrors).isNotEmpty();
    fixture.disk.clearReadErrors(dataFileName);
    fixture.restart();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void startFailsIfTheNextFlushWouldChangeAnUnreadableSector() {
    commitBlock(100);

    assertStartFailsDuringReadError(dataFileName, checkpointedBytes - 1);

    fixture.restart();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void overwriteKeepsBlocksThatShareAnUnreadableSector() {
    BlockBoundary start = BlockBoundary.START.skipBlocks(blocks.subList(0, 1), Long.MAX_VALUE);
    List<Block> replacements = blocks.subList(1, 2);
    long endOffset = start.skipBlocks(replacements, Long.MAX_VALUE).offsetBytes();

    fixture.disk.injectReadError(dataFileName, endOffset);
    assertThat(fixture.overwriteBlocks(1, start, replacements)).isEqualTo(start);
    fixture.disk.injectReadError(dataFileName, start.offsetBytes());
    assertThat(fixture.overwriteBlocks(1, start, replacements)).isEqualTo(BlockBoundary.START);

    fixture.disk.clearReadErrors(dataFileName);
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void overwriteOfTheLastSectorKeepsAnExtentThatBeginsInIt() {
    List<Block> replacements = List.copyOf(blocks);
    commitBlock(3000);
    assertThat(fixture.disk.getFileSizeBytes(dataFileName)).isGreaterThan(checkpointedBytes);
    fixture.disk.injectReadError(dataFileName, checkpointedBytes - 1);

    fixture.overwriteBlocks(1, BlockBoundary.START, replacements);

    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }

  private boolean tryStartWithRandomReadErrors() {
    List<String> names = fixture.listFiles("wal-.*");
    String name = names.get(fixture.random.nextInt(names.size()));
    long startOffset = fixture.random.nextLong(fixture.config.logSegmentBytes());
    long sizeBytes = fixture.random.nextBoolean() ? 1 : fixture.random.nextLong(1, 4096);
    LongStream.range(startOffset, startOffset + sizeBytes)
        .forEach(offset -> fixture.disk.injectReadError(name, offset));
    try {
      assertThat(fixture.restart().getRecoveredStreams()).noneMatch(RecoveredStream::damaged);
    } catch (UncheckedIOException e) {
      assertThat(e).hasCauseInstanceOf(UnreadableFileException.class);
      fixture.disk.clearReadErrors(name);
      assertThat(fixture.restart().getRecoveredStreams()).noneMatch(RecoveredStream::damaged);
      return false;
    }
    fixture.assertStreamEquals(1, blocks);
    return true;
  }

  private void commitBlock(int recordBytes) {
    fixture.appendBlock(1, blocks, recordBytes);
    fixture.syncWrites();
  }

  private void assertStartFailsDuringReadError(String fileName, long offset) {
    fixture.disk.injectReadError(fileName, offset);
    assertThatThrownBy(fixture::restart)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("unreadable");
    fixture.disk.clearReadErrors(fileName);
  }
}
