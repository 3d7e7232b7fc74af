package io.rangelog.runtime.file;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** After a failed fsync, Linux keeps the unwritten pages in its cache, and marks them as clean. */
final class PageCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageCache.class);
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /** Makes later reads of {@code files} return what the device has, or what is still dirty. */
  static void dropCleanPages(List<Path> files) {
    try {
      MethodHandle open = NativeCalls.linkFunction("open", "ADDRESS", "JAVA_INT");
      MethodHandle fadvise =
          NativeCalls.linkFunction(
              "posix_fadvise", "JAVA_INT", "JAVA_LONG", "JAVA_LONG", "JAVA_INT");
      MethodHandle close = NativeCalls.linkFunction("close", "JAVA_INT");
      Method allocateText = NativeCalls.loadClass("Arena").getMethod("allocateFrom", String.class);
      Object arena = NativeCalls.createAutomaticArena();
      for (Path file : files) {
        int descriptor = (int) open.invoke(allocateText.invoke(arena, file.toString()), O_RDONLY);
        if (descriptor >= 0) {
          int errorNumber = (int) fadvise.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
          close.invoke(descriptor);
          if (errorNumber != 0) {
            throw new IOException("posix_fadvise of " + file + " returned " + errorNumber);
          }
        }
      }
    } catch (Throwable failure) {
      LOGGER.warn(
          "Cannot drop the cached pages of the data directory, so reboot the machine after a failed"
              + " fsync: {}",
          failure.toString());
    }
  }
}
