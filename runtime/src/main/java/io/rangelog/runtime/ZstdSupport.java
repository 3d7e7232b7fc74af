package io.rangelog.runtime;

import com.github.luben.zstd.util.Native;
import org.slf4j.LoggerFactory;

/**
 * Whether this process can use zstd, whose native library must be extracted to a directory that
 * allows execution. Deliveries are compressed by default, so its absence must not stop them.
 */
public final class ZstdSupport {
  private static final boolean IS_AVAILABLE = tryLoadLibrary();

  private ZstdSupport() {}

  public static boolean isAvailable() {
    return IS_AVAILABLE;
  }

  private static boolean tryLoadLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(ZstdSupport.class)
          .warn(
              "Deliveries are not compressed, because the zstd library cannot be loaded; set"
                  + " -Djava.io.tmpdir to a writable directory that allows execution ({})",
              e.getMessage());
      return false;
    }
  }
}
