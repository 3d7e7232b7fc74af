package io.rangelog.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpaceReclaimerTest {
  @TempDir private Path directory;

  @Test
  void unlinkWithoutSpaceIsRepeated() throws IOException {
    Path path = Files.createFile(directory.resolve("data"));

    createReclaimer("No space left on device").deleteFile(path);

    assertThat(path).doesNotExist();
  }

  @Test
  void otherUnlinkFailureIsThrown() throws IOException {
    Path path = Files.createFile(directory.resolve("data"));

    assertThatThrownBy(() -> createReclaimer("Input/output error").deleteFile(path))
        .hasMessageContaining("Input/output error");
  }

  private SpaceReclaimer createReclaimer(String firstFailureReason) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    return new SpaceReclaimer(
        directory,
        (work, onComplete) -> {},
        () -> false,
        path -> {
          if (!hasFailed.getAndSet(true)) {
            throw new FileSystemException(path.toString(), null, firstFailureReason);
          }
          Files.delete(path);
        });
  }
}
