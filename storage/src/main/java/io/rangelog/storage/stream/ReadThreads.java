package io.rangelog.storage.stream;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.StorageConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs each read of a data file on the disk thread with the fewest pending reads. Thread-safe. */
final class ReadThreads {
  private record ReadThread(DiskQueue queue, StreamFileReader reader, AtomicInteger pendingCount) {}

  private final List<ReadThread> threads = new ArrayList<>();

  ReadThreads(StorageConfig config, Disk disk) {
    for (int i = 0; i < config.readThreadCount(); i++) {
      threads.add(
          new ReadThread(
              disk.createQueue("read-" + i),
              new StreamFileReader(config, disk, ReadErrorPolicy.ZERO_FILL),
              new AtomicInteger()));
    }
  }

  /** Both arguments run on the disk thread. {@code onComplete} must not block. */
  <T> void submitRead(Function<StreamFileReader, T> read, Consumer<T> onComplete) {
    ReadThread thread =
        Collections.min(threads, Comparator.comparingInt(each -> each.pendingCount().get()));
    thread.pendingCount().incrementAndGet();
    AtomicReference<T> result = new AtomicReference<>();
    thread
        .queue()
        .submit(
            () -> result.set(read.apply(thread.reader())),
            () -> {
              thread.pendingCount().decrementAndGet();
              onComplete.accept(Objects.requireNonNull(result.get()));
            });
  }
}
