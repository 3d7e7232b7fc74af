package io.rangelog.simulated;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MachineMemory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A device that outlives the processes that {@link #mount} it, and its faults. File contents and
 * directory entries each have a durable state and a list of unsynced changes.
 */
public final class SimulatedDisk {
  /** The sector size, small so that shrunken files still tear in many ways. */
  static final int SECTOR_BYTES = 64;

  private static final int MAX_RECENT_SYNC_COUNT = 32;

  private final RandomGenerator random;
  private final SortedMap<String, SimulatedFile> visibleEntries = new TreeMap<>();
  private final SortedMap<String, SimulatedFile> durableEntries = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedEntryChanges = new ArrayList<>();
  private final ArrayDeque<List<String>> recentSyncs = new ArrayDeque<>();
  private final Map<Long, long[]> bootMemoryByDiskId = new TreeMap<>();
  private final Map<Long, long[]> persistentMemoryByDiskId = new TreeMap<>();
  private @Nullable SimulatedMount mount;
  private long syncDelayNanos;
  private long writeBytesPerSecond = Long.MAX_VALUE;
  private long capacityBytes = Long.MAX_VALUE;
  private boolean hung;
  private long writesUntilFailure = -1;
  private long syncsUntilFailure = -1;
  private long syncCount;
  private long writtenBytes;
  private long readBytes;

  /** The durable state of a disk at one time. */
  public static final class Snapshot {
    private final SortedMap<String, SimulatedFile> files;

    private Snapshot(SortedMap<String, SimulatedFile> files) {
      this.files = files;
    }
  }

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Returns the disk as seen by a new process. An earlier process is treated as crashed.
   *
   * @param loop runs the queued work, and so pauses and stops with the process
   * @param fatalErrorHandler receives the first I/O failure of queued work. Other exceptions escape
   *     to {@code loop}.
   */
  public Disk mount(EventLoop loop, Consumer<Throwable> fatalErrorHandler) {
    crashProcess();
    mount = new SimulatedMount(this, loop, random, fatalErrorHandler);
    return mount;
  }

  /** Stops the process's work between two operations. Unsynced data stays in the page cache. */
  public void crashProcess() {
    if (mount != null) {
      mount.stop();
      mount = null;
      reloadFromCache();
    }
  }

  /** Reboots the machine, and drops, tears and reorders what was not synced. */
  public void losePower() {
    crashProcess();
    bootMemoryByDiskId.clear();
    double keepProbability = random.nextInt(3) / 2.0;
    unsyncedEntryChanges.removeIf(change -> random.nextDouble() >= keepProbability);
    syncEntries();
    durableEntries.values().forEach(file -> file.tearUnsyncedWrites(random, SECTOR_BYTES));
    reloadFromCache();
  }

  /** Cuts the power, and attaches the disk to a machine that has never seen it. */
  public void moveToNewMachine() {
    losePower();
    persistentMemoryByDiskId.clear();
  }

  /** Crashes the process and empties the disk. */
  public void wipe() {
    loadSnapshot(new Snapshot(new TreeMap<>()));
  }

  /** Copies the durable state, as a snapshot of the block device would. */
  public Snapshot takeSnapshot() {
    if (mount != null) {
      mount.applyDueEffects();
    }
    return new Snapshot(copyDurableState(durableEntries));
  }

  /**
   * Copies the durable state with the machine's state directory. The result boots that image, which
   * a broker cannot tell from a reboot.
   */
  public Runnable takeMachineImage() {
    Snapshot snapshot = takeSnapshot();
    Map<Long, long[]> memoryByDiskId = new TreeMap<>();
    persistentMemoryByDiskId.forEach((id, values) -> memoryByDiskId.put(id, values.clone()));
    return () -> {
      loadSnapshot(snapshot);
      moveToNewMachine();
      memoryByDiskId.forEach((id, values) -> persistentMemoryByDiskId.put(id, values.clone()));
    };
  }

  /** Crashes the process and returns the disk to an earlier state. */
  public void loadSnapshot(Snapshot snapshot) {
    crashProcess();
    unsyncedEntryChanges.clear();
    durableEntries.clear();
    durableEntries.putAll(copyDurableState(snapshot.files));
    reloadFromCache();
  }

  /** Limits the write bandwidth of each disk thread, as {@code --write-delay-per-mib} does. */
  public void setWriteBytesPerSecond(long bytesPerSecond) {
    writeBytesPerSecond = bytesPerSecond;
  }

  /** Adds {@code delayNanos} to the random latency of each later fsync. */
  public void setSyncDelayNanos(long delayNanos) {
    syncDelayNanos = delayNanos;
  }

  /** While hung, no queued work starts or completes. Start-up reads are not affected. */
  public void setHung(boolean hung) {
    this.hung = hung;
    if (!hung && mount != null) {
      mount.resumeQueues();
    }
  }

  /** Makes writes that would grow the files beyond {@code capacityBytes} find the disk full. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Fails one write after {@code successCount} more have succeeded. -1 cancels the fault. */
  public void failWriteAfter(long successCount) {
    writesUntilFailure = successCount;
  }

  /** Fails one fsync after {@code successCount} more have succeeded. -1 cancels the fault. */
  public void failSyncAfter(long successCount) {
    syncsUntilFailure = successCount;
  }

  /** Calls {@link #flipBurst} in a random non-empty file, and returns its name, or null. */
  public @Nullable String flipRandomBurst() {
    List<String> names = listFiles().stream().filter(name -> getFileSizeBytes(name) > 0).toList();
    if (names.isEmpty()) {
      return null;
    }
    String name = names.get(random.nextInt(names.size()));
    flipBurst(name, random.nextLong(getFileSizeBytes(name) * Byte.SIZE));
    return name;
  }

  /** Makes the sector that holds byte {@code offset} unreadable until it is written whole. */
  public void makeSectorUnreadable(String name, long offset) {
    getFile(name).makeSectorUnreadable(Math.toIntExact(offset / SECTOR_BYTES));
  }

  /** Like {@link #makeSectorUnreadable}, but keeps the bytes for {@link #clearReadErrors}. */
  public void injectReadError(String name, long offset) {
    getFile(name).injectReadError(Math.toIntExact(offset / SECTOR_BYTES));
  }

  /** Makes all sectors of the file readable again. */
  public void clearReadErrors(String name) {
    getFile(name).clearReadErrors();
  }

  public void flipBit(String name, long bitIndex) {
    getFile(name).flipBit(bitIndex);
  }

  /** Flips a bit in three consecutive bytes, which the storage's error correction cannot undo. */
  public void flipBurst(String name, long firstBitIndex) {
    long endIndex = Math.min(firstBitIndex + 3 * Byte.SIZE, getFileSizeBytes(name) * Byte.SIZE);
    for (long bitIndex = firstBitIndex; bitIndex < endIndex; bitIndex += Byte.SIZE) {
      flipBit(name, bitIndex);
    }
  }

  /** Crashes the process and cuts a file to {@code sizeBytes}. */
  public void truncateFile(String name, int sizeBytes) {
    crashProcess();
    getFile(name).truncate(sizeBytes);
  }

  public List<String> listFiles() {
    return List.copyOf(visibleEntries.keySet());
  }

  public long getFileSizeBytes(String name) {
    return getFile(name).getSizeBytes();
  }

  /** Returns the offset of the file's last write that was synced, or 0 if that is unknown. */
  public long getLastSyncedOffset(String name) {
    return getFile(name).getLastSyncedOffset();
  }

  public long getUsedBytes() {
    return visibleEntries.values().stream().mapToLong(SimulatedFile::getSizeBytes).sum();
  }

  /** Returns the count of file and directory fsyncs so far. */
  public long getSyncCount() {
    return syncCount;
  }

  /** Returns the bytes of all write calls so far. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  public long getReadBytes() {
    return readBytes;
  }

  void countRead(int sizeBytes) {
    readBytes += sizeBytes;
  }

  /** Returns the file names of each of the latest calls of {@link Disk#syncFiles}, newest first. */
  public List<List<String>> listRecentSyncs() {
    return List.copyOf(recentSyncs);
  }

  long[] getBootMemory(long diskId) {
    return bootMemoryByDiskId.computeIfAbsent(diskId, id -> new long[MachineMemory.SLOT_COUNT]);
  }

  long[] getPersistentMemory(long diskId) {
    return persistentMemoryByDiskId.computeIfAbsent(
        diskId, id -> new long[MachineMemory.SLOT_COUNT]);
  }

  void recordSync(List<String> names) {
    recentSyncs.addFirst(names);
    if (recentSyncs.size() > MAX_RECENT_SYNC_COUNT) {
      recentSyncs.removeLast();
    }
  }

  SortedMap<String, SimulatedFile> getVisibleEntries() {
    return visibleEntries;
  }

  void cacheEntryChange(Consumer<Map<String, SimulatedFile>> change) {
    unsyncedEntryChanges.add(change);
  }

  void syncEntries() {
    unsyncedEntryChanges.forEach(change -> change.accept(durableEntries));
    unsyncedEntryChanges.clear();
  }

  long computeTransferNanos(int sizeBytes) {
    return sizeBytes * 1_000_000_000L / writeBytesPerSecond;
  }

  long getSyncDelayNanos() {
    return syncDelayNanos;
  }

  boolean isHung() {
    return hung;
  }

  long getFreeBytes() {
    return capacityBytes == Long.MAX_VALUE
        ? Integer.MAX_VALUE
        : Math.max(0, capacityBytes - getUsedBytes());
  }

  void countWrite(int sizeBytes) throws IOException {
    writtenBytes += sizeBytes;
    if (writesUntilFailure >= 0 && writesUntilFailure-- == 0) {
      throw new IOException("injected write failure");
    }
  }

  void countSync() throws IOException {
    syncCount++;
    if (syncsUntilFailure >= 0 && syncsUntilFailure-- == 0) {
      throw new IOException("injected fsync failure");
    }
  }

  private SimulatedFile getFile(String name) {
    SimulatedFile file = visibleEntries.get(name);
    if (file == null) {
      throw new IllegalArgumentException("no file is named " + name);
    }
    return file;
  }

  private void reloadFromCache() {
    visibleEntries.clear();
    visibleEntries.putAll(durableEntries);
    unsyncedEntryChanges.forEach(change -> change.accept(visibleEntries));
    visibleEntries.values().forEach(SimulatedFile::reloadFromCache);
  }

  private static SortedMap<String, SimulatedFile> copyDurableState(
      SortedMap<String, SimulatedFile> files) {
    SortedMap<String, SimulatedFile> copy = new TreeMap<>();
    files.forEach((name, file) -> copy.put(name, file.copyDurableState()));
    return copy;
  }
}
