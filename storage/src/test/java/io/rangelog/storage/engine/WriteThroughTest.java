package io.rangelog.storage.engine;

import static io.rangelog.storage.engine.StorageFixture.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cost and the recovery of blocks that go to their data file instead of the log. */
final class WriteThroughTest {
  private static final String DATA_FILE = "stream-0+1-.*data";
  private static final int RECORD_BYTES = 3000;

  private final StorageFixture fixture = new StorageFixture(1);
  private List<Block> blocks;
  private long diskId;

  @BeforeEach
  void createCheckpointedStream() {
    fixture.config = StorageConfig.createForSimulation(16);
    diskId = fixture.restart().getDiskId();
    blocks = fixture.writeStream(1, 1, 100);
    fixture.waitForCheckpoint();
  }

  @Test
  void busyStreamIsWrittenOnce() {
    List<Block> newBlocks = fixture.writeStream(2, 1, 100);
    long startBytes = fixture.disk.getWrittenBytes();
    for (int i = 0; i < 500; i++) {
      fixture.appendBlock(2, newBlocks, 10_000);
      fixture.syncWrites();
    }
    fixture.waitForCheckpoint();
    assertThat(fixture.disk.getWrittenBytes() - startBytes).isLessThan(sumSizes(newBlocks) * 5 / 4);
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(2, newBlocks);
  }

  @Test
  void onlyBusyStreamCostsAnotherFsync() {
    List<Block> quietBlocks = fixture.writeStream(2, 1, 100);
    fixture.waitForCheckpoint();
    long syncCount = fixture.disk.getSyncCount();
    fixture.appendBlock(2, quietBlocks, 100);
    commitLargeBlocks(1);
    assertThat(fixture.disk.getSyncCount()).isEqualTo(syncCount + 2);
  }

  @Test
  void slowFsyncAloneCausesNoWriteThrough() {
    fixture.config = fixture.config.withWriteThrough(RECORD_BYTES, 33);
    fixture.restart();
    fixture.disk.setSyncDelayNanos(SECOND_NANOS / 100);
    commitLargeBlocks(1);
    fixture.scheduler.runFor(SECOND_NANOS);
    long syncCount = fixture.disk.getSyncCount();
    commitLargeBlocks(3);
    assertThat(fixture.disk.getSyncCount()).isEqualTo(syncCount + 3);
  }

  @Test
  void damagedExtentOfLastGroupLowersSyncCounterPermanently() {
    commitLargeBlocks(3);
    long syncCounter = fixture.storage.getSyncCounter();
    flipBurstInBlock(3);
    assertThat(fixture.restart().getSyncCounter()).isEqualTo(syncCounter - 1);
    // The second flip restores the extent, which must not bring its group back.
    flipBurstInBlock(3);
    assertThat(fixture.restart().getSyncCounter()).isEqualTo(syncCounter - 1);
    assertThat(fixture.storage.getDiskId()).isEqualTo(diskId);
    assertThat(fixture.storage.getRecoveredStreams()).noneMatch(RecoveredStream::damaged);
    fixture.assertStreamEquals(1, blocks.subList(0, 3));
  }

  @Test
  void intactGroupAfterTornOneNeverContinuesTheLog() {
    fixture.disk.setSyncDelayNanos(SECOND_NANOS / 10);
    commitLargeBlocks(1);
    long syncCounter = fixture.storage.getSyncCounter();
    fixture.appendBlock(1, blocks, RECORD_BYTES);
    fixture.storage.sync(() -> {});
    // The next group starts during the fsync of this one, and so does not prove it durable.
    fixture.scheduler.runFor(SECOND_NANOS / 12);
    fixture.writeStream(2, 1, 100);
    flipBurstInBlock(2);
    assertThat(fixture.restart().getSyncCounter()).isEqualTo(syncCounter);
    fixture.writeStream(3, 1, 100);
    assertThat(fixture.restartAfterPowerLoss().getRecoveredStreams())
        .extracting(RecoveredStream::streamId)
        .containsExactly(1L, 3L);
  }

  @Test
  void damagedExtentOfEarlierGroupDamagesOnlyItsStreamWhichCanBeRepaired() {
    commitLargeBlocks(3);
    List<Block> otherBlocks = fixture.writeStream(2, 1, 100);
    long syncCounter = fixture.storage.getSyncCounter();
    flipBurstInBlock(2);
    Storage storage = fixture.restart();
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertThat(storage.getSyncCounter()).isEqualTo(syncCounter);
    assertThat(storage.getRecoveredStreams())
        .extracting(RecoveredStream::damaged)
        .containsExactly(true, false);
    fixture.assertStreamEquals(1, blocks.subList(0, 2));
    fixture.repairFirstGap(1, blocks.subList(2, 3));
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
    fixture.assertStreamEquals(2, otherBlocks);
  }

  @Test
  void extentOfDeletedFileIsNotTakenForTornWrite() {
    fixture.appendBlock(1, blocks, RECORD_BYTES);
    fixture.storage.deleteStream(1);
    List<Block> otherBlocks = fixture.writeStream(2, 1, 100);
    fixture.scheduler.runFor(SECOND_NANOS);
    assertThat(fixture.listFiles(DATA_FILE)).isEmpty();
    assertThat(fixture.restart().getRecoveredStreams())
        .extracting(RecoveredStream::streamId)
        .containsExactly(2L);
    fixture.assertStreamEquals(2, otherBlocks);
  }

  @Test
  void fullDiskFallsBackToPreallocatedLog() {
    fixture.writeStream(2, 100, 1000);
    fixture.waitForCheckpoint();
    commitLargeBlocks(1);
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + 100);
    commitLargeBlocks(2);
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }

  private void commitLargeBlocks(int count) {
    for (int i = 0; i < count; i++) {
      fixture.appendBlock(1, blocks, RECORD_BYTES);
      fixture.syncWrites();
    }
  }

  private void flipBurstInBlock(int blockIndex) {
    fixture.disk.losePower();
    long offset = sumSizes(blocks.subList(0, blockIndex)) + 100;
    fixture.disk.flipBurst(fixture.listFiles(DATA_FILE).getFirst(), offset * Byte.SIZE);
  }

  private static long sumSizes(List<Block> blocks) {
    return blocks.stream().mapToLong(Block::getSizeBytes).sum();
  }
}
