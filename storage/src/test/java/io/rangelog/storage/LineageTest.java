package io.rangelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.MachineMemory;
import io.rangelog.simulated.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LineageTest {
  private static final int FRAME_HEADER_BYTES = 48;
  private static final int START_UP_STORE_COUNT = 7;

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
  void killDuringStartUpDoesNotHideRollback() {
    for (int storeCount = 0; storeCount < START_UP_STORE_COUNT; storeCount++) {
      InterruptibleMemory memory = new InterruptibleMemory();
      Lineage old = new Lineage(memory, 0, 0, false, fixture.random);
      old.onGroupDurable(5);
      memory.remainingStoreCount = storeCount;
      assertThatThrownBy(() -> new Lineage(memory, old.getIncarnation(), 4, false, fixture.random))
          .isInstanceOf(CancellationException.class);
      Lineage lineage = new Lineage(memory, old.getIncarnation(), 4, false, fixture.random);
      assertThat(lineage.containsIncarnation(old.getIncarnation())).isFalse();
      assertThat(lineage.isRolledBack()).as("after %d stores", storeCount).isTrue();
    }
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
