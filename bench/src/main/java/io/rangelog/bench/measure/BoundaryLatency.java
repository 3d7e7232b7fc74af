package io.rangelog.bench.measure;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The latency of records scheduled within 0.5 s of a seal of their own range. A seal becomes known
 * after those records were delivered, so each delivery waits in a log, as 8 bytes, until it is 10 s
 * old or the log is at its memory limit. Thread-safe.
 */
public final class BoundaryLatency {
  private static final long RETENTION_NANOS = 10_000_000_000L;
  private static final int CHUNK_ENTRY_COUNT = 1 << 15;
  private static final int TOPIC_BIT_COUNT = 20;

  /**
   * A negative entry starts a batch: the delivery time in microseconds, then the topic index. The
   * others are deliveries: 31 bits of latency in microseconds, then the key hash prefix.
   */
  private static final class Chunk {
    final long[] entries = new long[CHUNK_ENTRY_COUNT];
    int entryCount;
    long lastNanos;
  }

  private final long warmUpMicros;
  private final long maxChunkCount;
  private final List<SealIndex> sealsByTopic;
  private final List<Log> logs = new CopyOnWriteArrayList<>();
  private final Queue<Chunk> filledChunks = new ConcurrentLinkedQueue<>();
  private final Queue<Chunk> freeChunks = new ConcurrentLinkedQueue<>();
  private final Queue<Chunk> retainedChunks = new ArrayDeque<>();
  private final Histogram histogram = LatencySummary.createHistogram();
  private long evaluatedUntilMicros = Long.MIN_VALUE;
  private long lateSealCount;
  private @Nullable EventLatency eventLatency;
  private final @Nullable StallMeter stalls;

  /** Creates an empty log, which also passes its deliveries to {@code stalls}. */
  public BoundaryLatency(
      int topicCount, long warmUpNanos, long maxLogBytes, @Nullable StallMeter stalls) {
    this.stalls = stalls;
    warmUpMicros = warmUpNanos / 1000;
    maxChunkCount = maxLogBytes / ((long) CHUNK_ENTRY_COUNT * Long.BYTES);
    sealsByTopic = Stream.generate(SealIndex::new).limit(topicCount).toList();
  }

  /** Passes each measured delivery on when it is evaluated. */
  public synchronized void forwardDeliveries(EventLatency receiver) {
    eventLatency = receiver;
  }

  /** Returns a log for one thread. */
  public Log createLog() {
    Log log = new Log();
    logs.add(log);
    return log;
  }

  public synchronized void addSeal(int topicIndex, HashInterval interval, long timeNanos) {
    long timeMicros = timeNanos / 1000;
    if (timeMicros - SealIndex.RADIUS_MICROS <= evaluatedUntilMicros) {
      lateSealCount++;
    }
    sealsByTopic.get(topicIndex).addSeal(interval, timeMicros);
  }

  /** Evaluates the deliveries that are too old or too many to keep. */
  public synchronized void evaluateOldDeliveries(long nowNanos) {
    for (Chunk chunk = filledChunks.poll(); chunk != null; chunk = filledChunks.poll()) {
      retainedChunks.add(chunk);
    }
    while (!retainedChunks.isEmpty()
        && (retainedChunks.size() > maxChunkCount
            || retainedChunks.element().lastNanos < nowNanos - RETENTION_NANOS)) {
      Chunk chunk = retainedChunks.remove();
      evaluateChunk(chunk);
      freeChunks.add(chunk);
    }
  }

  /** Evaluates all remaining deliveries. The threads that write the logs must have ended. */
  public synchronized Histogram finishEvaluation() {
    evaluateOldDeliveries(Long.MAX_VALUE);
    logs.forEach(log -> evaluateChunk(log.chunk));
    return histogram;
  }

  /**
   * Returns the count of seals that arrived after some of their deliveries may have left the log.
   */
  public synchronized long getLateSealCount() {
    return lateSealCount;
  }

  private void evaluateChunk(Chunk chunk) {
    long batchMicros = 0;
    int topicIndex = 0;
    SealIndex seals = sealsByTopic.getFirst();
    for (int i = 0; i < chunk.entryCount; i++) {
      long entry = chunk.entries[i];
      if (entry < 0) {
        batchMicros = (entry & Long.MAX_VALUE) >>> TOPIC_BIT_COUNT;
        topicIndex = (int) entry & ((1 << TOPIC_BIT_COUNT) - 1);
        seals = sealsByTopic.get(topicIndex);
        continue;
      }
      long latencyMicros = entry >>> 32;
      long scheduledMicros = batchMicros - latencyMicros;
      if (scheduledMicros < warmUpMicros) {
        continue;
      }
      if (seals.isAtBoundary((int) entry, scheduledMicros)) {
        histogram.recordValue(latencyMicros);
      }
      if (stalls != null) {
        stalls.addDelivery(topicIndex, (int) entry, scheduledMicros, latencyMicros);
      }
      if (eventLatency != null) {
        eventLatency.addDelivery(scheduledMicros, latencyMicros);
      }
    }
    evaluatedUntilMicros = Math.max(evaluatedUntilMicros, batchMicros);
    chunk.entryCount = 0;
  }

  /** The deliveries of one thread. */
  public final class Log {
    private Chunk chunk = new Chunk();

    private Log() {}

    /** Appends a batch of fewer than 32,768 deliveries. */
    public void appendBatch(
        int topicIndex, long nowNanos, long[] scheduledNanos, int[] keyHashPrefixes, int count) {
      if (chunk.entryCount + 1 + count > CHUNK_ENTRY_COUNT) {
        filledChunks.add(chunk);
        Chunk free = freeChunks.poll();
        chunk = free == null ? new Chunk() : free;
      }
      if (stalls != null) {
        stalls.markSlowDeliveries(topicIndex, nowNanos, scheduledNanos, keyHashPrefixes, count);
      }
      long[] entries = chunk.entries;
      int start = chunk.entryCount + 1;
      entries[start - 1] = Long.MIN_VALUE | ((nowNanos / 1000) << TOPIC_BIT_COUNT) | topicIndex;
      for (int i = 0; i < count; i++) {
        long micros = Math.clamp((nowNanos - scheduledNanos[i]) / 1000, 0, Integer.MAX_VALUE);
        entries[start + i] = (micros << 32) | Integer.toUnsignedLong(keyHashPrefixes[i]);
      }
      chunk.entryCount = start + count;
      chunk.lastNanos = nowNanos;
    }
  }
}
