package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.runtime.Disk;
import io.rangelog.storage.StateLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The entries of one state log at start-up. The logs may be larger than the heap, so those of a
 * large file stay on disk until their owner reads them.
 *
 * @param unloadedBytes the prefix of the file whose entries precede {@code loadedEntries}
 * @param sizeBytes the total size of the intact entries
 * @param intact whether those are all entries
 */
record RecoveredStateLog(
    Disk disk,
    String fileName,
    long unloadedBytes,
    List<ByteString> loadedEntries,
    long sizeBytes,
    boolean intact)
    implements StateLog.Entries {

  /** Verifies the first {@code fileBytes} of a file, and keeps their entries if {@code load}. */
  static RecoveredStateLog verifyFile(
      Disk disk, String fileName, long fileBytes, boolean load, List<ByteString> unwrittenEntries)
      throws IOException {
    List<ByteString> entries = new ArrayList<>();
    long[] sizeBytes = {unwrittenEntries.stream().mapToLong(ByteString::size).sum()};
    boolean intact =
        EntryFile.scanEntries(
            disk,
            fileName,
            fileBytes,
            entry -> {
              sizeBytes[0] += entry.size();
              if (load) {
                entries.add(entry);
              }
            });
    entries.addAll(unwrittenEntries);
    return new RecoveredStateLog(
        disk, fileName, load ? 0 : fileBytes, entries, sizeBytes[0], intact);
  }

  @Override
  public void readEntries(Consumer<byte[]> consumer) {
    try {
      if (!scanEntries(entry -> consumer.accept(entry.toByteArray()))) {
        throw new IOException("it was damaged after the start, and the next start salvages it");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + fileName + ": " + e.getMessage(), e);
    }
  }

  /** Passes the intact entries, and returns whether none in the unloaded prefix is damaged. */
  boolean scanEntries(Consumer<ByteString> consumer) throws IOException {
    boolean isPrefixIntact = EntryFile.scanEntries(disk, fileName, unloadedBytes, consumer);
    loadedEntries.forEach(consumer);
    return isPrefixIntact;
  }
}
