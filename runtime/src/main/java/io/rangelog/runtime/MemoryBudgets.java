package io.rangelog.runtime;

import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.Limits;
import java.util.List;

/**
 * The table from which each part of a broker takes its memory limit (docs/operate/capacity.md).
 * Thread-safe.
 *
 * <p>Buffers are fractions of the <i>base size</i>, and stored state of {@code storedStateBytes}.
 * All budgets fit at once into a heap of eight times the base size. A smaller heap keeps the
 * default limits, and {@code sharedHeap} divides it.
 *
 * @param directBytes the off-heap memory that the JVM allows, and that the machine has
 * @param storedStateBytes of which the limits on topics, ranges and producer IDs are fractions
 * @param spanBaseBytes of which the limit on spans is a fraction
 */
public record MemoryBudgets(
    long heapBytes,
    long directBytes,
    long storedStateBytes,
    long spanBaseBytes,
    boolean hasArchive,
    SharedHeapBudget sharedHeap) {
  // The budgets that are the same for every heap.
  public static final long PENDING_REQUEST_BYTES = 32 << 20;
  public static final long LARGE_RESPONSE_BYTES = 8 << 20;
  public static final long UNAPPLIED_GROUP_BYTES_PER_SHARD = 4 << 20;
  public static final long TRANSFER_QUEUE_BYTES = 32 << 20;
  public static final long CONTROL_QUEUE_BYTES_PER_PEER = 8 << 20;
  public static final long REPLICATION_QUEUE_BYTES_PER_PEER = 8 << 20;
  public static final long FORWARDING_QUEUE_BYTES_PER_PEER = 16 << 20;
  public static final long INPUT_QUEUE_BYTES_PER_BRIDGE = 8 << 20;

  /** Half is for blocks being compressed, and half for those that a leader holds in both forms. */
  public static final long COMPRESSION_BYTES = 8 << 20;

  /** Imports of producer IDs stop at this multiple of {@link #getMaxProducerCount}. */
  public static final int PRODUCER_IMPORT_FACTOR = 4;

  /** Spans are dropped at once above this multiple of {@link #getMaxSpanCount}. */
  public static final double SPAN_HARD_LIMIT_FACTOR = 1.75;

  /** All clients together get this multiple of one client's buffers. */
  public static final int ALL_CLIENTS_FACTOR = 2;

  /** The chunk cache charges each byte on the heap as this many bytes. */
  public static final int CHUNK_HEAP_WEIGHT = 64;

  /**
   * A {@linkplain #isSmallHeap small heap} divides the budgets that nothing can reclaim by this.
   */
  static final int SMALL_HEAP_DIVISOR = 4;

  private static final long MIN_REGULAR_HEAP_BYTES = 256 << 20;
  private static final int HEAP_TO_BASE_RATIO = 8;
  private static final long DEFAULT_BASE_BYTES = 512 << 20;
  private static final long MIN_CHUNK_CACHE_BYTES = 2 << 20;

  // Upper estimates of the heap per item.
  private static final int BYTES_PER_PRODUCER = 80;
  private static final int BYTES_PER_SPAN = 40;

  /** What one budget occupies at its hard limit. */
  public record Row(String name, long heapBytes, long directBytes) {}

  public static MemoryBudgets createForSizes(long heapBytes, long directBytes) {
    return new MemoryBudgets(
        heapBytes,
        directBytes,
        computeBaseBytes(heapBytes),
        computeBaseBytes(heapBytes),
        /* hasArchive= */ false,
        new SharedHeapBudget());
  }

  /** Returns a table for this JVM's heap, which nothing measures. */
  public static MemoryBudgets createDefault() {
    return createForSizes(Runtime.getRuntime().maxMemory(), Runtime.getRuntime().maxMemory());
  }

  public MemoryBudgets withStoredStateBytes(long sizeBytes) {
    return new MemoryBudgets(heapBytes, directBytes, sizeBytes, sizeBytes, hasArchive, sharedHeap);
  }

  public MemoryBudgets withSpanBaseBytes(long sizeBytes) {
    return new MemoryBudgets(
        heapBytes, directBytes, storedStateBytes, sizeBytes, hasArchive, sharedHeap);
  }

  public MemoryBudgets withArchive(boolean isEnabled) {
    return new MemoryBudgets(
        heapBytes, directBytes, storedStateBytes, spanBaseBytes, isEnabled, sharedHeap);
  }

  /**
   * In a small heap, the broker's fixed data takes a large part, and ZGC gives each array above 512
   * KiB whole pages of 2 MiB. A buffer then occupies up to four times its size.
   */
  static boolean isSmallHeap(long heapBytes) {
    return heapBytes < MIN_REGULAR_HEAP_BYTES;
  }

  public long getBaseBytes() {
    return computeBaseBytes(heapBytes);
  }

  public int getMaxProducerCount() {
    return (int) Math.min(Integer.MAX_VALUE, storedStateBytes / 512);
  }

  public int getMaxSpanCount() {
    return (int) Math.min(Integer.MAX_VALUE, scaleToHeap(spanBaseBytes / 256));
  }

  /** Returns the default limit on uncommitted or unsynced records. */
  public long getRecordBufferBytes() {
    return Math.min(48 << 20, scaleToHeap(heapBytes / 4));
  }

  /** Returns the limit on the subscriptions and rejections of all connections. */
  public long getConnectionStateBytes() {
    return getBaseBytes() / 8 * 3;
  }

  /** Returns the same limit for the time in which other budgets leave the heap unused. */
  public long getMaxConnectionStateBytes() {
    return getBaseBytes();
  }

  /** The archive takes its memory from this budget, which is the largest. */
  public long getGatewayBytes() {
    return getBaseBytes() / 2 * 3 - getArchiveBytes();
  }

  /** The upload and each read loop hold five row groups, and the backup holds three. */
  public long getArchiveBytes() {
    return hasArchive ? getRowGroupBytes() * (5L * (1 + getMaxArchiveReadLoopCount()) + 3) : 0;
  }

  /** Returns the size of the archive's row groups. */
  public int getRowGroupBytes() {
    return computeRowGroupBytes(heapBytes);
  }

  public static int computeRowGroupBytes(long heapBytes) {
    return (int) Math.min(16 << 20, heapBytes / 128);
  }

  public int getMaxArchiveReadLoopCount() {
    return (int) Math.max(1, Math.min(4, heapBytes >> 31));
  }

  /** Returns what the caches and the clients share. The rest is for replication and disk I/O. */
  public long getSharedDirectBytes() {
    return directBytes / 4 * 3;
  }

  /** Returns what the queues to all other brokers share. */
  public long getPeerQueueBytes() {
    return (directBytes - getSharedDirectBytes()) / 4 * 3;
  }

  /** The optional Kafka listener has no row, and takes only what {@code sharedHeap} has free. */
  public long getKafkaRequestBytes() {
    return getBaseBytes() / 4;
  }

  /** Returns the limit on the unwritten tables of the key indexes, and on the others' headers. */
  public long getKeyIndexBytes() {
    return scaleToHeap(getBaseBytes() / 16);
  }

  public long getTailCacheBytes() {
    return Math.min(64 << 20, directBytes / 4);
  }

  /** ZGC rounds a block up to 2 MiB in a heap below 1 GiB, so the tail cache copies all there. */
  public long getTailCacheHeapBytes() {
    return heapBytes < 1 << 30 ? 0 : Math.min(getTailCacheBytes(), heapBytes / 256 * 3);
  }

  /** Returns the default limit on the incomplete requests and unsent responses of one client. */
  public long computeClientBufferBytes(long tailCacheBytes) {
    return Math.min(getBaseBytes() / 4, computeMaxClientBufferBytes(tailCacheBytes));
  }

  public long computeMaxClientBufferBytes(long tailCacheBytes) {
    return Math.min(heapBytes / 3, (getSharedDirectBytes() - tailCacheBytes) / ALL_CLIENTS_FACTOR);
  }

  public long computeChunkCacheBytes(long tailCacheBytes) {
    return Math.min(directBytes / 5, computeMaxChunkCacheBytes(tailCacheBytes));
  }

  /** Leaves the clients' default buffers, and a third of the rest for fragmentation. */
  public long computeMaxChunkCacheBytes(long tailCacheBytes) {
    long clientBytes = ALL_CLIENTS_FACTOR * computeClientBufferBytes(tailCacheBytes);
    return Math.max(
        MIN_CHUNK_CACHE_BYTES, (getSharedDirectBytes() - clientBytes - tailCacheBytes) / 3 * 2);
  }

  /**
   * Keeps other state out of the heap that spans and consumer groups may need. Followers and
   * imports add both without a check of the free heap. The archive checks no free heap either.
   */
  public void reserveUncheckedState(int maxSpanCount, int shardCount) {
    sharedHeap.setReservedBytes(
        computeSpanBytes(maxSpanCount)
            + shardCount * computeGroupBytesPerShard(shardCount)
            + getArchiveBytes());
  }

  /** The consumer groups of all shards get at most an eighth of the heap. */
  public long computeGroupBytesPerShard(int shardCount) {
    return computeGroupBytesPerShard(heapBytes, shardCount);
  }

  public static long computeGroupBytesPerShard(long heapBytes, int shardCount) {
    return Math.min(
        heapBytes / 8 / shardCount,
        GroupLimits.estimateHeapBytes(
            GroupLimits.MAX_GROUPS_PER_SHARD,
            GroupLimits.MAX_WORKERS_PER_SHARD,
            GroupLimits.MAX_CURSOR_STEPS_PER_SHARD));
  }

  /** Lists the default budgets. {@code raftLogBytes} is the limit of all Raft logs together. */
  public List<Row> listRows(int shardCount, long raftLogBytes) {
    long clientBytes = ALL_CLIENTS_FACTOR * computeClientBufferBytes(getTailCacheBytes());
    long chunkBytes = computeChunkCacheBytes(getTailCacheBytes());
    return List.of(
        // A quarter of the ranges fits beside the limit of streams.
        new Row("topics, streams and ranges", storedStateBytes / 4 * 5, 0),
        // 90 bytes per 2 KiB for seals, and 64 KiB of requests per stream of 224 KiB.
        new Row("seals and forced requests", storedStateBytes / 3, 0),
        new Row("consumer groups", shardCount * computeGroupBytesPerShard(shardCount), 0),
        new Row("Raft logs", raftLogBytes + shardCount * UNAPPLIED_GROUP_BYTES_PER_SHARD, 0),
        new Row(
            "metadata requests and responses",
            PENDING_REQUEST_BYTES + 2 * LARGE_RESPONSE_BYTES + Limits.MAX_FRAME_BYTES,
            0),
        new Row(
            "producer IDs",
            (long) getMaxProducerCount() * PRODUCER_IMPORT_FACTOR * BYTES_PER_PRODUCER,
            0),
        new Row("spans", computeSpanBytes(getMaxSpanCount()), 0),
        // The admission queue has six quarters, a leader and a follower four, and held records one.
        new Row(
            "records",
            getRecordBufferBytes() / 4 * 15 + getTailCacheHeapBytes(),
            getTailCacheBytes()),
        new Row("compression of blocks", COMPRESSION_BYTES, 0),
        new Row("key indexes", getKeyIndexBytes(), 0),
        new Row("chunk cache", chunkBytes / CHUNK_HEAP_WEIGHT, chunkBytes),
        // ZGC rounds a request of 4 MiB up to 6 MiB.
        new Row("client buffers", clientBytes / 2 * 3, clientBytes),
        new Row("subscriptions and rejections", getConnectionStateBytes(), 0),
        new Row("queues to peers", 0, getPeerQueueBytes()),
        new Row("archive and backup", getArchiveBytes(), 0),
        // Bodies, responses and half of the produce requests are also in socket buffers.
        new Row("HTTP API", getGatewayBytes(), getGatewayBytes() / 16 * 5));
  }

  public String describeSizes() {
    return String.format(
        "the heap limit (-Xmx) is %d MiB, and the off-heap limit (-XX:MaxDirectMemorySize, or what"
            + " the machine or container has left) is %d MiB",
        heapBytes >> 20, directBytes >> 20);
  }

  private long scaleToHeap(long limit) {
    return isSmallHeap(heapBytes) ? limit / SMALL_HEAP_DIVISOR : limit;
  }

  private static long computeBaseBytes(long heapBytes) {
    return Math.max(heapBytes / HEAP_TO_BASE_RATIO, Math.min(heapBytes, DEFAULT_BASE_BYTES));
  }

  private static long computeSpanBytes(int maxSpanCount) {
    return (long) (maxSpanCount * SPAN_HARD_LIMIT_FACTOR * BYTES_PER_SPAN);
  }
}
