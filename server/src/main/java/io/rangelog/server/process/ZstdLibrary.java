package io.rangelog.server.process;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The native library of zstd, which must be extracted from its jar. */
public final class ZstdLibrary {
  private ZstdLibrary() {}

  /**
   * Extracts the library to the temporary directory or, if that is full, read-only or mounted with
   * {@code noexec}, to the first usable one of {@code otherDirectories}. No file remains.
   */
  public static void loadLibrary(List<Path> otherDirectories) throws IOException {
    try {
      Native.load();
    } catch (LinkageError firstFailure) {
      if (otherDirectories.stream().noneMatch(ZstdLibrary::tryLoadFrom)) {
        throw new IOException(
            ("a broker needs the zstd library, which cannot be loaded from %s or from %s; set"
                    + " -Djava.io.tmpdir to a writable directory that allows execution (%s)")
                .formatted(
                    System.getProperty("java.io.tmpdir"),
                    otherDirectories,
                    firstFailure.getMessage()),
            firstFailure);
      }
    }
  }

  private static boolean tryLoadFrom(Path directory) {
    try {
      Native.load(directory.toFile());
      return true;
    } catch (LinkageError _) {
      return false;
    }
  }
}
