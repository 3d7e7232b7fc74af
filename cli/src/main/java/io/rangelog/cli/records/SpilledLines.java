package io.rangelog.cli.records;

import io.rangelog.protocol.IntervalSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The lines that wait on disk, in one queue per set of keys that became unavailable together. */
final class SpilledLines implements AutoCloseable {
  private record Queue(IntervalSet keys, SpillFile file) {}

  private final Path directory;
  private final long maxFileBytes;
  private final long maxLineCount;

  /** The key sets are disjoint. */
  private final List<Queue> queues = new ArrayList<>();

  SpilledLines(Path directory, long maxFileBytes, long maxLineCount) {
    this.directory = directory;
    this.maxFileBytes = maxFileBytes;
    this.maxLineCount = maxLineCount;
  }

  /** Returns whether a line with {@code keyHash} would overtake a spilled one if it were sent. */
  boolean containsKey(long keyHash) {
    return findQueue(keyHash) != null;
  }

  long getLineCount() {
    return queues.stream().mapToLong(queue -> queue.file().getLineCount()).sum();
  }

  /**
   * Appends a line whose key has a queue or is in {@code unavailableKeys}. Returns false at a
   * limit, or if the disk refuses the line.
   */
  boolean tryAddEntry(SpillFile.Entry entry, IntervalSet unavailableKeys) {
    long fileBytes = queues.stream().mapToLong(queue -> queue.file().getFileBytes()).sum();
    if (fileBytes >= maxFileBytes || getLineCount() >= maxLineCount) {
      return false;
    }
    try {
      Queue queue = findQueue(entry.line().keyHash());
      if (queue == null) {
        IntervalSet keys =
            queues.stream().map(Queue::keys).reduce(unavailableKeys, IntervalSet::subtract);
        queue = new Queue(keys, new SpillFile(directory));
        queues.add(queue);
      }
      queue.file().addEntry(entry);
      return true;
    } catch (IOException e) {
      // The caller keeps the line and waits, as it does at a limit.
      return false;
    }
  }

  /** Passes the first lines of each queue to {@code tryConsume}, until it returns false. */
  void removeEntries(Predicate<SpillFile.Entry> tryConsume) throws IOException {
    for (Queue queue : List.copyOf(queues)) {
      SpillFile file = queue.file();
      while (file.getLineCount() > 0 && tryConsume.test(file.getFirstEntry())) {
        file.removeFirstEntry();
      }
      if (file.getLineCount() == 0) {
        queues.remove(queue);
        file.close();
      }
    }
  }

  /** Divides each queue whose keys have partly returned, so that they do not wait for the rest. */
  void splitQueues(IntervalSet unavailableKeys) throws IOException {
    for (Queue queue : List.copyOf(queues)) {
      IntervalSet availableKeys = queue.keys().subtract(unavailableKeys);
      if (!availableKeys.isEmpty() && !availableKeys.equals(queue.keys())) {
        trySplitQueue(queue, availableKeys);
      }
    }
  }

  @Override
  public void close() {
    try {
      while (!queues.isEmpty()) {
        queues.removeLast().file().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void trySplitQueue(Queue queue, IntervalSet availableKeys) throws IOException {
    List<Queue> parts = new ArrayList<>();
    try {
      parts.add(new Queue(availableKeys, new SpillFile(directory)));
      parts.add(new Queue(queue.keys().subtract(availableKeys), new SpillFile(directory)));
      queue.file().copyEntries(availableKeys, parts.get(0).file(), parts.get(1).file());
    } catch (IOException e) {
      // Without space for the copy, the lines stay in one queue.
      for (Queue part : parts) {
        part.file().close();
      }
      return;
    }
    queues.remove(queue);
    queues.addAll(parts);
    queue.file().close();
  }

  private @Nullable Queue findQueue(long keyHash) {
    for (Queue queue : queues) {
      if (queue.keys().contains(keyHash)) {
        return queue;
      }
    }
    return null;
  }
}
