package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.MachineMemory;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.DiskGenerationHistory;
import io.rangelog.storage.proto.WriteLoss;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DiskGenerationTest {
  private static final int FRAME_HEADER_BYTES = 48;
  private static final int START_UP_STORE_COUNT = 8;

  private final StorageFixture fixture = new StorageFixture(1);
  private DiskGeneration first;
  private long diskId;

  /** Kills the process, by an exception, after a count of stores. */
  private static final class InterruptibleMemory implements MachineMemory {
    private final long[] values = new long[SLOT_COUNT];
    private int remainingStoreCount = -1;

    @Override
    public long getValue(int slotIndex) {
      return values[slotIndex];
    }

    @Override
    public void setValue(int slotIndex, long value) {
      if (remainingStoreCount-- == 0) {
        throw new CancellationException();
      }
      values[slotIndex] = value;
    }
  }

  @BeforeEach
  void writeFirstStream() {
    first = fixture.restart().getDiskGeneration();
    diskId = fixture.storage.getDiskId();
    fixture.writeStream(1, 3, 10);
  }

  @Test
  void killKeepsDiskGenerationWithOrWithoutWrites() {
    for (int restartCount = 1; restartCount <= 6; restartCount++) {
      DiskGeneration diskGeneration = fixture.restart().getDiskGeneration();
      assertThat(diskGeneration.getId()).isEqualTo(first.getId());
      assertThat(diskGeneration.getIncarnation()).isEqualTo(first.getIncarnation() + restartCount);
      assertThat(diskGeneration.containsIncarnation(first.getIncarnation())).isTrue();
      assertThat(diskGeneration.containsIncarnation(diskGeneration.getIncarnation() + 1)).isFalse();
      assertThat(diskGeneration.containsIncarnation(0)).isFalse();
      assertThat(diskGeneration.isRolledBack()).isFalse();
      if (restartCount == 3) {
        fixture.writeStream(2, 1, 10);
      }
    }
    assertThat(fixture.storage.getRecoveredStateLogNames()).isEmpty();
  }

  @Test
  void rebootStartsNewDiskGeneration() {
    fixture.disk.losePower();
    assertRestartStartsNewDiskGeneration(/* isRolledBack= */ false);
  }

  @Test
  void restoreStartsNewDiskGeneration() {
    SimulatedDisk.Snapshot snapshot = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    fixture.disk.loadSnapshot(snapshot);
    assertRestartStartsNewDiskGeneration(/* isRolledBack= */ true);
  }

  @Test
  void returnToNewestCopyAfterRestoreStartsNewDiskGeneration() {
    SimulatedDisk.Snapshot oldCopy = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    SimulatedDisk.Snapshot newestCopy = fixture.disk.takeSnapshot();
    fixture.disk.loadSnapshot(oldCopy);
    fixture.restart();
    fixture.disk.loadSnapshot(newestCopy);
    assertRestartStartsNewDiskGeneration(/* isRolledBack= */ true);
  }

  @Test
  void truncatedLogStartsNewDiskGeneration() {
    fixture.disk.truncateFile(writeGroupToNewSegment(), 0);
    assertRestartStartsNewDiskGeneration(/* isRolledBack= */ true);
  }

  @Test
  void destroyedLastGroupStartsNewDiskGeneration() {
    fixture.disk.flipBurst(writeGroupToNewSegment(), FRAME_HEADER_BYTES * Byte.SIZE);
    assertRestartStartsNewDiskGeneration(/* isRolledBack= */ true);
  }

  @Test
  void otherCopyWithSameSyncCounterStartsNewDiskGeneration() {
    SimulatedDisk.Snapshot commonAncestor = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    long syncCounter = fixture.storage.getSyncCounter();
    SimulatedDisk.Snapshot otherCopy = fixture.disk.takeSnapshot();
    fixture.disk.loadSnapshot(commonAncestor);
    fixture.restart();
    fixture.writeStream(3, 1, 10);
    assertThat(fixture.storage.getSyncCounter()).isEqualTo(syncCounter);
    fixture.disk.loadSnapshot(otherCopy);
    assertRestartStartsNewDiskGeneration(/* isRolledBack= */ true);
  }

  @Test
  void restoreIsDetectedAfterARebootAndRememberedAfterTheNext() {
    SimulatedDisk.Snapshot backup = fixture.disk.takeSnapshot();
    long forgottenIncarnation = fixture.restart().getDiskGeneration().getIncarnation();
    fixture.writeStream(2, 1, 10);
    fixture.disk.loadSnapshot(backup);
    long restoredIncarnation = fixture.restartAfterPowerLoss().getDiskGeneration().getIncarnation();
    fixture.writeStream(3, 1, 10);

    DiskGeneration diskGeneration = fixture.restartAfterPowerLoss().getDiskGeneration();

    assertThat(diskGeneration.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.RESTORED);
    assertThat(diskGeneration.getLossSince(forgottenIncarnation)).isEqualTo(WriteLoss.FORGOTTEN);
    assertThat(diskGeneration.getLossSince(restoredIncarnation)).isEqualTo(WriteLoss.NO_KNOWN_LOSS);
  }

  @Test
  void snapshotOfTheLastProcessIsDetectedAfterAReboot() {
    SimulatedDisk.Snapshot snapshot = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    fixture.disk.loadSnapshot(snapshot);

    DiskGeneration diskGeneration = fixture.restartAfterPowerLoss().getDiskGeneration();

    assertThat(diskGeneration.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.TRUNCATED);
    fixture.syncWrites();
    assertThat(fixture.restartAfterPowerLoss().getDiskGeneration().isRolledBack()).isFalse();
  }

  @Test
  void onlyAGracefulStopOfTheLastProcessRulesOutASnapshotOnANewMachine() {
    ((LogStorage) fixture.storage).recordStop(() -> {});
    fixture.syncWrites();
    fixture.disk.moveToNewMachine();
    DiskGeneration moved = fixture.restart().getDiskGeneration();
    assertThat(moved.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.RESTORED);
    fixture.writeStream(2, 1, 10);

    fixture.disk.moveToNewMachine();

    assertThat(fixture.restart().getDiskGeneration().getLossSince(moved.getIncarnation()))
        .isEqualTo(WriteLoss.POSSIBLY_TRUNCATED);
  }

  @Test
  void damageIsRememberedAfterAKillBeforeTheFirstWriteAndAReboot() {
    fixture.waitForCheckpoint();
    fixture.disk.losePower();
    fixture.listFiles("catalog-.*").forEach(name -> fixture.disk.truncateFile(name, 0));
    fixture.restart();

    for (long streamId = 2; streamId <= 3; streamId++) {
      DiskGeneration diskGeneration = fixture.restartAfterPowerLoss().getDiskGeneration();
      assertThat(diskGeneration.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.DAMAGED);
      assertThat(diskGeneration.isDamaged()).isEqualTo(streamId == 2);
      fixture.writeStream(streamId, 1, 10);
    }
  }

  @Test
  void killDuringStartUpDoesNotHideRollback() {
    for (int storeCount = 0; storeCount < START_UP_STORE_COUNT; storeCount++) {
      InterruptibleMemory memory = new InterruptibleMemory();
      DiskGeneration old =
          startDiskGeneration(memory, DiskGenerationHistory.parseEntries(List.of(), 0), 0);
      old.onGroupDurable(5);
      memory.remainingStoreCount = storeCount;
      assertThatThrownBy(() -> startDiskGeneration(memory, old.getHistory(), 4))
          .isInstanceOf(CancellationException.class);
      DiskGeneration diskGeneration = startDiskGeneration(memory, old.getHistory(), 4);
      assertThat(diskGeneration.containsIncarnation(old.getIncarnation())).isFalse();
      assertThat(diskGeneration.getLossSince(old.getIncarnation()))
          .as("after %d stores", storeCount)
          .isEqualTo(WriteLoss.TRUNCATED);
    }
  }

  @Test
  void returnToAnEarlierHostIsARestoreOnlyForABackup() {
    MachineMemory state = new InterruptibleMemory();
    MachineMemory firstHost = new InterruptibleMemory();
    DiskGenerationHistory history = DiskGenerationHistory.parseEntries(List.of(), 0);
    DiskGenerationHistory backup = history;
    long syncCounter = 0;

    for (MachineMemory host : List.of(firstHost, new InterruptibleMemory(), firstHost)) {
      DiskGeneration diskGeneration =
          new DiskGeneration(host, state, history, syncCounter, false, fixture.random);
      diskGeneration.onGroupDurable(++syncCounter);
      assertThat(diskGeneration.getLossSince(0)).isEqualTo(WriteLoss.NO_KNOWN_LOSS);
      assertThat(diskGeneration.containsIncarnation(history.getLastIncarnation())).isFalse();
      backup = history;
      history = diskGeneration.getHistory();
    }

    assertThat(
            new DiskGeneration(firstHost, state, backup, 2, false, fixture.random).getLossSince(0))
        .isEqualTo(WriteLoss.RESTORED);
  }

  private DiskGeneration startDiskGeneration(
      MachineMemory memory, DiskGenerationHistory history, long syncCounter) {
    return new DiskGeneration(
        memory, new InterruptibleMemory(), history, syncCounter, false, fixture.random);
  }

  /** Returns the name of the segment, which starts with the last group. */
  private String writeGroupToNewSegment() {
    fixture.restart();
    fixture.syncWrites();
    // The other recent fsync is that of a newer, preallocated segment.
    fixture.scheduler.runFor(StorageFixture.SECOND_NANOS / 2);
    return fixture.disk.listRecentSyncs().stream()
        .limit(2)
        .map(List::getFirst)
        .sorted()
        .findFirst()
        .orElseThrow();
  }

  /** Also checks that further restarts, with and without writes, contain no old incarnation. */
  private void assertRestartStartsNewDiskGeneration(boolean isRolledBack) {
    long previousIncarnation = fixture.storage.getDiskGeneration().getIncarnation();
    DiskGeneration started = fixture.restart().getDiskGeneration();
    assertThat(fixture.storage.getDiskId()).isEqualTo(diskId);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      DiskGeneration diskGeneration = fixture.storage.getDiskGeneration();
      assertThat(diskGeneration.getId()).isEqualTo(started.getIncarnation());
      assertThat(diskGeneration.containsIncarnation(first.getIncarnation())).isFalse();
      assertThat(diskGeneration.containsIncarnation(previousIncarnation)).isFalse();
      assertThat(diskGeneration.isRolledBack()).isEqualTo(isRolledBack);
      if (restartCount == 1) {
        fixture.writeStream(9, 10, 10);
      }
      fixture.restart();
    }
  }
}
