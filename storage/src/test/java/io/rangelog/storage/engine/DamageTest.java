package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each kind of damage turns into. */
final class DamageTest {
  private static final String FIRST_DATA_FILE = "stream-0+1-.*data";

  private final StorageFixture fixture = new StorageFixture(1);
  private long diskId;

  @BeforeEach
  void openStorage() {
    diskId = fixture.restart().getDiskId();
  }

  @Test
  void damagedLastGroupIsTruncatedAndLowersSyncCounter() {
    List<Block> blocks = fixture.writeStream(1, 3, 1000);
    Storage storage = flipBurstAndRestart("wal-0", 3000);
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertThat(storage.getSyncCounter()).isEqualTo(2);
    fixture.assertStreamEquals(1, blocks.subList(0, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1230, 1600})
  void damageInMiddleOfLogKeepsEarlierStateInADamagedDiskGeneration(int byteOffset) {
    fixture.storage.putStreamMetadata(1, new byte[] {1});
    appendStateEntry();
    fixture.writeStream(1, 3, 800);
    Storage storage = flipBurstAndRestart("wal-0", byteOffset);
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertThat(storage.getDiskGeneration().isRolledBack()).isTrue();
    assertThat(storage.getDiskGeneration().isDamaged()).isTrue();
    assertThat(storage.getDiskGeneration().getId())
        .isEqualTo(storage.getDiskGeneration().getIncarnation());
    assertThat(storage.getRecoveredStateLogNames()).containsExactly("raft-1");
    assertThat(storage.getRecoveredStreams()).singleElement().matches(RecoveredStream::damaged);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "catalog-.*", "state-raft.*"})
  void damageOfUnknownExtentKeepsStreamFilesInANewDiskGeneration(String filePattern) {
    List<Block> first = fixture.writeStream(1, 5, 100);
    List<Block> second = fixture.writeStream(2, 5, 100);
    appendStateEntry();
    fixture.waitForCheckpoint();
    long incarnation = fixture.storage.getDiskGeneration().getIncarnation();
    if (filePattern.equals("manifest")) {
      long secondCopyOffset = fixture.disk.getFileSizeBytes(filePattern) / 2;
      fixture.disk.flipBurst(filePattern, (secondCopyOffset + 14) * Byte.SIZE);
    }
    long newDiskId = flipBurstAndRestart(filePattern, 14).getDiskId();
    assertThat(fixture.storage.getDiskGeneration().containsIncarnation(incarnation)).isFalse();
    Storage storage = fixture.restartAfterPowerLoss();
    assertThat(storage.getDiskId()).isEqualTo(newDiskId);
    assertThat(newDiskId != diskId).isEqualTo(filePattern.equals("manifest"));
    assertThat(storage.getRecoveredStateLogNames())
        .isEqualTo(filePattern.startsWith("catalog") ? List.of("raft-1") : List.of());
    assertThat(storage.getRecoveredStreams()).hasSize(2).allMatch(RecoveredStream::damaged);
    assertThat(storage.getRecoveredStreams().getLast().metadata().toByteArray()).containsExactly(2);
    fixture.assertStreamEquals(1, first);
    fixture.assertStreamEquals(2, second);
  }

  @Test
  void damagedBlockIsUnreadableAndRestartDoesNotScanForIt() {
    List<Block> blocks = fixture.writeStream(1, 10, 100);
    fixture.waitForCheckpoint();
    Storage storage =
        flipBurstAndRestart(FIRST_DATA_FILE, 4 * blocks.getFirst().getSizeBytes() + 80);
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertThat(storage.getRecoveredStreams()).noneMatch(RecoveredStream::damaged);
    fixture.assertStreamEquals(1, blocks.subList(0, 4));
    assertThat(fixture.readBlocks(1, blocks.get(4).getLastPosition(), Long.MAX_VALUE, 4096))
        .hasSize(5);
  }

  @Test
  void damagedIndexLosesNothing() {
    List<Block> blocks = fixture.writeStream(1, 50, 100);
    fixture.waitForCheckpoint();
    fixture.disk.truncateFile(fixture.listFiles(".*index").getFirst(), 100);
    flipBurstAndRestart(".*index", 45);
    for (Block block : blocks) {
      assertThat(TestBlocks.copyBytes(fixture.readBlocks(1, block.getPreviousPosition(), 0, 1)))
          .isEqualTo(TestBlocks.copyBytes(List.of(block)));
    }
  }

  @Test
  void scrubRebuildsIndex() {
    fixture.writeStream(1, 50, 100);
    fixture.waitForCheckpoint();
    String name = fixture.listFiles(".*index").getFirst();
    long sizeBytes = fixture.disk.getFileSizeBytes(name);
    fixture.disk.truncateFile(name, 30);
    fixture.restart();
    fixture.scheduler.runFor(2 * fixture.config.scrubIntervalNanos());
    assertThat(fixture.disk.getFileSizeBytes(name)).isEqualTo(sizeBytes);
  }

  @Test
  void scrubReportsDamagedBlockAndOverwriteRepairsItDurably() {
    List<Block> blocks = fixture.writeStream(1, 50, 100);
    fixture.waitForCheckpoint();
    int offset = 40 * blocks.getFirst().getSizeBytes();
    Storage storage = flipBurstAndRestart(FIRST_DATA_FILE, offset + 1);
    List<BlockBoundary> reported = new ArrayList<>();
    storage.setDamageListener((streamId, boundary) -> reported.add(boundary));
    fixture.waitUntil(() -> !reported.isEmpty());
    assertThat(reported)
        .containsExactly(new BlockBoundary(offset, blocks.get(39).getLastPosition()));
    fixture.overwriteBlocks(1, reported.getFirst(), blocks.subList(40, 42));
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void truncatedDataFileDamagesOnlyItsStreamWhichCanBeRepaired() {
    List<Block> blocks = fixture.writeStream(1, 10, 100);
    fixture.writeStream(2, 1, 100);
    fixture.waitForCheckpoint();
    fixture.appendBlock(1, blocks, 100);
    fixture.syncWrites();
    long syncCounter = fixture.storage.getSyncCounter();
    fixture.disk.truncateFile(
        fixture.listFiles(FIRST_DATA_FILE).getFirst(), 4 * blocks.getFirst().getSizeBytes() + 80);
    Storage storage = fixture.restart();
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertThat(storage.getSyncCounter()).isEqualTo(syncCounter);
    assertThat(storage.getRecoveredStreams())
        .extracting(RecoveredStream::damaged)
        .containsExactly(true, false);
    fixture.assertStreamEquals(1, blocks.subList(0, 4));
    blocks.subList(4, blocks.size()).forEach(storage::append);
    fixture.syncWrites();
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700})
  void dataFileThatIsPutBackAfterItsTruncationIsWholeAgain(int remainingBytes) throws IOException {
    List<Block> blocks = fixture.writeStream(1, 10, 100);
    fixture.waitForCheckpoint();
    String name = fixture.listFiles(FIRST_DATA_FILE).getFirst();
    ByteBuffer original = ByteBuffer.allocate((int) fixture.disk.getFileSizeBytes(name));
    try (DiskFile file = openFile(name)) {
      file.read(original, 0);
    }
    fixture.disk.truncateFile(name, remainingBytes);
    fixture.restart();
    assertThat(fixture.readStream(1)).hasSizeLessThan(blocks.size());

    try (DiskFile file = openFile(name)) {
      file.write(original.clear(), 0);
    }
    fixture.restart();

    fixture.assertStreamEquals(1, blocks);
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void startThatFindsDamageAlsoAdoptsTheBlocksAfterTheStreamsEnd() throws IOException {
    List<Block> blocks = fixture.writeStream(1, 10, 100);
    fixture.waitForCheckpoint();
    String name = fixture.listFiles(FIRST_DATA_FILE).getFirst();
    Block unloggedBlock =
        TestBlocks.createBlock(1, blocks.getLast().getLastPosition(), 100, new SplittableRandom(1));
    try (DiskFile file = openFile(name)) {
      file.write(
          ByteBuffer.wrap(
              unloggedBlock.getArray(), unloggedBlock.getOffset(), unloggedBlock.getSizeBytes()),
          blocks.stream().mapToLong(Block::getSizeBytes).sum());
    }
    GapMarkers.createMarker(fixture.disk.mount(fixture.dataLoop, fixture.fatalErrors::add), name);

    fixture.restart();

    blocks.add(unloggedBlock);
    fixture.assertStreamEquals(1, blocks);
  }

  private DiskFile openFile(String name) throws IOException {
    Disk disk = fixture.disk.mount(fixture.dataLoop, fixture.fatalErrors::add);
    return disk.open(name, Disk.OpenMode.EXISTING);
  }

  @Test
  void salvagedFileThatReplayRestoresToItsCatalogSizeIsSynced() {
    List<Block> blocks = fixture.writeStream(1, 10, 100);
    fixture.waitForCheckpoint();
    fixture.disk.truncateFile(
        fixture.listFiles(FIRST_DATA_FILE).getFirst(), 4 * blocks.getFirst().getSizeBytes() + 80);
    Storage storage = fixture.restart();
    blocks.subList(4, blocks.size()).forEach(storage::append);
    fixture.syncWrites();
    // Damage to the catalog's last entry brings back the one with the full size.
    String catalog = fixture.listFiles("catalog-.*").getFirst();
    fixture.disk.flipBurst(catalog, fixture.disk.getFileSizeBytes(catalog) * Byte.SIZE - 1);
    fixture.restart();

    fixture.restartAfterPowerLoss();

    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void unsupportedFormatVersionIsRefusedInsteadOfReset() throws IOException {
    byte[] content = new WireWriter().writeInt(0).writeByte(3).toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    byte[] entry =
        new WireWriter().writeInt((int) checksum.getValue()).writeBytes(content).toByteArray();
    Disk disk = fixture.disk.mount(fixture.dataLoop, fixture.fatalErrors::add);
    try (DiskFile file = disk.open(FileNames.MANIFEST, Disk.OpenMode.EXISTING)) {
      file.write(ByteBuffer.wrap(entry), 0);
    }
    assertThatThrownBy(fixture::restart).hasMessageContaining("manifest has format version 3");
  }

  private void appendStateEntry() {
    StateLog log = fixture.storage.openStateLog("raft-1", fixture.controlLoop);
    fixture.waitForCallback(onDurable -> log.append(new byte[10], onDurable));
  }

  private Storage flipBurstAndRestart(String filePattern, int byteOffset) {
    fixture.disk.losePower();
    // The power loss may bring back an obsolete catalog, whose deletion was never synced.
    assertThat(fixture.listFiles(filePattern))
        .isNotEmpty()
        .allSatisfy(name -> fixture.disk.flipBurst(name, (long) byteOffset * Byte.SIZE));
    return fixture.restart();
  }
}
