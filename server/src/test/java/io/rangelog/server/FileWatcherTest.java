package io.rangelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileWatcherTest {
  @Test
  void failedLoadIsRepeatedWithoutAChangeOfTheFile(@TempDir Path directory) throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    CompletableFuture<Boolean> loaded = new CompletableFuture<>();

    FileWatcher.startWatching(
        List.of(Files.writeString(directory.resolve("certificate"), "contents")),
        () -> {
          if (attemptCount.incrementAndGet() == 1) {
            throw new IllegalArgumentException("the certificate is not valid yet");
          }
          loaded.complete(true);
        });

    assertThat(loaded).succeedsWithin(Duration.ofMinutes(1));
  }
}
