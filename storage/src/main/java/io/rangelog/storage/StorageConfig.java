package io.rangelog.storage;

/**
 * Sizes and intervals of a {@link Storage}. Any of them may change between restarts.
 *
 * @param logSegmentBytes the size of one file of the write-ahead log
 * @param writeBufferBytes the largest single write, and the unit of allocation of the tail cache
 * @param writeThroughBytes the bytes of one stream in one fsync from which they are written to the
 *     stream's data file instead of the log
 * @param writeThroughPercent the share of the recent commits' duration that their writes must have
 *     taken before any stream bypasses the log
 * @param checkpointBytes the growth of the write-ahead log that starts a checkpoint
 * @param maxLogBytes the size of the write-ahead log at which commits wait for a checkpoint
 * @param tailCacheBytes the off-heap memory for the latest records of all streams
 * @param tailCacheHeapBytes the heap in which the tail cache keeps large blocks without a copy
 * @param indexIntervalBytes the distance between index entries in a stream's data file
 * @param checkpointIntervalNanos the longest time between a write and the start of its checkpoint
 * @param readThreadCount the number of concurrent disk reads
 * @param scrubIntervalNanos the delay before each pass of the scrub, which verifies all data files
 * @param scrubBytesPerSecond the rate at which the scrub reads
 */
public record StorageConfig(
    int logSegmentBytes,
    int writeBufferBytes,
    int writeThroughBytes,
    int writeThroughPercent,
    long checkpointBytes,
    long maxLogBytes,
    long tailCacheBytes,
    long tailCacheHeapBytes,
    int indexIntervalBytes,
    long checkpointIntervalNanos,
    int readThreadCount,
    long scrubIntervalNanos,
    long scrubBytesPerSecond) {

  public StorageConfig {
    requirePowerOfTwo("logSegmentBytes", logSegmentBytes);
    requirePowerOfTwo("writeBufferBytes", writeBufferBytes);
    requireAtLeast("logSegmentBytes", logSegmentBytes, writeBufferBytes);
    requireAtLeast("writeThroughBytes", writeThroughBytes, 1);
    requireAtLeast("writeThroughPercent", writeThroughPercent, 0);
    requireAtLeast("checkpointBytes", checkpointBytes, logSegmentBytes);
    requireAtLeast("maxLogBytes", maxLogBytes, 2 * checkpointBytes);
    requireAtLeast("tailCacheBytes", tailCacheBytes, 2L * writeBufferBytes);
    requireAtLeast("tailCacheHeapBytes", tailCacheHeapBytes, 0);
    requireAtLeast("indexIntervalBytes", indexIntervalBytes, 1);
    requireAtLeast("checkpointIntervalNanos", checkpointIntervalNanos, 1_000_000);
    requireAtLeast("readThreadCount", readThreadCount, 1);
    requireAtLeast("scrubIntervalNanos", scrubIntervalNanos, 1_000_000);
    requireAtLeast("scrubBytesPerSecond", scrubBytesPerSecond, 1);
  }

  public static StorageConfig createDefault() {
    return new StorageConfig(
        /* logSegmentBytes= */ 8 << 20,
        /* writeBufferBytes= */ 1 << 20,
        /* writeThroughBytes= */ 128 << 10,
        /* writeThroughPercent= */ 33,
        /* checkpointBytes= */ 64L << 20,
        /* maxLogBytes= */ 1L << 30,
        /* tailCacheBytes= */ 64L << 20,
        /* tailCacheHeapBytes= */ 48L << 20,
        /* indexIntervalBytes= */ 64 << 10,
        /* checkpointIntervalNanos= */ 30_000_000_000L,
        /* readThreadCount= */ 4,
        /* scrubIntervalNanos= */ 600_000_000_000L,
        /* scrubBytesPerSecond= */ 16L << 20);
  }

  /**
   * Returns sizes of a few KiB times {@code scale}, a power of two, so that a short run on a
   * simulated disk reaches log recycling, write-through, checkpoints, cache eviction and disk
   * reads.
   */
  public static StorageConfig createForSimulation(int scale) {
    return new StorageConfig(
        /* logSegmentBytes= */ 4096 * scale,
        /* writeBufferBytes= */ 1024 * scale,
        /* writeThroughBytes= */ 128 * scale,
        /* writeThroughPercent= */ 0,
        /* checkpointBytes= */ 8192L * scale,
        /* maxLogBytes= */ 131_072L * scale,
        /* tailCacheBytes= */ 16_384L * scale,
        /* tailCacheHeapBytes= */ 8192L * scale,
        /* indexIntervalBytes= */ 512 * scale,
        /* checkpointIntervalNanos= */ 30_000_000_000L,
        /* readThreadCount= */ 2,
        /* scrubIntervalNanos= */ 20_000_000_000L,
        /* scrubBytesPerSecond= */ 65_536L * scale);
  }

  public StorageConfig withTailCacheBytes(long newTailCacheBytes) {
    return new StorageConfig(
        logSegmentBytes,
        writeBufferBytes,
        writeThroughBytes,
        writeThroughPercent,
        checkpointBytes,
        maxLogBytes,
        newTailCacheBytes,
        tailCacheHeapBytes,
        indexIntervalBytes,
        checkpointIntervalNanos,
        readThreadCount,
        scrubIntervalNanos,
        scrubBytesPerSecond);
  }

  public StorageConfig withWriteThrough(int newWriteThroughBytes, int newWriteThroughPercent) {
    return new StorageConfig(
        logSegmentBytes,
        writeBufferBytes,
        newWriteThroughBytes,
        newWriteThroughPercent,
        checkpointBytes,
        maxLogBytes,
        tailCacheBytes,
        tailCacheHeapBytes,
        indexIntervalBytes,
        checkpointIntervalNanos,
        readThreadCount,
        scrubIntervalNanos,
        scrubBytesPerSecond);
  }

  private static void requirePowerOfTwo(String name, int value) {
    if (value <= 0 || Integer.bitCount(value) != 1) {
      throw new IllegalArgumentException(name + " must be a power of two, but is " + value);
    }
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}
