package io.rangelog.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The C library's texts for {@code errno}, which are all that the JDK reports of it. */
public final class SystemMessages {
  private static final int LINUX_LC_MESSAGES = 5;

  private SystemMessages() {}

  /**
   * Selects the untranslated texts, by which storage recognizes a full disk. The locale "C" also
   * overrides the variable {@code LANGUAGE}. Must precede the broker's threads.
   */
  public static void disableTranslation() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle setLocale =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setlocale"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      var _ = (MemorySegment) setLocale.invokeExact(LINUX_LC_MESSAGES, arena.allocateFrom("C"));
    } catch (Throwable error) {
      throw new IllegalStateException("cannot invoke setlocale", error);
    }
  }
}
