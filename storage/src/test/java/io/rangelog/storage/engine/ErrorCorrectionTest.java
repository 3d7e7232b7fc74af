package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.storage.ErrorCorrection;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Which damage the storage corrects, and what it keeps behind damage that it cannot correct. */
final class ErrorCorrectionTest {
  private static final String LOG_NAME = "raft-1";

  private final StorageFixture fixture = new StorageFixture(1);

  @Test
  void eachDamagedByteOfAChunkHasItsOwnSyndrome() {
    byte[] chunk = new byte[ErrorCorrection.CHUNK_BYTES];
    int intactChecksum = computeChecksum(chunk);
    Set<Integer> syndromes = new HashSet<>();
    for (int index = 0; index < chunk.length; index++) {
      while (++chunk[index] != 0) {
        syndromes.add(computeChecksum(chunk) ^ intactChecksum);
      }
    }
    assertThat(syndromes.size()).isEqualTo(chunk.length * 255);
    assertThat(syndromes.stream().filter(ErrorCorrection::isWithinOneByte)).isEmpty();
  }

  @Test
  void flippedBitAtAnyOffsetOfTheLogIsCorrected() {
    fixture.restart();
    List<Block> blocks = fixture.writeStream(1, 2, 1000);

    flipEachByte("wal-0", _ -> fixture.assertStreamEquals(1, blocks));
  }

  @Test
  void flippedBitAtAnyOffsetOfAStateFileIsCorrected() {
    byte[][] entries = {createEntry(1, 1500), createEntry(2, 0), createEntry(3, 10)};
    fixture.restart();
    appendEntries(entries);
    fixture.waitForCheckpoint();

    flipEachByte(
        findStateFile(), log -> assertThat(log.takeRecoveredEntries()).containsExactly(entries));
  }

  @Test
  void scrubCorrectsStateFilesWhileTheStorageRuns() {
    StorageFixture running = new StorageFixture(1);
    StateLog log = running.restart().openStateLog("raft-1", running.controlLoop);
    running.waitForCallback(onDurable -> log.append(new byte[100], onDurable));
    running.waitForCheckpoint();
    String fileName = running.listFiles("state-raft-1.*").getFirst();

    for (int byteOffset = 20; byteOffset < 23; byteOffset++) {
      running.disk.flipBit(fileName, (long) byteOffset * Byte.SIZE);
      running.writeStream(byteOffset, 1, 10);
      running.waitForCheckpoint();
    }

    assertThat(running.restartAfterPowerLoss().getDiskGeneration().isDamaged()).isFalse();
  }

  @Test
  void correctionsAreStoredSoThatFlipsDoNotAccumulate() {
    fixture.restart();
    appendEntries(createEntry(1, 20));
    fixture.waitForCheckpoint();

    for (long offset = 0; offset < fixture.disk.getFileSizeBytes(findStateFile()); offset++) {
      fixture.disk.flipBit(findStateFile(), offset * Byte.SIZE);
      fixture.restartAfterPowerLoss();
      assertThat(openLog().takeRecoveredEntries()).containsExactly(createEntry(1, 20));
    }
  }

  @Test
  void blocksBehindADestroyedGroupAreKeptAtTheirOffsets() {
    fixture.restart();
    List<Block> blocks = fixture.writeStream(1, 4, 300);
    fixture.disk.flipBurst("wal-0", 700 * Byte.SIZE);

    RecoveredStream stream = fixture.restart().getRecoveredStreams().getFirst();

    assertThat(stream.lastPosition()).isEqualTo(blocks.getLast().getLastPosition());
    fixture.assertStreamEquals(1, blocks.subList(0, 1));
    fixture.repairFirstGap(1, blocks.subList(1, 2));
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void entriesBehindADestroyedGroupAreSalvagedUntilTheLogIsReplaced() {
    fixture.restart();
    appendEntries(createEntry(1, 700), createEntry(2, 700), createEntry(3, 700));
    fixture.disk.flipBurst("wal-0", 1200 * Byte.SIZE);
    fixture.restart();

    fixture.restartAfterPowerLoss();

    assertThat(openLog().takeRecoveredEntries()).containsExactly(createEntry(1, 700));
    assertThat(openLog().takeSalvagedEntries()).containsExactly(createEntry(3, 700));
    fixture.waitForCallback(onDurable -> openLog().replace(List.of(), onDurable));
    fixture.restart();
    assertThat(openLog().takeSalvagedEntries()).isEmpty();
  }

  @Test
  void bodyThatResemblesAnEntryIsSkippedBehindADestroyedHeader() {
    fixture.restart();
    appendEntries(EntryCodec.encodeEntry(ByteString.copyFromUtf8("nested"), 0), createEntry(2, 10));
    fixture.waitForCheckpoint();
    fixture.disk.flipBurst(findStateFile(), Integer.SIZE);

    fixture.restart();

    assertThat(openLog().takeRecoveredEntries()).isEmpty();
    assertThat(openLog().takeSalvagedEntries()).containsExactly(createEntry(2, 10));
  }

  @Test
  void groupThatFollowedATornOneIsNotSalvaged() {
    fixture.restart();
    fixture.disk.setSyncDelayNanos(StorageFixture.SECOND_NANOS / 10);
    appendEntries(createEntry(0, 300), createEntry(1, 300));
    openLog().append(createEntry(2, 700), () -> {});
    // The next group starts during the fsync of this one, which then counts as torn.
    fixture.scheduler.runFor(StorageFixture.SECOND_NANOS / 12);
    appendEntries(createEntry(3, 700));
    fixture.disk.flipBurst("wal-0", 1200 * Byte.SIZE);

    assertThat(fixture.restart().getDiskGeneration().isDamaged()).isFalse();

    assertThat(openLog().takeRecoveredEntries())
        .containsExactly(createEntry(0, 300), createEntry(1, 300));
    assertThat(openLog().takeSalvagedEntries()).isEmpty();
  }

  private void flipEachByte(String fileName, Consumer<StateLog> checkState) {
    var snapshot = fixture.disk.takeSnapshot();
    for (long offset = 0; offset < fixture.disk.getFileSizeBytes(fileName); offset++) {
      fixture.disk.loadSnapshot(snapshot);
      fixture.disk.flipBit(fileName, offset * Byte.SIZE + offset % Byte.SIZE);
      assertThat(fixture.restart().getDiskGeneration().isDamaged())
          .as("offset %d", offset)
          .isFalse();
      checkState.accept(openLog());
    }
  }

  private void appendEntries(byte[]... entries) {
    for (byte[] entry : entries) {
      fixture.waitForCallback(onDurable -> openLog().append(entry, onDurable));
    }
  }

  private StateLog openLog() {
    return fixture.storage.openStateLog(LOG_NAME, fixture.controlLoop);
  }

  private String findStateFile() {
    return fixture.listFiles("state-" + LOG_NAME + "-.*").getFirst();
  }

  private static byte[] createEntry(int value, int sizeBytes) {
    byte[] entry = new byte[sizeBytes];
    Arrays.fill(entry, (byte) value);
    return entry;
  }

  private static int computeChecksum(byte[] chunk) {
    ByteBuffer checkBytes = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    ErrorCorrection.putCheckBytes(checkBytes, ByteBuffer.wrap(chunk));
    return checkBytes.getInt(0);
  }
}
