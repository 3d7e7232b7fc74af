package io.rangelog.runtime.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangelog.runtime.MachineMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Opens the files that hold the slots of a {@link MachineMemory}. */
final class MemoryFiles {
  static final int SIZE_BYTES = MachineMemory.SLOT_COUNT * Long.BYTES;
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");

  private MemoryFiles() {}

  /** Returns a locked channel to a file of at least {@link #SIZE_BYTES}, which may be new. */
  static FileChannel openFile(Path path) throws IOException {
    FileChannel channel =
        FileChannel.open(
            path,
            Set.of(READ, WRITE, CREATE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      // Every user may create files in /dev/shm.
      if (!Files.getOwner(path).equals(Files.getOwner(PROCESS_DIRECTORY))) {
        throw new IOException(path + " belongs to another user");
      }
      if (channel.tryLock() == null) {
        throw new IOException("another broker runs on a copy of this data directory");
      }
      if (channel.size() < SIZE_BYTES) {
        // Allocates the page now. A store to a mapping could not report a full file system.
        channel.write(ByteBuffer.allocate(SIZE_BYTES), 0);
      }
      return channel;
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e;
    }
  }
}
