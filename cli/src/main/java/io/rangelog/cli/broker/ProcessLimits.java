package io.rangelog.cli.broker;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.rangelog.runtime.HeapBudget;
import java.lang.management.ManagementFactory;

/**
 * What the JVM and the operating system allow a broker process, and the budgets that follow.
 *
 * @param directBytes the limit of off-heap memory, which holds the tail cache and network buffers
 * @param memoryBytes the memory of the machine, or the limit of the container
 */
record ProcessLimits(long heapBytes, long directBytes, long memoryBytes, long descriptorCount) {
  // The lowest limits with which a broker has withstood a producer at full speed.
  private static final long MIN_HEAP_BYTES = 128 << 20;
  private static final long MIN_DIRECT_BYTES = 64 << 20;

  private static final long MIN_CHUNK_CACHE_BYTES = 2 << 20;

  private static final int MIN_DESCRIPTOR_COUNT = 512;

  /** Jars, event loops, and the files that storage opens for one read, write or checkpoint. */
  private static final int FIXED_DESCRIPTOR_COUNT = 224;

  /**
   * Storage keeps files open until they are synced, and deleted ones until their space is freed.
   */
  private static final int STORAGE_DESCRIPTOR_SIXTEENTHS = 5;

  static ProcessLimits readCurrent() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long directBytes =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return new ProcessLimits(
        heapBytes,
        directBytes == 0 ? heapBytes : directBytes,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        descriptorCount);
  }

  /** Throws {@link IllegalArgumentException} if the JVM's limits are too low for any broker. */
  void requireMinimumMemory() {
    if (heapBytes < MIN_HEAP_BYTES || directBytes < MIN_DIRECT_BYTES) {
      throw new IllegalArgumentException(
          "a broker needs at least %d MiB of heap and %d MiB off the heap, but %s"
              .formatted(MIN_HEAP_BYTES >> 20, MIN_DIRECT_BYTES >> 20, describeMemory()));
    }
  }

  /**
   * The heap and the tail cache both grow to their limits, and the kernel would end the process.
   */
  void requireMemoryFor(long tailCacheBytes) {
    if (heapBytes + tailCacheBytes > memoryBytes) {
      throw new IllegalArgumentException(
          "the heap limit (-Xmx) of %d MiB and storage.tailCacheBytes of %d MiB exceed the %d MiB of this machine or container"
              .formatted(heapBytes >> 20, tailCacheBytes >> 20, memoryBytes >> 20));
    }
  }

  /** Returns the descriptors that neither the JVM nor storage needs. */
  int computeMaxSocketCount() {
    if (descriptorCount < MIN_DESCRIPTOR_COUNT) {
      throw new IllegalArgumentException(
          "the limit of open files is %d, but a broker needs at least %d: raise it with ulimit -n or LimitNOFILE"
              .formatted(descriptorCount, MIN_DESCRIPTOR_COUNT));
    }
    long storageCount = descriptorCount / 16 * STORAGE_DESCRIPTOR_SIXTEENTHS;
    return Math.clamp(
        descriptorCount - storageCount - FIXED_DESCRIPTOR_COUNT, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns the off-heap memory that the tail cache and all clients' buffers share. The last
   * quarter is for replication and disk I/O.
   */
  long computeSharedDirectBytes() {
    return directBytes / 4 * 3;
  }

  /**
   * Returns the default size of the chunk cache: a fifth of the memory that the heap and the tail
   * cache leave, within {@link #computeMaxChunkCacheBytes} and a fifth of the off-heap limit.
   */
  long computeDefaultChunkCacheBytes(long tailCacheBytes) {
    long freeBytes = Math.min(directBytes, memoryBytes - heapBytes - tailCacheBytes);
    return Math.clamp(
        freeBytes / 5, MIN_CHUNK_CACHE_BYTES, computeMaxChunkCacheBytes(tailCacheBytes));
  }

  void requireMemoryForChunkCache(long chunkCacheBytes, long tailCacheBytes) {
    long maxBytes = computeMaxChunkCacheBytes(tailCacheBytes);
    if (chunkCacheBytes > maxBytes) {
      throw new IllegalArgumentException(
          "dataPlane.chunkCacheBytes must be at most %d, but is %d: the machine or container has %d MiB, %s"
              .formatted(maxBytes, chunkCacheBytes, memoryBytes >> 20, describeMemory()));
    }
  }

  /** Leaves the clients' default buffers, and a third of the rest for fragmentation. */
  private long computeMaxChunkCacheBytes(long tailCacheBytes) {
    long clientBytes = HeapBudget.computeBaseBytes(heapBytes) / 2;
    long offHeapBytes = Math.min(computeSharedDirectBytes() - clientBytes, memoryBytes - heapBytes);
    return Math.max(MIN_CHUNK_CACHE_BYTES, (offHeapBytes - tailCacheBytes) / 3 * 2);
  }

  String describeMemory() {
    return "the heap limit (-Xmx) is %d MiB, and the off-heap limit (-XX:MaxDirectMemorySize, by default the same) is %d MiB"
        .formatted(heapBytes >> 20, directBytes >> 20);
  }
}
