package io.rangelog.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import com.sun.management.VMOption;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.file.ThreadedObjectStoreQueue;
import java.lang.management.ManagementFactory;

/**
 * What the JVM and the operating system allow a broker process, and the budgets that follow.
 *
 * @param directBytes the limit of off-heap memory, which holds the tail cache and network buffers
 * @param memoryBytes the memory of the machine, or the limit of the container
 */
public record ProcessLimits(
    long heapBytes,
    long directBytes,
    long memoryBytes,
    long descriptorCount,
    boolean isHeapSizeExplicit) {
  // The lowest limits with which a broker has withstood a producer at full speed.
  private static final long MIN_HEAP_BYTES = 128 << 20;
  private static final long MIN_DIRECT_BYTES = 64 << 20;
  private static final long MIN_DEFAULT_MEMORY_BYTES = 700 << 20;

  /** Classes, compiled code, the compilers' arenas and thread stacks. */
  private static final long FIXED_JVM_BYTES = 192 << 20;

  /** What they add while hundreds of threads run, and malloc keeps the memory of a burst. */
  private static final long PEAK_JVM_BYTES = 80 << 20;

  /** The tables of the garbage collector grow with the heap. */
  private static final int HEAP_BYTES_PER_JVM_BYTE = 24;

  private static final int MIN_DESCRIPTOR_COUNT = 512;

  /** Jars, event loops, and the files that storage opens for one read, write or checkpoint. */
  private static final int FIXED_DESCRIPTOR_COUNT = 224;

  /**
   * Storage keeps files open until they are synced, and deleted ones until their space is freed.
   */
  private static final int STORAGE_DESCRIPTOR_SIXTEENTHS = 5;

  /** The archive and the source of a restore each keep a pool of connections. */
  private static final int DESCRIPTORS_PER_STORE_REQUEST = 2;

  private static final int SPARE_DESCRIPTORS_PER_STORE_REQUEST = 8;

  public static ProcessLimits readCurrent() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long directBytes = Long.parseLong(options.getVMOption("MaxDirectMemorySize").getValue());
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    VMOption maxRam = options.getVMOption("MaxRAM");
    if (maxRam.getOrigin() != VMOption.Origin.DEFAULT
        && maxRam.getOrigin() != VMOption.Origin.ERGONOMIC) {
      memoryBytes = Math.min(memoryBytes, Long.parseLong(maxRam.getValue()));
    }
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    boolean isHeapSizeExplicit =
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .anyMatch(option -> option.startsWith("-Xmx") || option.startsWith("-XX:MaxHeapSize="));
    return new ProcessLimits(
        heapBytes,
        directBytes == 0 ? heapBytes : directBytes,
        memoryBytes,
        descriptorCount,
        isHeapSizeExplicit);
  }

  /**
   * Returns budgets that leave the JVM's own memory within {@code memoryBytes}.
   *
   * @throws IllegalArgumentException if the limits are too low for any broker
   */
  public MemoryBudgets createMemoryBudgets() {
    if (heapBytes < MIN_HEAP_BYTES || directBytes < MIN_DIRECT_BYTES) {
      throw new IllegalArgumentException(
          "a broker needs at least %d MiB of heap and %d MiB off the heap, but -Xmx is %d MiB and -XX:MaxDirectMemorySize is %d MiB"
              .formatted(
                  MIN_HEAP_BYTES >> 20,
                  MIN_DIRECT_BYTES >> 20,
                  heapBytes >> 20,
                  directBytes >> 20));
    }
    long jvmBytes = FIXED_JVM_BYTES + heapBytes / HEAP_BYTES_PER_JVM_BYTE;
    long remainingBytes = memoryBytes - heapBytes - jvmBytes;
    if (remainingBytes < MIN_DIRECT_BYTES) {
      throw new IllegalArgumentException(
          "the heap limit (-Xmx) of %d MiB, %d MiB for the JVM and %d MiB for buffers exceed the %d MiB of this machine or container"
              .formatted(
                  heapBytes >> 20, jvmBytes >> 20, MIN_DIRECT_BYTES >> 20, memoryBytes >> 20));
    }
    if (!isHeapSizeExplicit && memoryBytes < MIN_DEFAULT_MEMORY_BYTES) {
      throw new IllegalArgumentException(
          "a broker with the default heap needs at least %d MiB of memory, but this machine or container has %d MiB"
              .formatted(MIN_DEFAULT_MEMORY_BYTES >> 20, memoryBytes >> 20));
    }
    long bufferBytes = Math.max(MIN_DIRECT_BYTES, remainingBytes - PEAK_JVM_BYTES);
    return MemoryBudgets.createForSizes(heapBytes, Math.min(directBytes, bufferBytes));
  }

  /** Returns the descriptors that neither the JVM, storage nor the object store needs. */
  public int computeMaxSocketCount(boolean hasArchive) {
    return countSpareDescriptors()
        - (hasArchive ? DESCRIPTORS_PER_STORE_REQUEST * computeMaxStoreRequestCount() : 0);
  }

  /** Returns the limit on concurrent requests to the object store. */
  public int computeMaxStoreRequestCount() {
    return Math.min(
        countSpareDescriptors() / SPARE_DESCRIPTORS_PER_STORE_REQUEST,
        ThreadedObjectStoreQueue.MAX_THREAD_COUNT);
  }

  private int countSpareDescriptors() {
    if (descriptorCount < MIN_DESCRIPTOR_COUNT) {
      throw new IllegalArgumentException(
          "the limit of open files is %d, but a broker needs at least %d: raise it with ulimit -n or LimitNOFILE"
              .formatted(descriptorCount, MIN_DESCRIPTOR_COUNT));
    }
    long storageCount = descriptorCount / 16 * STORAGE_DESCRIPTOR_SIXTEENTHS;
    return Math.clamp(
        descriptorCount - storageCount - FIXED_DESCRIPTOR_COUNT, 0, Integer.MAX_VALUE);
  }
}
