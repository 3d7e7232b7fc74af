package io.rangelog.runtime.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A file that holds space for rewriting the other files of a {@link StateDirectory}, which a
 * copy-on-write file system cannot do in place. The brokers of a machine share it.
 */
final class StateReserve {
  static final String FILE_NAME = "reserve";
  private static final int SIZE_BYTES = 256 << 10;

  /** With less free space, a new reserve could take the space that the last one has released. */
  private static final long MIN_FREE_BYTES = 16L * SIZE_BYTES;

  private final Path directory;
  private final Path path;

  StateReserve(Path directory) {
    this.directory = directory;
    this.path = directory.resolve(FILE_NAME);
  }

  /** Returns false if the file is still incomplete. */
  boolean tryAllocateFile() {
    try {
      if (path.toFile().length() < SIZE_BYTES) {
        if (Files.getFileStore(directory).getUsableSpace() < MIN_FREE_BYTES) {
          return false;
        }
        // A file system that compresses would allocate nothing for zeros.
        byte[] contents = new byte[SIZE_BYTES];
        ThreadLocalRandom.current().nextBytes(contents);
        Files.write(path, contents);
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns false if no file was deleted. */
  boolean releaseFile() {
    return path.toFile().delete();
  }
}
