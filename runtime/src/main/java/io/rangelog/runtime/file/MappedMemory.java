package io.rangelog.runtime.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangelog.runtime.MachineMemory;
import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link MachineMemory} in a mapped file. */
final class MappedMemory implements MachineMemory, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MappedMemory.class);
  private static final Path BOOT_DIRECTORY = Path.of("/dev/shm");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
  private static final int SIZE_BYTES = SLOT_COUNT * Long.BYTES;

  private ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
  private @Nullable FileChannel channel;

  private MappedMemory() {}

  /** Without its file, each process looks like the first after a reboot, which is safe. */
  static MappedMemory openBootMemory(long diskId) {
    MappedMemory memory = new MappedMemory();
    try {
      String bootId = Files.readString(BOOT_ID_FILE).strip();
      memory.mapFile(BOOT_DIRECTORY.resolve("rangelog-%016x-%s".formatted(diskId, bootId)));
    } catch (IOException | OverlappingFileLockException e) {
      LOGGER.warn(
          "Each restart of this broker will count as a reboot, because it cannot keep its sync"
              + " counter in {}: {}",
          BOOT_DIRECTORY,
          e.toString());
    }
    return memory;
  }

  /**
   * Uses the {@link StateDirectory}.
   *
   * @throws IOException if the file is unusable, since restored brokers could then fork the cluster
   */
  static MappedMemory openPersistentMemory(long diskId) throws IOException {
    return openPersistentMemory(StateDirectory.getStateHome(), diskId);
  }

  static MappedMemory openPersistentMemory(Path stateHome, long diskId) throws IOException {
    Path directory = StateDirectory.getDirectory(stateHome);
    MappedMemory memory = new MappedMemory();
    try {
      memory.mapFile(Files.createDirectories(directory).resolve("disk-%016x".formatted(diskId)));
      try (FileChannel directoryChannel = FileChannel.open(directory, READ)) {
        directoryChannel.force(true);
      }
    } catch (IOException | OverlappingFileLockException e) {
      memory.close();
      throw new IOException(
          ("the state directory %s is unusable, and a broker needs it to detect a restored backup;"
                  + " set XDG_STATE_HOME to a writable, persistent directory (%s)")
              .formatted(directory, e),
          e);
    }
    return memory;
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
  public void forceValues() {
    if (buffer instanceof MappedByteBuffer mapping) {
      mapping.force();
    }
  }

  @Override
  public void sync(Runnable onDurable) {
    Runnable task =
        () -> {
          forceValues();
          onDurable.run();
        };
    new Thread(task, "machine-memory-sync").start();
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void mapFile(Path path) throws IOException {
    channel =
        FileChannel.open(
            path,
            Set.of(READ, WRITE, CREATE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    // Every user may create files in BOOT_DIRECTORY.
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
    buffer = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES);
  }
}
