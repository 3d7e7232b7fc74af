package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.storage.StateLog;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeStateLogTest {
  private static final String LOG_NAME = "producers-1";
  private static final int ENTRY_BYTES = 1 << 20;
  private static final int ENTRY_COUNT = (int) (StateFiles.MAX_LOADED_BYTES / ENTRY_BYTES) + 1;

  private final StorageFixture fixture = new StorageFixture(1);

  @Test
  void largeLogIsReadFromItsFileAndThenFromTheWriteAheadLog() {
    writeLargeLog();
    fixture.waitForCallback(onDurable -> openLog().append(new byte[] {ENTRY_COUNT}, onDurable));
    fixture.restart();
    fixture.waitForCheckpoint();

    assertThat(openLog().getSizeBytes()).isEqualTo((long) ENTRY_COUNT * ENTRY_BYTES + 1);
    assertThat(readEntryIndexes())
        .isEqualTo(IntStream.rangeClosed(0, ENTRY_COUNT).boxed().toList());
  }

  /** Entries that start-up had kept in the heap would hide the damage. */
  @Test
  void largeLogStaysOnDiskUntilItIsRead() {
    writeLargeLog();
    fixture.restart();

    fixture.disk.flipBurst(fixture.listFiles("state-producers.*").getFirst(), 8000);

    assertThatThrownBy(this::readEntryIndexes)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("damaged after the start");
  }

  @Test
  void compactionWithoutSpaceKeepsTheLogAndTheReserve() {
    fixture.disk.setCapacityBytes(4 * ENTRY_BYTES);
    fixture.restart();
    fixture.waitForCallback(onDurable -> openLog().replace(createEntries(1), onDurable));
    fixture.waitForCheckpoint();
    List<String> reserveFiles = fixture.listFiles("reserve-.*");
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + ENTRY_BYTES / 2);

    fixture.waitForCallback(onFinished -> openLog().compact(createEntries(1), onFinished));
    fixture.waitForCallback(onDurable -> openLog().append(new byte[] {1}, onDurable));

    assertThat(fixture.listFiles("reserve-.*")).isNotEmpty().isEqualTo(reserveFiles);
    assertThat(openLog().getSizeBytes()).isEqualTo(ENTRY_BYTES + 1);
    fixture.restart();
    assertThat(readEntryIndexes()).containsExactly(0, 1);
  }

  private void writeLargeLog() {
    fixture.restart();
    fixture.waitForCallback(onDurable -> openLog().compact(createEntries(ENTRY_COUNT), onDurable));
  }

  private List<Integer> readEntryIndexes() {
    List<Integer> indexes = new ArrayList<>();
    openLog().takeRecoveredEntriesLazily().readEntries(entry -> indexes.add((int) entry[0]));
    return indexes;
  }

  private StateLog openLog() {
    return fixture.storage.openStateLog(LOG_NAME, fixture.controlLoop);
  }

  private static List<byte[]> createEntries(int entryCount) {
    List<byte[]> entries = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      entries.add(new byte[ENTRY_BYTES]);
      entries.getLast()[0] = (byte) index;
    }
    return entries;
  }
}
