package io.rangelog.storage.stream;

import io.rangelog.runtime.Disk;
import io.rangelog.storage.StorageConfig;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The most recent bytes of the blocks of all streams, in append order, so a quiet stream costs only
 * its bytes. An address is an offset in that sequence.
 *
 * <p>One thread adds. Readers take no lock: they copy, and then check that the bytes were not
 * evicted meanwhile. While unwritten blocks exceed the budget, the excess is held on the heap.
 *
 * <p>A large block that fills its array is <i>retained</i> instead of copied. It has addresses like
 * any other, but the chunks do not hold its bytes.
 */
final class TailCache {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** A block below this fraction of a write buffer costs less to copy than to retain. */
  private static final int MIN_RETAINED_DIVISOR = 32;

  private final Disk disk;
  private final int minRetainedBytes;
  private final long maxRetainedBytes;

  /** An entry stays until all of its bytes are evicted. */
  private final NavigableMap<Long, byte[]> retainedArraysByAddress = new ConcurrentSkipListMap<>();

  private long retainedBytes;
  private final int chunkBytes;
  private final int chunkShift;
  private final long budgetChunkCount;
  private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private int pooledBufferCount;
  private long endAddress;
  private final AtomicLong publishedEndAddress = new AtomicLong();
  private volatile Chunk[] chunkRing = new Chunk[4];
  private volatile long startAddress;
  private volatile long writtenAddress;

  private record Chunk(long number, ByteBuffer buffer, boolean pooled) {}

  TailCache(StorageConfig config, Disk disk) {
    this.disk = disk;
    this.minRetainedBytes = config.writeBufferBytes() / MIN_RETAINED_DIVISOR;
    this.maxRetainedBytes = config.tailCacheHeapBytes();
    this.chunkBytes = Math.min(config.writeBufferBytes(), MAX_CHUNK_BYTES);
    this.chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
    this.budgetChunkCount = config.tailCacheBytes() / chunkBytes;
  }

  long getStartAddress() {
    return startAddress;
  }

  /** Any thread may call this. */
  long getUnwrittenBytes() {
    return Math.max(0, publishedEndAddress.get() - writtenAddress);
  }

  long getWrittenAddress() {
    return writtenAddress;
  }

  /** Allows the eviction of the bytes below {@code address}. */
  void setWrittenAddress(long address) {
    writtenAddress = address;
  }

  /** Adds a block, whose bytes must never change, and returns its address. */
  long add(byte[] array, int offset, int length) {
    long address = endAddress;
    boolean isRetained =
        length == array.length
            && length >= minRetainedBytes
            && retainedBytes + length <= maxRetainedBytes;
    if (isRetained) {
      retainedArraysByAddress.put(address, array);
      retainedBytes += length;
    }
    while (length > 0) {
      int chunkOffset = (int) endAddress & (chunkBytes - 1);
      long number = endAddress >>> chunkShift;
      if (chunkOffset == 0) {
        addChunk(number);
      }
      int count = Math.min(length, chunkBytes - chunkOffset);
      if (!isRetained) {
        Chunk[] ring = chunkRing;
        ring[getRingIndex(ring, number)].buffer().put(chunkOffset, array, offset, count);
      }
      offset += count;
      length -= count;
      endAddress += count;
    }
    publishedEndAddress.setRelease(endAddress);
    return address;
  }

  /** Returns the array of the block at {@code address}, or null unless that is retained. */
  byte @Nullable [] findRetainedArray(long address) {
    return retainedArraysByAddress.get(address);
  }

  /**
   * Appends bytes of one block to {@code target}. Returns false if they are evicted, and so
   * invalid.
   */
  boolean copy(long address, int length, ByteBuffer target) {
    Map.Entry<Long, byte[]> retained = retainedArraysByAddress.floorEntry(address);
    if (retained != null && address - retained.getKey() < retained.getValue().length) {
      target.put(retained.getValue(), (int) (address - retained.getKey()), length);
      return true;
    }
    Chunk[] ring = chunkRing;
    for (long next = address; next < address + length; ) {
      long number = next >>> chunkShift;
      Chunk chunk = ring[getRingIndex(ring, number)];
      if (chunk == null || chunk.number() != number) {
        return false;
      }
      int chunkOffset = (int) next & (chunkBytes - 1);
      int count = (int) Math.min(address + length - next, chunkBytes - chunkOffset);
      target.put(target.position(), chunk.buffer(), chunkOffset, count);
      target.position(target.position() + count);
      next += count;
    }
    // Keeps the copy before the check; pairs with the fence in evictChunks.
    VarHandle.acquireFence();
    return address >= startAddress;
  }

  private void addChunk(long number) {
    evictChunks(number);
    Chunk[] ring = chunkRing;
    if (number - (startAddress >>> chunkShift) >= ring.length) {
      Chunk[] largerRing = new Chunk[ring.length * 2];
      for (Chunk chunk : ring) {
        largerRing[getRingIndex(largerRing, chunk.number())] = chunk;
      }
      ring = largerRing;
    }
    if (freeBuffers.isEmpty() && pooledBufferCount < budgetChunkCount) {
      freeBuffers.add(disk.allocateBuffer(chunkBytes));
      pooledBufferCount++;
    }
    boolean pooled = !freeBuffers.isEmpty();
    ByteBuffer buffer = pooled ? freeBuffers.remove() : ByteBuffer.allocate(chunkBytes);
    ring[getRingIndex(ring, number)] = new Chunk(number, buffer, pooled);
    chunkRing = ring;
  }

  private void evictChunks(long nextNumber) {
    Chunk[] ring = chunkRing;
    long number = startAddress >>> chunkShift;
    long writtenCount = writtenAddress >>> chunkShift;
    for (; nextNumber - number >= budgetChunkCount && number < writtenCount; number++) {
      int index = getRingIndex(ring, number);
      if (ring[index].pooled()) {
        freeBuffers.add(ring[index].buffer());
      }
      ring[index] = null;
    }
    startAddress = number << chunkShift;
    // A reader that sees a recycled buffer's new bytes must also see the new start address.
    VarHandle.storeStoreFence();
    // So must a reader that no longer finds a retained array.
    Map.Entry<Long, byte[]> oldest;
    while ((oldest = retainedArraysByAddress.firstEntry()) != null
        && oldest.getKey() + oldest.getValue().length <= startAddress) {
      retainedArraysByAddress.remove(oldest.getKey());
      retainedBytes -= oldest.getValue().length;
    }
  }

  private static int getRingIndex(Chunk[] ring, long chunkNumber) {
    return (int) chunkNumber & (ring.length - 1);
  }
}
