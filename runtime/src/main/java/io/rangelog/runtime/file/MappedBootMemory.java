package io.rangelog.runtime.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangelog.runtime.BootMemory;
import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link BootMemory} in a mapped file of Linux's memory-backed file system. */
final class MappedBootMemory implements BootMemory, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MappedBootMemory.class);
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
  private static final int SIZE_BYTES = SLOT_COUNT * Long.BYTES;

  private ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
  private @Nullable FileChannel channel;

  /**
   * Maps the file of {@code diskId}. If that fails, the values end with this process, which is safe
   * because it looks like a reboot.
   */
  MappedBootMemory(long diskId) {
    try {
      String bootId = Files.readString(BOOT_ID_FILE).strip();
      buffer = mapFile(DIRECTORY.resolve("rangelog-%016x-%s".formatted(diskId, bootId)));
    } catch (IOException | OverlappingFileLockException e) {
      LOGGER.warn(
          "Each restart of this broker will count as a reboot, because it cannot keep its sync"
              + " counter in {}: {}",
          DIRECTORY,
          e.toString());
    }
  }

  @Override
  public long getValue(int slotIndex) {
    return buffer.getLong(slotIndex * Long.BYTES);
  }

  @Override
  public void setValue(int slotIndex, long value) {
    buffer.putLong(slotIndex * Long.BYTES, value);
    VarHandle.storeStoreFence();
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private ByteBuffer mapFile(Path path) throws IOException {
    channel =
        FileChannel.open(
            path,
            Set.of(READ, WRITE, CREATE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    // Every user may create files in the directory.
    if (!Files.getOwner(path).equals(Files.getOwner(PROCESS_DIRECTORY))) {
      throw new IOException(path + " belongs to another user");
    }
    if (channel.tryLock() == null) {
      throw new IOException("another broker runs on a copy of this data directory");
    }
    if (channel.size() < SIZE_BYTES) {
      // Allocates the page now. A store to the mapping could not report a full file system.
      channel.write(ByteBuffer.allocate(SIZE_BYTES), 0);
    }
    return channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES);
  }
}
