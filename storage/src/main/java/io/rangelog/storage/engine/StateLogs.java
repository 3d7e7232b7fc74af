package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.FileExtent;
import io.rangelog.storage.proto.Mutation;
import io.rangelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link StateLog} over the write-ahead log. A replacement that exceeds one write buffer
 * goes to a file of its own first, and only the file's name goes through the log. Until then the
 * later writes of that state log, and of no other, are held back. Thread-safe.
 */
final class StateLogs {
  private static final Pattern VALID_NAME = Pattern.compile("[a-z0-9-]{1,200}");

  private final StorageConfig config;
  private final Disk disk;
  private final WriteAheadLog log;
  private final Mutations mutations;
  private final FileNames fileNames;
  private final DiskQueue replaceQueue;
  private final Map<String, RecoveredStateLog> recoveredLogsByName;
  private final Map<String, Long> sizeBytesByName = new HashMap<>();

  /** Has an entry for each log whose replacement file is being written. */
  private final Map<String, ArrayDeque<Runnable>> heldWritesByName = new HashMap<>();

  StateLogs(
      StorageConfig config,
      Disk disk,
      WriteAheadLog log,
      Mutations mutations,
      FileNames fileNames,
      Map<String, RecoveredStateLog> recoveredLogsByName) {
    this.config = config;
    this.disk = disk;
    this.log = log;
    this.mutations = mutations;
    this.fileNames = fileNames;
    this.replaceQueue = disk.createQueue("replace");
    this.recoveredLogsByName = new HashMap<>(recoveredLogsByName);
    recoveredLogsByName.forEach((name, entries) -> sizeBytesByName.put(name, entries.sizeBytes()));
  }

  static List<byte[]> listEntries(@Nullable RecoveredStateLog recoveredLog) {
    List<byte[]> entries = new ArrayList<>();
    if (recoveredLog != null) {
      recoveredLog.readEntries(entries::add);
    }
    return entries;
  }

  StateLog open(String name, EventLoop loop) {
    if (!VALID_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "state log name must match " + VALID_NAME + ", but is '" + name + "'");
    }
    return new Handle(name, loop);
  }

  private static long sumSizes(List<ByteString> entries) {
    return entries.stream().mapToLong(ByteString::size).sum();
  }

  private synchronized @Nullable RecoveredStateLog takeRecoveredLog(String name) {
    return recoveredLogsByName.remove(name);
  }

  private void runInOrder(String name, Runnable write) {
    ArrayDeque<Runnable> heldWrites = heldWritesByName.get(name);
    if (heldWrites == null) {
      write.run();
    } else {
      heldWrites.add(write);
    }
  }

  private final class Handle implements StateLog {
    private final String name;
    private final EventLoop loop;

    Handle(String name, EventLoop loop) {
      this.name = name;
      this.loop = loop;
    }

    @Override
    public List<byte[]> takeRecoveredEntries() {
      return listEntries(takeRecoveredLog(name));
    }

    @Override
    public Entries takeRecoveredEntriesLazily() {
      RecoveredStateLog recoveredLog = takeRecoveredLog(name);
      return recoveredLog == null ? _ -> {} : recoveredLog;
    }

    @Override
    public List<byte[]> takeSalvagedEntries() {
      return listEntries(takeRecoveredLog(StateFiles.getSalvagedName(name)));
    }

    @Override
    public void append(byte[] entry, Runnable onDurable) {
      Mutation.AppendState.Builder append =
          Mutation.AppendState.newBuilder()
              .setName(name)
              .setEntry(UnsafeByteOperations.unsafeWrap(entry));
      synchronized (StateLogs.this) {
        sizeBytesByName.merge(name, (long) entry.length, Long::sum);
        runInOrder(name, () -> commit(Mutation.newBuilder().setAppendState(append), onDurable));
      }
    }

    @Override
    public void replace(List<byte[]> entries, Runnable onDurable) {
      replaceEntries(entries, /* optional= */ false, onDurable);
    }

    @Override
    public void compact(List<byte[]> entries, Runnable onFinished) {
      replaceEntries(entries, /* optional= */ true, onFinished);
    }

    private void replaceEntries(List<byte[]> entries, boolean optional, Runnable onDurable) {
      List<ByteString> wrapped = new ArrayList<>();
      entries.forEach(entry -> wrapped.add(UnsafeByteOperations.unsafeWrap(entry)));
      long sizeBytes = sumSizes(wrapped);
      synchronized (StateLogs.this) {
        long freedBytes = getSizeBytes() - sizeBytes;
        sizeBytesByName.put(name, sizeBytes);
        if (sizeBytes <= config.writeBufferBytes()) {
          runInOrder(
              name, () -> commitReplacement(FileExtent.getDefaultInstance(), wrapped, onDurable));
        } else {
          runInOrder(name, () -> writeReplacementFile(wrapped, optional, freedBytes, onDurable));
        }
      }
    }

    @Override
    public long getSizeBytes() {
      synchronized (StateLogs.this) {
        return sizeBytesByName.getOrDefault(name, 0L);
      }
    }

    @Override
    public void delete() {
      synchronized (StateLogs.this) {
        sizeBytesByName.remove(name);
        recoveredLogsByName.remove(name);
        runInOrder(name, () -> commit(Mutation.newBuilder().setDeleteState(name), () -> {}));
      }
    }

    private void writeReplacementFile(
        List<ByteString> entries, boolean optional, long freedBytes, Runnable onDurable) {
      heldWritesByName.put(name, new ArrayDeque<>());
      long fileNumber = fileNames.allocateNumber();
      EntryFile.Append append =
          new EntryFile.Append(FileNames.getStateFileName(name, fileNumber), 0, entries);
      FileExtent extent =
          FileExtent.newBuilder()
              .setFileNumber(fileNumber)
              .setSizeBytes(append.getEndOffset())
              .build();
      AtomicBoolean written = new AtomicBoolean();
      replaceQueue.submit(
          () -> written.set(writeFile(append, optional)),
          () -> {
            synchronized (StateLogs.this) {
              if (written.get()) {
                commitReplacement(extent, List.of(), onDurable);
              } else {
                sizeBytesByName.computeIfPresent(name, (_, sizeBytes) -> sizeBytes + freedBytes);
                log.sync(loop, onDurable);
              }
              for (Runnable write : Objects.requireNonNull(heldWritesByName.remove(name))) {
                runInOrder(name, write);
              }
            }
          });
    }

    /** Returns false if the file is optional, and would leave no space for other writes. */
    private boolean writeFile(EntryFile.Append append, boolean optional) throws IOException {
      if (optional && disk.getFreeBytes() < append.getEndOffset() + config.logSegmentBytes()) {
        return false;
      }
      try {
        append.writeAndSync(disk);
        disk.syncDirectory();
        return true;
      } catch (DiskFullException e) {
        if (!optional) {
          throw e;
        }
        disk.delete(append.fileName());
        return false;
      }
    }

    private void commitReplacement(
        FileExtent extent, List<ByteString> entries, Runnable onDurable) {
      Mutation.ReplaceState.Builder replace =
          Mutation.ReplaceState.newBuilder().setName(name).setExtent(extent).addAllEntries(entries);
      commit(Mutation.newBuilder().setReplaceState(replace), onDurable);
    }

    private void commit(Mutation.Builder mutation, Runnable onDurable) {
      log.append(mutations.applyMutation(mutation.build()));
      log.sync(loop, onDurable);
    }
  }
}
