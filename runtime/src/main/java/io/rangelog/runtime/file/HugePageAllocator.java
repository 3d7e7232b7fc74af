package io.rangelog.runtime.file;

import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates direct buffers in Linux's transparent huge pages. A direct write from such a buffer is
 * one scatter-gather segment instead of one per 4 KiB, and a virtual disk pays per segment; see
 * journal/write-once.md.
 */
final class HugePageAllocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(HugePageAllocator.class);
  private static final int PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  private ByteBuffer freeSpace = ByteBuffer.allocate(0);
  private boolean supported = "Linux".equals(System.getProperty("os.name"));

  /** Returns a zeroed buffer that is as aligned as all sizes so far, or null if unsupported. */
  synchronized @Nullable ByteBuffer allocate(int capacityBytes) {
    if (supported && freeSpace.remaining() < capacityBytes) {
      try {
        freeSpace = allocatePages((capacityBytes + PAGE_BYTES - 1L) / PAGE_BYTES * PAGE_BYTES);
      } catch (Throwable failure) {
        LOGGER.info("Using no huge pages for disk buffers: {}", failure.toString());
        supported = false;
      }
    }
    if (!supported) {
      return null;
    }
    int start = freeSpace.position();
    return freeSpace.position(start + capacityBytes).slice(start, capacityBytes);
  }

  private static ByteBuffer allocatePages(long sizeBytes) throws Throwable {
    Object arena = NativeCalls.createAutomaticArena();
    Object segment =
        NativeCalls.loadClass("Arena")
            .getMethod("allocate", long.class, long.class)
            .invoke(arena, sizeBytes, PAGE_BYTES);
    MethodHandle madvise = NativeCalls.linkFunction("madvise", "ADDRESS", "JAVA_LONG", "JAVA_INT");
    // Zeroing has mapped small pages. Once they are dropped, the next access maps a huge one.
    if ((int) madvise.invoke(segment, sizeBytes, MADV_HUGEPAGE) != 0
        || (int) madvise.invoke(segment, sizeBytes, MADV_DONTNEED) != 0) {
      throw new UnsupportedOperationException("madvise failed for " + sizeBytes + " bytes");
    }
    ByteBuffer pages =
        (ByteBuffer)
            NativeCalls.loadClass("MemorySegment").getMethod("asByteBuffer").invoke(segment);
    // Maps the page now instead of during a commit.
    return pages.put(0, (byte) 0);
  }
}
