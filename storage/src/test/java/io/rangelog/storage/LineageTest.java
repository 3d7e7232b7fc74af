package io.rangelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.MachineMemory;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.proto.WriteLoss;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LineageTest {
  private static final int FRAME_HEADER_BYTES = 48;
  private static final int START_UP_STORE_COUNT = 8;

  private final StorageFixture fixture = new StorageFixture(1);
  private Lineage first;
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
    first = fixture.restart().getLineage();
    diskId = fixture.storage.getDiskId();
    fixture.writeStream(1, 3, 10);
  }

  @Test
  void killKeepsLineageWithOrWithoutWrites() {
    for (int restartCount = 1; restartCount <= 6; restartCount++) {
      Lineage lineage = fixture.restart().getLineage();
      assertThat(lineage.getId()).isEqualTo(first.getId());
      assertThat(lineage.getIncarnation()).isEqualTo(first.getIncarnation() + restartCount);
      assertThat(lineage.containsIncarnation(first.getIncarnation())).isTrue();
      assertThat(lineage.containsIncarnation(lineage.getIncarnation() + 1)).isFalse();
      assertThat(lineage.containsIncarnation(0)).isFalse();
      assertThat(lineage.isRolledBack()).isFalse();
      if (restartCount == 3) {
        fixture.writeStream(2, 1, 10);
      }
    }
    assertThat(fixture.storage.getRecoveredStateLogNames()).isEmpty();
  }

  @Test
  void rebootStartsNewLineage() {
    fixture.disk.losePower();
    assertRestartStartsNewLineage(/* isRolledBack= */ false);
  }

  @Test
  void restoreStartsNewLineage() {
    SimulatedDisk.Snapshot snapshot = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    fixture.disk.restoreSnapshot(snapshot);
    assertRestartStartsNewLineage(/* isRolledBack= */ true);
  }

  @Test
  void returnToNewestCopyAfterRestoreStartsNewLineage() {
    SimulatedDisk.Snapshot oldCopy = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    SimulatedDisk.Snapshot newestCopy = fixture.disk.takeSnapshot();
    fixture.disk.restoreSnapshot(oldCopy);
    fixture.restart();
    fixture.disk.restoreSnapshot(newestCopy);
    assertRestartStartsNewLineage(/* isRolledBack= */ true);
  }

  @Test
  void truncatedLogStartsNewLineage() {
    fixture.disk.truncateFile(writeGroupToNewSegment(), 0);
    assertRestartStartsNewLineage(/* isRolledBack= */ true);
  }

  @Test
  void destroyedLastGroupStartsNewLineage() {
    fixture.disk.flipBurst(writeGroupToNewSegment(), FRAME_HEADER_BYTES * Byte.SIZE);
    assertRestartStartsNewLineage(/* isRolledBack= */ true);
  }

  @Test
  void otherCopyWithSameSyncCounterStartsNewLineage() {
    SimulatedDisk.Snapshot commonAncestor = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    long syncCounter = fixture.storage.getSyncCounter();
    SimulatedDisk.Snapshot otherCopy = fixture.disk.takeSnapshot();
    fixture.disk.restoreSnapshot(commonAncestor);
    fixture.restart();
    fixture.writeStream(3, 1, 10);
    assertThat(fixture.storage.getSyncCounter()).isEqualTo(syncCounter);
    fixture.disk.restoreSnapshot(otherCopy);
    assertRestartStartsNewLineage(/* isRolledBack= */ true);
  }

  @Test
  void restoreIsDetectedAfterARebootAndRememberedAfterTheNext() {
    SimulatedDisk.Snapshot backup = fixture.disk.takeSnapshot();
    long forgottenIncarnation = fixture.restart().getLineage().getIncarnation();
    fixture.writeStream(2, 1, 10);
    fixture.disk.restoreSnapshot(backup);
    long restoredIncarnation = fixture.restartAfterPowerLoss().getLineage().getIncarnation();
    fixture.writeStream(3, 1, 10);

    Lineage lineage = fixture.restartAfterPowerLoss().getLineage();

    assertThat(lineage.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.RESTORED);
    assertThat(lineage.getLossSince(forgottenIncarnation)).isEqualTo(WriteLoss.FORGOTTEN);
    assertThat(lineage.getLossSince(restoredIncarnation)).isEqualTo(WriteLoss.NO_KNOWN_LOSS);
  }

  @Test
  void snapshotOfTheLastProcessIsDetectedAfterAReboot() {
    SimulatedDisk.Snapshot snapshot = fixture.disk.takeSnapshot();
    fixture.writeStream(2, 1, 10);
    fixture.disk.restoreSnapshot(snapshot);

    Lineage lineage = fixture.restartAfterPowerLoss().getLineage();

    assertThat(lineage.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.TRUNCATED);
    fixture.syncWrites();
    assertThat(fixture.restartAfterPowerLoss().getLineage().isRolledBack()).isFalse();
  }

  @Test
  void onlyAGracefulStopOfTheLastProcessRulesOutASnapshotOnANewMachine() {
    ((LogStorage) fixture.storage).recordStop(() -> {});
    fixture.syncWrites();
    fixture.disk.moveToNewMachine();
    Lineage moved = fixture.restart().getLineage();
    assertThat(moved.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.RESTORED);
    fixture.writeStream(2, 1, 10);

    fixture.disk.moveToNewMachine();

    assertThat(fixture.restart().getLineage().getLossSince(moved.getIncarnation()))
        .isEqualTo(WriteLoss.POSSIBLY_TRUNCATED);
  }

  @Test
  void damageIsRememberedAfterAKillBeforeTheFirstWriteAndAReboot() {
    fixture.waitForCheckpoint();
    fixture.disk.losePower();
    fixture.listFiles("catalog-.*").forEach(name -> fixture.disk.truncateFile(name, 0));
    fixture.restart();

    for (long streamId = 2; streamId <= 3; streamId++) {
      Lineage lineage = fixture.restartAfterPowerLoss().getLineage();
      assertThat(lineage.getLossSince(first.getIncarnation())).isEqualTo(WriteLoss.DAMAGED);
      assertThat(lineage.isDamaged()).isEqualTo(streamId == 2);
      fixture.writeStream(streamId, 1, 10);
    }
  }

  @Test
  void killDuringStartUpDoesNotHideRollback() {
    for (int storeCount = 0; storeCount < START_UP_STORE_COUNT; storeCount++) {
      InterruptibleMemory memory = new InterruptibleMemory();
      Lineage old = startLineage(memory, LineageHistory.parseEntries(List.of(), 0), 0);
      old.onGroupDurable(5);
      memory.remainingStoreCount = storeCount;
      assertThatThrownBy(() -> startLineage(memory, old.getHistory(), 4))
          .isInstanceOf(CancellationException.class);
      Lineage lineage = startLineage(memory, old.getHistory(), 4);
      assertThat(lineage.containsIncarnation(old.getIncarnation())).isFalse();
      assertThat(lineage.getLossSince(old.getIncarnation()))
          .as("after %d stores", storeCount)
          .isEqualTo(WriteLoss.TRUNCATED);
    }
  }

  @Test
  void returnToAnEarlierHostIsARestoreOnlyForABackup() {
    MachineMemory state = new InterruptibleMemory();
    MachineMemory firstHost = new InterruptibleMemory();
    LineageHistory history = LineageHistory.parseEntries(List.of(), 0);
    LineageHistory backup = history;
    long syncCounter = 0;

    for (MachineMemory host : List.of(firstHost, new InterruptibleMemory(), firstHost)) {
      Lineage lineage = new Lineage(host, state, history, syncCounter, false, fixture.random);
      lineage.onGroupDurable(++syncCounter);
      assertThat(lineage.getLossSince(0)).isEqualTo(WriteLoss.NO_KNOWN_LOSS);
      assertThat(lineage.containsIncarnation(history.getLastIncarnation())).isFalse();
      backup = history;
      history = lineage.getHistory();
    }

    assertThat(new Lineage(firstHost, state, backup, 2, false, fixture.random).getLossSince(0))
        .isEqualTo(WriteLoss.RESTORED);
  }

  private Lineage startLineage(MachineMemory memory, LineageHistory history, long syncCounter) {
    return new Lineage(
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
  private void assertRestartStartsNewLineage(boolean isRolledBack) {
    long previousIncarnation = fixture.storage.getLineage().getIncarnation();
    Lineage started = fixture.restart().getLineage();
    assertThat(fixture.storage.getDiskId()).isEqualTo(diskId);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      Lineage lineage = fixture.storage.getLineage();
      assertThat(lineage.getId()).isEqualTo(started.getIncarnation());
      assertThat(lineage.containsIncarnation(first.getIncarnation())).isFalse();
      assertThat(lineage.containsIncarnation(previousIncarnation)).isFalse();
      assertThat(lineage.isRolledBack()).isEqualTo(isRolledBack);
      if (restartCount == 1) {
        fixture.writeStream(9, 10, 10);
      }
      fixture.restart();
    }
  }
}
