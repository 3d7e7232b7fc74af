package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.MachineMemory;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.DiskGenerationHistory;
import io.rangelog.storage.proto.WriteLoss;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts data directories on machines whose state directories have a record of other processes. */
final class FormerMachineTest {
  private final Random random = new Random(1);
  private final Machine primary = new Machine();
  private final Machine standby = new Machine();
  private final Directory backup =
      primary
          .runProcess(new Directory(DiskGenerationHistory.parseEntries(List.of(), 0), 0), 5)
          .addStop();

  private record Directory(DiskGenerationHistory history, long syncCounter) {
    Directory addStop() {
      return new Directory(history.addStop(), syncCounter);
    }
  }

  private static final class CachedMemory implements MachineMemory {
    private long[] values = new long[SLOT_COUNT];
    private long[] durableValues = new long[SLOT_COUNT];

    @Override
    public long getValue(int slotIndex) {
      return values[slotIndex];
    }

    @Override
    public void setValue(int slotIndex, long value) {
      values[slotIndex] = value;
    }

    @Override
    public void forceValues() {
      durableValues = values.clone();
    }
  }

  private final class Machine {
    private final CachedMemory persistentMemory = new CachedMemory();
    private CachedMemory bootMemory = new CachedMemory();

    DiskGeneration startProcess(Directory directory) {
      return new DiskGeneration(
          bootMemory,
          persistentMemory,
          directory.history(),
          directory.syncCounter(),
          /* salvaged= */ false,
          random);
    }

    Directory runProcess(Directory directory, int groupCount) {
      DiskGeneration diskGeneration = startProcess(directory);
      diskGeneration.onGroupDurable(directory.syncCounter() + groupCount);
      return new Directory(diskGeneration.getHistory(), directory.syncCounter() + groupCount);
    }

    WriteLoss detectLoss(Directory directory) {
      return startProcess(directory).getLossSince(directory.history().getLastIncarnation());
    }

    void rebootSystem() {
      persistentMemory.forceValues();
      losePower();
    }

    void losePower() {
      persistentMemory.values = persistentMemory.durableValues.clone();
      bootMemory = new CachedMemory();
    }
  }

  @Test
  void stoppedDirectoryWithTheStartNumberOfAnotherProcessIsNotTruncated() {
    primary.runProcess(backup, 100);
    primary.rebootSystem();
    Directory moved = standby.runProcess(backup, 10).addStop();

    assertThat(primary.detectLoss(moved)).isEqualTo(WriteLoss.RESTORED);
  }

  @Test
  void stoppedDirectoryReturnsToItsFormerMachineAsToANewOne() {
    primary.rebootSystem();
    Directory moved = standby.runProcess(backup, 10).addStop();

    assertThat(primary.detectLoss(moved)).isEqualTo(WriteLoss.RESTORED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void snapshotFromAnotherMachineIsPossiblyTruncatedAtAnyStartNumber(int restartCount) {
    Directory abandoned = backup;
    for (int index = 0; index < restartCount; index++) {
      abandoned = primary.runProcess(abandoned, 1);
    }
    primary.rebootSystem();

    assertThat(primary.detectLoss(standby.runProcess(backup, 10)))
        .isEqualTo(WriteLoss.POSSIBLY_TRUNCATED);
  }

  @Test
  void snapshotFromAnotherMachineIsPossiblyTruncatedWithoutAReboot() {
    assertThat(primary.detectLoss(standby.runProcess(backup, 10)))
        .isEqualTo(WriteLoss.POSSIBLY_TRUNCATED);
  }

  @Test
  void snapshotFromAMachineWithACopyOfTheStateDirectoryIsPossiblyTruncated() {
    primary.rebootSystem();
    standby.persistentMemory.values = primary.persistentMemory.values.clone();

    assertThat(primary.detectLoss(standby.runProcess(backup, 10)))
        .isEqualTo(WriteLoss.POSSIBLY_TRUNCATED);
  }

  @Test
  void onlyABackupFromAfterTheStopContainsIt() {
    Directory running = primary.runProcess(backup, 10);
    long incarnation = running.history().getLastIncarnation();
    Directory stopped = running.addStop();
    primary.runProcess(stopped, 10);

    assertThat(standby.startProcess(running).containsStopAfter(incarnation)).isFalse();
    Directory restored = primary.runProcess(stopped, 10);
    assertThat(restored.history().containsStopAfter(incarnation)).isTrue();
    assertThat(primary.startProcess(restored).containsStopAfter(incarnation)).isTrue();
  }

  @Test
  void powerLossesBeforeAnyWriteBackAreNoLoss() {
    Directory directory = backup;
    for (int index = 0; index < 3; index++) {
      directory = standby.runProcess(directory, 10);
      standby.losePower();
      assertThat(standby.detectLoss(directory)).isEqualTo(WriteLoss.NO_KNOWN_LOSS);
      standby.losePower();
    }
  }
}
