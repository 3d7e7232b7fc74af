package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A storage on a simulated disk that starts with the given files. */
final class DataDirectory {
  private static final long TIMEOUT_NANOS = 600_000_000_000L;

  final Scheduler scheduler;
  final EventLoop loop;
  final Disk disk;

  /** A reopened directory needs another {@code seed}, or a new log salt would equal the old one. */
  DataDirectory(long seed, Map<String, byte[]> contentsByName) throws IOException {
    scheduler = new Scheduler(seed);
    loop = scheduler.createProcess("broker").createLoop("data");
    disk =
        new SimulatedDisk(scheduler.splitRandom())
            .mount(
                loop,
                error -> {
                  throw new AssertionError("the disk was taken out of service", error);
                });
    for (Map.Entry<String, byte[]> entry : contentsByName.entrySet()) {
      try (DiskFile file = disk.open(entry.getKey(), Disk.OpenMode.CREATE)) {
        file.write(ByteBuffer.wrap(entry.getValue()), 0);
        disk.syncFiles(List.of(file));
      }
    }
    disk.syncDirectory();
  }

  Storage openStorage() {
    return LogStorage.open(StorageConfig.createForSimulation(1), disk, loop);
  }

  SortedMap<String, byte[]> readFiles() throws IOException {
    SortedMap<String, byte[]> contentsByName = new TreeMap<>();
    for (String name : disk.listFiles()) {
      try (DiskFile file = disk.open(name, Disk.OpenMode.EXISTING)) {
        byte[] bytes = new byte[Math.toIntExact(file.getSizeBytes())];
        file.read(ByteBuffer.wrap(bytes), 0);
        contentsByName.put(name, bytes);
      }
    }
    return contentsByName;
  }

  /** Starts an operation, and returns the value that it passes to its callback. */
  <T> T waitForResult(Consumer<Consumer<T>> operation) {
    AtomicReference<T> result = new AtomicReference<>();
    operation.accept(result::set);
    assertThat(scheduler.runUntil(() -> result.get() != null, TIMEOUT_NANOS))
        .as("operation completed")
        .isTrue();
    return result.get();
  }

  void syncWrites(Storage storage) {
    this.<Boolean>waitForResult(callback -> storage.sync(() -> callback.accept(true)));
  }
}
