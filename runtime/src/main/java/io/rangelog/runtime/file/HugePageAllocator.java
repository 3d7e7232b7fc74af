package io.rangelog.runtime.file;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates direct buffers in Linux's transparent huge pages. A direct write from such a buffer is
 * one scatter-gather segment instead of one per 4 KiB, and a virtual disk pays per segment; see
 * journal/write-once.md. It uses {@code java.lang.foreign} by reflection, because this module is
 * compiled for Java 17.
 */
final class HugePageAllocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(HugePageAllocator.class);
  private static final String PACKAGE_PREFIX = "java.lang.foreign.";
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
    Object arena = loadClass("Arena").getMethod("ofAuto").invoke(null);
    Object segment =
        loadClass("Arena")
            .getMethod("allocate", long.class, long.class)
            .invoke(arena, sizeBytes, PAGE_BYTES);
    MethodHandle madvise = linkMadvise();
    // Zeroing has mapped small pages. Once they are dropped, the next access maps a huge one.
    if ((int) madvise.invoke(segment, sizeBytes, MADV_HUGEPAGE) != 0
        || (int) madvise.invoke(segment, sizeBytes, MADV_DONTNEED) != 0) {
      throw new UnsupportedOperationException("madvise failed for " + sizeBytes + " bytes");
    }
    ByteBuffer pages =
        (ByteBuffer) loadClass("MemorySegment").getMethod("asByteBuffer").invoke(segment);
    // Maps the page now instead of during a commit.
    return pages.put(0, (byte) 0);
  }

  /** Links {@code int madvise(void *address, size_t length, int advice)}. */
  private static MethodHandle linkMadvise() throws ReflectiveOperationException {
    Class<?> linkerClass = loadClass("Linker");
    Class<?> layoutClass = loadClass("MemoryLayout");
    Class<?> descriptorClass = loadClass("FunctionDescriptor");
    Object linker = linkerClass.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerClass.getMethod("defaultLookup").invoke(linker);
    Optional<?> symbol =
        (Optional<?>)
            loadClass("SymbolLookup").getMethod("find", String.class).invoke(lookup, "madvise");
    Object[] parameters = (Object[]) Array.newInstance(layoutClass, 3);
    parameters[0] = getLayout("ADDRESS");
    parameters[1] = getLayout("JAVA_LONG");
    parameters[2] = getLayout("JAVA_INT");
    Object descriptor =
        descriptorClass
            .getMethod("of", layoutClass, parameters.getClass())
            .invoke(null, getLayout("JAVA_INT"), parameters);
    Object options = Array.newInstance(loadClass("Linker$Option"), 0);
    return (MethodHandle)
        linkerClass
            .getMethod(
                "downcallHandle", loadClass("MemorySegment"), descriptorClass, options.getClass())
            .invoke(linker, symbol.orElseThrow(), descriptor, options);
  }

  private static Object getLayout(String name) throws ReflectiveOperationException {
    return loadClass("ValueLayout").getField(name).get(null);
  }

  private static Class<?> loadClass(String simpleName) throws ClassNotFoundException {
    return Class.forName(PACKAGE_PREFIX + simpleName);
  }
}
