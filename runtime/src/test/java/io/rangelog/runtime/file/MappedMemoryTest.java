package io.rangelog.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedMemoryTest {
  @Test
  void unwritableStateDirectoryIsRefused(@TempDir Path directory) throws IOException {
    Path stateHome = Files.createFile(directory.resolve("state"));

    assertThatThrownBy(() -> MappedMemory.openPersistentMemory(stateHome, 1))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("XDG_STATE_HOME");
  }

  @Test
  void syncedValueOutlastsTheProcess(@TempDir Path stateHome)
      throws IOException, InterruptedException {
    try (MappedMemory memory = MappedMemory.openPersistentMemory(stateHome, 1)) {
      CountDownLatch durable = new CountDownLatch(1);
      memory.setValue(3, 42);
      memory.sync(durable::countDown);
      durable.await();
    }

    try (MappedMemory memory = MappedMemory.openPersistentMemory(stateHome, 1)) {
      assertThat(memory.getValue(3)).isEqualTo(42);
    }
  }
}
