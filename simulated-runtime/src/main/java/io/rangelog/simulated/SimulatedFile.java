package io.rangelog.simulated;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The contents of one file of a {@link SimulatedDisk}: as read, and as a power loss leaves them.
 */
final class SimulatedFile {
  private Image visible = new Image();
  private Image durable = new Image();
  private final List<Write> unsyncedWrites = new ArrayList<>();

  /** By index. They fail reads and partial writes until they are written whole. */
  private final BitSet unreadableSectors = new BitSet();

  private int lastSyncedOffset;

  /** A write that has reached the page cache. */
  record Write(int offset, ByteBuffer bytes) {}

  int getSizeBytes() {
    return visible.size;
  }

  void makeSectorUnreadable(int sectorIndex) {
    int offset = sectorIndex * SimulatedDisk.SECTOR_BYTES;
    int length = Math.min(SimulatedDisk.SECTOR_BYTES, visible.size - offset);
    Write zeros = new Write(offset, ByteBuffer.allocate(length));
    visible.apply(zeros);
    durable.apply(zeros);
    injectReadError(sectorIndex);
  }

  void injectReadError(int sectorIndex) {
    unreadableSectors.set(sectorIndex);
  }

  void clearReadErrors() {
    unreadableSectors.clear();
  }

  /** Throws if the range covers an unreadable sector, except for a write of that whole sector. */
  void checkSectors(long offset, int length, boolean isWrite) throws IOException {
    for (int i = unreadableSectors.nextSetBit(0); i >= 0; i = unreadableSectors.nextSetBit(i + 1)) {
      long start = (long) i * SimulatedDisk.SECTOR_BYTES;
      long end = start + SimulatedDisk.SECTOR_BYTES;
      if (isWrite && offset <= start && end <= offset + length) {
        unreadableSectors.clear(i);
      } else if (offset < end && start < offset + length) {
        throw new IOException("sector " + i + " is unreadable");
      }
    }
  }

  void read(ByteBuffer target, long offset) {
    if (offset < visible.size) {
      int length = Math.min(target.remaining(), visible.size - (int) offset);
      target.put(visible.bytes, (int) offset, length);
    }
  }

  /** Shows {@code write} to the running process. It survives nothing until {@link #cacheWrite}. */
  void showWrite(Write write) {
    visible.apply(write);
  }

  void cacheWrite(Write write) {
    unsyncedWrites.add(write);
  }

  void sync() {
    if (!unsyncedWrites.isEmpty()) {
      lastSyncedOffset = unsyncedWrites.get(unsyncedWrites.size() - 1).offset();
    }
    unsyncedWrites.forEach(durable::apply);
    unsyncedWrites.clear();
  }

  /** Returns the offset of the last write that was synced, or 0 if that is unknown. */
  int getLastSyncedOffset() {
    return lastSyncedOffset;
  }

  /** Forgets the writes that the process had not finished. */
  void reloadFromCache() {
    visible = durable.copy();
    unsyncedWrites.forEach(visible::apply);
  }

  /** Keeps none, all or a random subset of the unsynced sectors, and drops the rest. */
  void tearUnsyncedWrites(RandomGenerator random, int sectorBytes) {
    double keepProbability = new double[] {0, 0.5, 0.9, 1}[random.nextInt(4)];
    for (Write write : unsyncedWrites) {
      int length = write.bytes().capacity();
      for (int start = 0; start < length; ) {
        int offset = write.offset() + start;
        int count = Math.min(length - start, sectorBytes - offset % sectorBytes);
        if (random.nextDouble() < keepProbability) {
          durable.apply(new Write(offset, write.bytes().slice(start, count)));
        }
        start += count;
      }
    }
    unsyncedWrites.clear();
  }

  void flipBit(long bitIndex) {
    visible.flipBit(bitIndex);
    durable.flipBit(bitIndex);
  }

  void truncate(int sizeBytes) {
    sync();
    durable.size = Math.min(durable.size, sizeBytes);
    durable = durable.copy();
    reloadFromCache();
  }

  SimulatedFile copyDurableState() {
    SimulatedFile copy = new SimulatedFile();
    copy.durable = durable.copy();
    copy.reloadFromCache();
    return copy;
  }

  private static final class Image {
    private byte[] bytes = new byte[0];
    private int size;

    void apply(Write write) {
      int length = write.bytes().capacity();
      size = Math.max(size, write.offset() + length);
      if (size > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(size, bytes.length * 2));
      }
      write.bytes().get(0, bytes, write.offset(), length);
    }

    void flipBit(long bitIndex) {
      if (bitIndex / Byte.SIZE < size) {
        bytes[(int) (bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      }
    }

    Image copy() {
      Image copy = new Image();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      return copy;
    }
  }
}
