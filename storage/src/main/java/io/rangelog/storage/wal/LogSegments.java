package io.rangelog.storage.wal;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The pool of segment files. A segment is live from its first write until a checkpoint covers its
 * last group, and free otherwise. Free segments are preallocated ahead of demand, because an fsync
 * of a growing file also has to commit the file system's journal.
 *
 * <p>A reused segment may keep parts of its earlier contents, including records that have since
 * been deleted. Each segment therefore expires some sweeps after its first write, and is then
 * deleted as soon as it is free.
 */
final class LogSegments {
  static final String NAME_PREFIX = "wal-";
  private static final int MAX_SPARE_COUNT = 8;
  private static final int MAX_ZERO_FILL_BYTES = 256 << 10;

  /** The lifetimes differ, so that few segments have to be preallocated again at a time. */
  private static final int MIN_LIFETIME_SWEEP_COUNT = 50;

  private static final int LIFETIME_SPREAD_SWEEP_COUNT = 60;

  /** For the segments of earlier processes, whose age is unknown. */
  private static final int RECOVERED_SPREAD_SWEEP_COUNT = 8;

  private final StorageConfig config;
  private final Disk disk;
  private final DiskQueue queue;
  private final ArrayDeque<String> freeNames = new ArrayDeque<>();
  private final Map<String, Long> lastGroupByLiveName = new LinkedHashMap<>();
  private final Map<String, Long> expirySweepsByName = new HashMap<>();
  private final ByteBuffer zeros;
  private String currentName = "";
  private long nextNumber;
  private long sweepCount;
  private boolean preallocating;
  private int recentDemand;
  private int minFreeCount;
  private volatile long spaceLimitBytes = Long.MAX_VALUE;

  /** A segment to write, whose name is not durable yet if it had to be {@code created}. */
  record Segment(String name, boolean created) {}

  LogSegments(StorageConfig config, Disk disk, RecoveredLog recovered) {
    this.config = config;
    this.disk = disk;
    this.queue = disk.createQueue("preallocate");
    this.zeros = disk.allocateBuffer(Math.min(config.writeBufferBytes(), MAX_ZERO_FILL_BYTES));
    lastGroupByLiveName.putAll(recovered.getLastGroupBySegment());
    for (String name : recovered.getSegmentNames()) {
      nextNumber = Math.max(nextNumber, parseNumber(name) + 1);
      expirySweepsByName.put(name, 1 + parseNumber(name) % RECOVERED_SPREAD_SWEEP_COUNT);
      if (!lastGroupByLiveName.containsKey(name)) {
        freeNames.add(name);
      }
    }
  }

  /** Ends the current segment at {@code groupNumber}, and returns the next one. Never waits. */
  synchronized Segment rotateSegment(long groupNumber) {
    lastGroupByLiveName.replace(currentName, groupNumber);
    boolean created = freeNames.isEmpty();
    currentName = created ? NAME_PREFIX + nextNumber++ : freeNames.remove();
    lastGroupByLiveName.put(currentName, Long.MAX_VALUE);
    expirySweepsByName.putIfAbsent(
        currentName,
        sweepCount
            + MIN_LIFETIME_SWEEP_COUNT
            + parseNumber(currentName) % LIFETIME_SPREAD_SWEEP_COUNT);
    minFreeCount = Math.min(minFreeCount, freeNames.size());
    recentDemand++;
    preallocateSpares();
    return new Segment(currentName, created);
  }

  synchronized boolean isExpired(String name) {
    return expirySweepsByName.getOrDefault(name, Long.MAX_VALUE) <= sweepCount;
  }

  /** Deletes the current segment, which must be unwritten, and returns another. */
  synchronized Segment replaceCurrentSegment(long groupNumber) {
    lastGroupByLiveName.remove(currentName);
    deleteSegment(currentName);
    return rotateSegment(groupNumber);
  }

  /** Frees the segments that hold no group above {@code groupNumber}. */
  synchronized void release(long groupNumber) {
    lastGroupByLiveName.forEach(
        (name, lastGroup) -> {
          if (lastGroup <= groupNumber) {
            freeNames.add(name);
          }
        });
    lastGroupByLiveName.values().removeIf(lastGroup -> lastGroup <= groupNumber);
    deleteExpiredSegments();
  }

  /** Returns the size of the live segments other than the current one. */
  synchronized long getFilledBytes() {
    int filledCount = lastGroupByLiveName.size() - (currentName.isEmpty() ? 0 : 1);
    return (long) filledCount * config.logSegmentBytes();
  }

  synchronized long getSizeBytes() {
    return ((long) lastGroupByLiveName.size() + freeNames.size()) * config.logSegmentBytes();
  }

  long getSpaceLimitBytes() {
    return spaceLimitBytes;
  }

  /** Deletes the free segments above {@code limitBytes}, and preallocates no more than that. */
  synchronized void setSpaceLimitBytes(long limitBytes) {
    spaceLimitBytes = limitBytes;
    while (freeNames.size() > getMaxFreeCount()) {
      deleteSegment(freeNames.removeLast());
    }
    minFreeCount = Math.min(minFreeCount, freeNames.size());
  }

  synchronized void decayDemand() {
    recentDemand /= 2;
  }

  /** One sweep. Also deletes all but one of the segments that have stayed free since the last. */
  synchronized void deleteUnusedSegments() {
    sweepCount++;
    deleteExpiredSegments();
    for (; minFreeCount > 1; minFreeCount--) {
      deleteSegment(freeNames.removeLast());
    }
    minFreeCount = freeNames.size();
  }

  private void deleteExpiredSegments() {
    for (String name : freeNames.stream().filter(this::isExpired).toList()) {
      freeNames.remove(name);
      deleteSegment(name);
      recentDemand = Math.max(recentDemand, 1);
      preallocateSpares();
    }
    minFreeCount = Math.min(minFreeCount, freeNames.size());
  }

  private static long parseNumber(String name) {
    return Long.parseLong(name.substring(NAME_PREFIX.length()));
  }

  private long getMaxFreeCount() {
    return Math.max(1, spaceLimitBytes / config.logSegmentBytes());
  }

  private void deleteSegment(String name) {
    expirySweepsByName.remove(name);
    queue.submit(() -> disk.delete(name), () -> {});
  }

  private void preallocateSpares() {
    long missingCount =
        Math.min(Math.min(recentDemand, MAX_SPARE_COUNT), getMaxFreeCount()) - freeNames.size();
    if (!preallocating && missingCount > 0) {
      preallocating = true;
      List<String> names = new ArrayList<>();
      while (names.size() < missingCount) {
        names.add(NAME_PREFIX + nextNumber++);
      }
      queue.submit(() -> createSegments(names), () -> addSpares(names));
    }
  }

  /** Gives up on a full disk, and empties {@code names}: a spare must not take the last space. */
  private void createSegments(List<String> names) throws IOException {
    List<DiskFile> files = new ArrayList<>();
    try {
      for (String name : names) {
        files.add(disk.open(name, Disk.OpenMode.CREATE_DIRECT));
        for (int offset = 0; offset < config.logSegmentBytes(); offset += zeros.capacity()) {
          files.getLast().write(zeros.clear(), offset);
        }
      }
      disk.syncFiles(files);
      disk.syncDirectory();
    } catch (DiskFullException e) {
      while (!names.isEmpty()) {
        disk.delete(names.removeLast());
      }
    } finally {
      for (DiskFile file : files) {
        file.close();
      }
    }
  }

  private synchronized void addSpares(List<String> names) {
    preallocating = false;
    freeNames.addAll(names);
  }
}
