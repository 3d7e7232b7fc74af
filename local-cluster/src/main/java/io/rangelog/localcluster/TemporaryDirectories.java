package io.rangelog.localcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** Directories under {@code TMPDIR}, which selects the disk that a run measures. */
public final class TemporaryDirectories {
  private TemporaryDirectories() {}

  public static Path createDirectory(String prefix) throws IOException {
    String parent =
        Objects.requireNonNullElse(System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir"));
    return Files.createTempDirectory(Path.of(parent), prefix).toRealPath();
  }

  public static void deleteDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
