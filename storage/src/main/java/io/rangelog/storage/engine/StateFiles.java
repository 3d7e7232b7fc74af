package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.runtime.Disk;
import io.rangelog.storage.proto.FileExtent;
import io.rangelog.storage.proto.StateFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable contents of the state logs: per log, a file extent and then the entries that are so
 * far only in the write-ahead log. The checkpointer's lock guards it.
 */
final class StateFiles {
  private static final String SALVAGED_PREFIX = "salvaged-";

  /** The files of all logs that start-up keeps in the heap. The others are read a second time. */
  static final long MAX_LOADED_BYTES = 16 << 20;

  private final FileNames fileNames;
  private final Map<String, DurableLog> logs = new TreeMap<>();
  private final List<String> obsoleteFileNames = new ArrayList<>();
  private long unwrittenBytes;

  /** The logs that were replaced since the last lost write. It is null if no write was lost. */
  private @Nullable Set<String> contiguousLogNames;

  private record DurableLog(FileExtent extent, List<ByteString> unwrittenEntries) {}

  StateFiles(FileNames fileNames) {
    this.fileNames = fileNames;
  }

  /** Returns an upper bound of the memory that the next checkpoint frees. */
  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  /** Returns the name of the log that holds the salvaged entries of the log {@code name}. */
  static String getSalvagedName(String name) {
    return isSalvagedName(name) ? name : SALVAGED_PREFIX + name;
  }

  static boolean isSalvagedName(String name) {
    return name.startsWith(SALVAGED_PREFIX);
  }

  /** Any log may have lost an entry, so its later entries are salvaged until it is replaced. */
  void onWritesLost() {
    contiguousLogNames = new HashSet<>();
  }

  /** Deletes a log whose file is damaged, and keeps {@code intactEntries} as salvaged ones. */
  void salvageEntries(String name, List<ByteString> intactEntries) {
    removeLog(name);
    intactEntries.forEach(entry -> append(getSalvagedName(name), entry));
  }

  void append(String name, ByteString entry) {
    boolean contiguous = contiguousLogNames == null || contiguousLogNames.contains(name);
    logs.computeIfAbsent(
            contiguous ? name : getSalvagedName(name),
            key -> new DurableLog(FileExtent.getDefaultInstance(), new ArrayList<>()))
        .unwrittenEntries()
        .add(entry);
    unwrittenBytes += entry.size();
  }

  void replace(String name, FileExtent extent, List<ByteString> entries) {
    delete(name);
    logs.put(name, new DurableLog(extent, new ArrayList<>()));
    entries.forEach(entry -> append(name, entry));
  }

  void delete(String name) {
    removeLog(name);
    removeLog(getSalvagedName(name));
    if (contiguousLogNames != null) {
      contiguousLogNames.add(name);
    }
  }

  List<StateFile> listFiles() {
    List<StateFile> files = new ArrayList<>();
    logs.forEach(
        (name, log) ->
            files.add(StateFile.newBuilder().setName(name).setExtent(log.extent()).build()));
    return files;
  }

  /** Extends the extents by the unwritten entries, and returns the writes that they now need. */
  List<EntryFile.Append> takeAppends() {
    List<EntryFile.Append> appends = new ArrayList<>();
    for (Map.Entry<String, DurableLog> entry : logs.entrySet()) {
      DurableLog log = entry.getValue();
      if (!log.unwrittenEntries().isEmpty()) {
        long sizeBytes = log.extent().getSizeBytes();
        long number = sizeBytes > 0 ? log.extent().getFileNumber() : fileNames.allocateNumber();
        String fileName = FileNames.getStateFileName(entry.getKey(), number);
        appends.add(new EntryFile.Append(fileName, sizeBytes, log.unwrittenEntries()));
        FileExtent extent =
            FileExtent.newBuilder()
                .setFileNumber(number)
                .setSizeBytes(appends.getLast().getEndOffset())
                .build();
        entry.setValue(new DurableLog(extent, new ArrayList<>()));
      }
    }
    unwrittenBytes = 0;
    return appends;
  }

  /** Returns the files that the next manifest no longer names. */
  List<String> takeObsoleteFileNames() {
    List<String> names = List.copyOf(obsoleteFileNames);
    obsoleteFileNames.clear();
    return names;
  }

  /** Verifies the entries of every log, and returns them by log name. */
  Map<String, RecoveredStateLog> readLogs(Disk disk) throws IOException {
    Map<String, RecoveredStateLog> logsByName = new TreeMap<>();
    long loadedBytes = 0;
    for (Map.Entry<String, DurableLog> entry : logs.entrySet()) {
      FileExtent extent = entry.getValue().extent();
      boolean load = loadedBytes + extent.getSizeBytes() <= MAX_LOADED_BYTES;
      loadedBytes += load ? extent.getSizeBytes() : 0;
      logsByName.put(
          entry.getKey(),
          RecoveredStateLog.verifyFile(
              disk,
              FileNames.getStateFileName(entry.getKey(), extent.getFileNumber()),
              extent.getSizeBytes(),
              load,
              entry.getValue().unwrittenEntries()));
    }
    return logsByName;
  }

  private void removeLog(String name) {
    DurableLog log = logs.remove(name);
    if (log != null && log.extent().getSizeBytes() > 0) {
      obsoleteFileNames.add(FileNames.getStateFileName(name, log.extent().getFileNumber()));
    }
  }
}
