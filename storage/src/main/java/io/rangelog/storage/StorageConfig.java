package io.rangelog.storage;

/**
 * Sizes and intervals of a {@link Storage}. Any of them may change between restarts.
 *
 * @param logSegmentBytes size of one file of the write-ahead log
 * @param writeBufferBytes largest single write, and unit of allocation of the tail cache
 * @param checkpointBytes growth of the write-ahead log that starts a checkpoint
 * @param maxLogBytes size of the write-ahead log at which commits wait for a checkpoint
 * @param tailCacheBytes budget of the tail cache, shared by all streams
 * @param indexIntervalBytes distance in a stream file between index entries
 * @param checkpointIntervalNanos longest time between a write and the start of its checkpoint
 * @param readThreadCount count of concurrent disk reads
 */
public record StorageConfig(
    int logSegmentBytes,
    int writeBufferBytes,
    long checkpointBytes,
    long maxLogBytes,
    long tailCacheBytes,
    int indexIntervalBytes,
    long checkpointIntervalNanos,
    int readThreadCount) {

  public StorageConfig {
    requirePowerOfTwo("logSegmentBytes", logSegmentBytes);
    requirePowerOfTwo("writeBufferBytes", writeBufferBytes);
    requireAtLeast("logSegmentBytes", logSegmentBytes, writeBufferBytes);
    requireAtLeast("checkpointBytes", checkpointBytes, logSegmentBytes);
    requireAtLeast("maxLogBytes", maxLogBytes, 2 * checkpointBytes);
    requireAtLeast("tailCacheBytes", tailCacheBytes, 2L * writeBufferBytes);
    requireAtLeast("indexIntervalBytes", indexIntervalBytes, 1);
    requireAtLeast("checkpointIntervalNanos", checkpointIntervalNanos, 1_000_000);
    requireAtLeast("readThreadCount", readThreadCount, 1);
  }

  public static StorageConfig createDefault() {
    return new StorageConfig(
        8 << 20, 1 << 20, 64L << 20, 1L << 30, 64L << 20, 64 << 10, 30_000_000_000L, 2);
  }

  /**
   * Returns sizes of a few KiB times {@code scale}, a power of two, so that a short run on a
   * simulated disk reaches log recycling, checkpoints, cache eviction and disk reads.
   */
  public static StorageConfig createForSimulation(int scale) {
    return new StorageConfig(
        4096 * scale,
        1024 * scale,
        8192L * scale,
        131_072L * scale,
        16_384L * scale,
        512 * scale,
        30_000_000_000L,
        2);
  }

  public StorageConfig withTailCacheBytes(long newTailCacheBytes) {
    return new StorageConfig(
        logSegmentBytes,
        writeBufferBytes,
        checkpointBytes,
        maxLogBytes,
        newTailCacheBytes,
        indexIntervalBytes,
        checkpointIntervalNanos,
        readThreadCount);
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
