package io.rangelog.protocol;

import java.time.Duration;

/** The limits of consumer groups. Together they bound the group state of one shard. */
public final class GroupLimits {
  public static final Duration MIN_SESSION_TIMEOUT = Duration.ofSeconds(1);
  public static final Duration MAX_SESSION_TIMEOUT = Duration.ofMinutes(5);
  public static final int MAX_WORKER_NAME_LENGTH = 128;
  public static final int MAX_TOPICS_PER_GROUP = 16;
  public static final int MAX_WORKERS_PER_GROUP = 1024;
  public static final int MAX_WORKERS_PER_SHARD = 8192;
  public static final int MAX_GROUPS_PER_SHARD = 1024;

  /** Counts the skips that the group's cursor has not passed. */
  public static final int MAX_SKIPS_PER_GROUP = 256;

  /** A coordinator holds a watch for this long, which is within a broker's forwarding timeout. */
  public static final Duration MAX_WATCH_TIME = Duration.ofSeconds(4);

  /** A step is an interval of keys with one position. A cursor has about one per run and worker. */
  public static final int MAX_CURSOR_STEPS_PER_GROUP = 1 << 14;

  public static final int MAX_CURSOR_STEPS_PER_SHARD = 1 << 18;

  // Upper estimates of the heap per item.
  private static final long BYTES_PER_CURSOR_STEP = 24;
  private static final long BYTES_PER_WORKER_OR_GROUP = 512;

  private GroupLimits() {}

  public static long estimateHeapBytes(int groupCount, int workerCount, int cursorStepCount) {
    return (groupCount + workerCount) * BYTES_PER_WORKER_OR_GROUP
        + cursorStepCount * BYTES_PER_CURSOR_STEP;
  }
}
