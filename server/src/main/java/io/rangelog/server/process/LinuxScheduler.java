package io.rangelog.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The system calls {@code sched_getattr} and {@code sched_setattr}, which glibc wraps only since
 * version 2.41.
 */
final class LinuxScheduler {
  static final int SCHED_OTHER = 0;
  static final int SCHED_BATCH = 3;

  // The first version of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  /**
   * The scheduling parameters of one thread.
   *
   * @param sliceNanos the time slice, or 0 for the default; Linux ignores it before version 6.12
   */
  record Attributes(int policy, int nice, long sliceNanos) {}

  private final long setCallNumber;
  private final MethodHandle syscall;

  /** Throws {@link UnsupportedOperationException} except on Linux for x86-64 or AArch64. */
  LinuxScheduler() {
    String platform = System.getProperty("os.name") + " " + System.getProperty("os.arch");
    setCallNumber =
        switch (platform) {
          case "Linux amd64" -> 314;
          case "Linux aarch64" -> 274;
          default -> throw new UnsupportedOperationException("no sched_setattr on " + platform);
        };
    Linker linker = Linker.nativeLinker();
    syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
  }

  Attributes getAttributes(long threadId) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment struct = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      // On both architectures, sched_getattr follows sched_setattr.
      if (invokeCall(setCallNumber + 1, threadId, struct, ATTRIBUTES_BYTES) != 0) {
        throw new IOException("sched_getattr failed for thread " + threadId);
      }
      return new Attributes(
          struct.get(JAVA_INT, POLICY_OFFSET),
          struct.get(JAVA_INT, NICE_OFFSET),
          struct.get(JAVA_LONG, RUNTIME_OFFSET));
    }
  }

  void setAttributes(long threadId, Attributes attributes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment struct = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      struct.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      struct.set(JAVA_INT, POLICY_OFFSET, attributes.policy());
      struct.set(JAVA_INT, NICE_OFFSET, attributes.nice());
      struct.set(JAVA_LONG, RUNTIME_OFFSET, attributes.sliceNanos());
      if (invokeCall(setCallNumber, threadId, struct, 0) != 0) {
        throw new IOException("sched_setattr refused " + attributes + " for thread " + threadId);
      }
    }
  }

  private long invokeCall(long callNumber, long threadId, MemorySegment struct, long sizeOrFlags) {
    try {
      return (long) syscall.invokeExact(callNumber, threadId, struct, sizeOrFlags, 0L);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot invoke system call " + callNumber, error);
    }
  }
}
