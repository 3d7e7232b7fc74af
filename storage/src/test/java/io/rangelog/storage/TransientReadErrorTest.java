package io.rangelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.Block;
import java.io.UncheckedIOException;
import java.util.List;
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

    assertThat(fixture.restart().getLineage().isDamaged()).isFalse();
    fixture.assertStreamEquals(1, blocks);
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
