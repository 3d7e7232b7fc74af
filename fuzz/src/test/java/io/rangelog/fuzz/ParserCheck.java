package io.rangelog.fuzz;

import com.sun.management.ThreadMXBean;
import io.rangelog.protocol.MalformedDataException;
import java.lang.management.ManagementFactory;

/** Runs a parser, which may throw only MalformedDataException and allocate only by input size. */
public final class ParserCheck {
  private static final long BASE_ALLOCATION_BYTES = 256 << 10;
  private static final long ALLOCATION_BYTES_PER_INPUT_BYTE = 2048;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private ParserCheck() {}

  /** Runs {@code parser}, which must be repeatable. */
  public static void checkParser(byte[] input, Runnable parser) {
    long limitBytes = BASE_ALLOCATION_BYTES + ALLOCATION_BYTES_PER_INPUT_BYTE * input.length;
    // The first run may include class loading.
    if (measureAllocatedBytes(parser) > limitBytes) {
      long allocatedBytes = measureAllocatedBytes(parser);
      if (allocatedBytes > limitBytes) {
        throw new AssertionError(
            "an input of %d bytes allocated %d bytes".formatted(input.length, allocatedBytes));
      }
    }
  }

  /** Runs code on data that a parser has accepted, and which must therefore be well-formed. */
  public static void checkAccepted(Runnable action) {
    try {
      action.run();
    } catch (MalformedDataException e) {
      throw new AssertionError("accepted data is malformed", e);
    }
  }

  private static long measureAllocatedBytes(Runnable parser) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    try {
      parser.run();
    } catch (MalformedDataException e) {
      if (e.getMessage() == null || e.getMessage().isBlank()) {
        throw new AssertionError("error has no message", e);
      }
    }
    return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
