package io.rangelog.broker.dataplane.common;

/** Pauses the compression of data that does not shrink, so that it costs next to nothing. */
public final class CompressionAttempts {
  /** Of incompressible data, one in this many bytes is attempted. */
  private static final int SKIPPED_BYTES_PER_FAILED_BYTE = 256;

  /** The failures that compressible data may have in a row, before its attempts pause. */
  private static final long MAX_TOLERATED_FAILED_BYTES = 256 << 10;

  /** In skipped bytes. Attempts pause while it is negative. */
  private long budget;

  public boolean isPaused() {
    return budget < 0;
  }

  /** Counts data toward the end of a pause, if there is one. */
  public void addSkippedBytes(int sizeBytes) {
    if (isPaused()) {
      budget = Math.min(0, budget + sizeBytes);
    }
  }

  public void addAttempt(int sizeBytes, boolean isCompressed) {
    long weight = (long) sizeBytes * SKIPPED_BYTES_PER_FAILED_BYTE;
    budget =
        Math.min(
            budget + (isCompressed ? weight : -weight),
            MAX_TOLERATED_FAILED_BYTES * SKIPPED_BYTES_PER_FAILED_BYTE);
  }
}
