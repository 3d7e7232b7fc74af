package io.rangelog.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PersistentMemoryTest {
  @Test
  void unwritableStateDirectoryIsRefused(@TempDir Path directory) throws IOException {
    Path stateHome = Files.createFile(directory.resolve("state"));

    assertThatThrownBy(() -> PersistentMemory.openMemory(stateHome, 1))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("XDG_STATE_HOME");
  }

  @Test
  void syncedValueOutlastsTheProcess(@TempDir Path stateHome)
      throws IOException, InterruptedException {
    try (PersistentMemory memory = PersistentMemory.openMemory(stateHome, 1)) {
      CountDownLatch durable = new CountDownLatch(1);
      memory.setValue(3, 42);
      memory.sync(durable::countDown);
      durable.await();
    }

    try (PersistentMemory memory = PersistentMemory.openMemory(stateHome, 1)) {
      assertThat(memory.getValue(3)).isEqualTo(42);
    }
  }

  @Test
  void valueReachesThePageCacheAtOnce(@TempDir Path stateHome) throws IOException {
    try (PersistentMemory memory = PersistentMemory.openMemory(stateHome, 1)) {
      memory.setValue(3, 42);

      assertThat(readStoredValue(stateHome, 3)).isEqualTo(42);
    }
  }

  /** A store beyond the end of a file gets SIGBUS, like one that finds no space to copy to. */
  @Test
  void failedPageFaultLosesNoValue(@TempDir Path stateHome) throws IOException {
    try (PersistentMemory memory = PersistentMemory.openMemory(stateHome, 1)) {
      memory.setValue(2, 7);
      Files.write(getMemoryPath(stateHome), new byte[0]);

      memory.setValue(3, 42);
      memory.setValue(4, 43);
      assertThat(memory.getValue(3)).isEqualTo(42);
      memory.forceValues();
      memory.setValue(5, 44);

      assertThat(readStoredValue(stateHome, 2)).isEqualTo(7);
      assertThat(readStoredValue(stateHome, 3)).isEqualTo(42);
      assertThat(readStoredValue(stateHome, 4)).isEqualTo(43);
      assertThat(readStoredValue(stateHome, 5)).isEqualTo(44);
    }
  }

  @Test
  void releasedReserveIsAllocatedAgain(@TempDir Path stateHome) throws IOException {
    Path reservePath = StateDirectory.getDirectory(stateHome).resolve(StateReserve.FILE_NAME);
    try (PersistentMemory memory = PersistentMemory.openMemory(stateHome, 1)) {
      Files.delete(reservePath);
      memory.forceValues();

      assertThat(reservePath).isNotEmptyFile();
    }
  }

  private static Path getMemoryPath(Path stateHome) {
    return StateDirectory.getDirectory(stateHome).resolve("disk-0000000000000001");
  }

  private static long readStoredValue(Path stateHome, int slotIndex) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(getMemoryPath(stateHome)))
        .getLong(slotIndex * Long.BYTES);
  }
}
