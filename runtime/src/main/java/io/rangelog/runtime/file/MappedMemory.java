package io.rangelog.runtime.file;

import io.rangelog.runtime.MachineMemory;
import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link MachineMemory} that a reboot clears, in a mapped file of a tmpfs. */
final class MappedMemory implements MachineMemory, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MappedMemory.class);
  private static final Path BOOT_DIRECTORY = Path.of("/dev/shm");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private ByteBuffer buffer = ByteBuffer.allocate(MemoryFiles.SIZE_BYTES);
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

  private void mapFile(Path path) throws IOException {
    channel = MemoryFiles.openFile(path);
    buffer = channel.map(FileChannel.MapMode.READ_WRITE, 0, MemoryFiles.SIZE_BYTES);
  }
}
