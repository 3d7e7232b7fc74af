package io.rangelog.storage.wal;

import io.rangelog.protocol.Linger;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Any thread may call any method; no I/O happens under the lock.
 *
 * <p>A committer takes all pending records as one group, writes it and syncs it. On a slow disk a
 * second committer starts half an fsync after the first, so a record waits for 1.5 fsyncs at most
 * instead of 2. Groups are written one at a time, and become durable in order.
 */
public final class WriteAheadLog {
  private static final int COMMITTER_COUNT = 2;
  private static final long MIN_OVERLAP_DELAY_NANOS = 500_000;
  private static final int MAX_GROUP_SEGMENT_COUNT = 4;
  private static final int AVERAGED_COMMIT_COUNT = 16;
  private static final long NOT_WAITING = Long.MIN_VALUE;

  private final StorageConfig config;
  private final Disk disk;
  private final Listener listener;
  private final LongConsumer syncCounterSink;
  private final LogSegments segments;
  private final LogWriter writer;
  private final ArrayDeque<LogRecord> pendingRecords = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Committer> idleCommitters = new ArrayDeque<>();
  private final ArrayDeque<Committer> busyCommitters = new ArrayDeque<>();
  private final WriteCapacity capacity;
  private boolean writing;
  private long lastGroupNumber;
  private long lastSyncEndNanos;
  private long averageWriteNanos;
  private long averageCommitNanos;

  // Offsets in the sequence of this process's record bytes.
  private long appendedOffset;
  private long requestedOffset;
  private long groupedOffset;
  private long writtenOffset;
  private long durableOffset;

  private volatile long durableGroupNumber;
  private volatile long unsyncedBytes;
  private volatile long unwrittenBytes;
  private volatile long lastCommitNanos;
  private volatile boolean bandwidthLimited;
  private volatile long oldestRequestNanos = NOT_WAITING;

  /** Except for {@link #prepareGroup}, is called under the log's lock and must not block. */
  public interface Listener {
    /**
     * Returns the records to log instead of {@code records}, while writes take much of a commit's
     * duration. It may write other files, and must then pass them to {@code unsyncedFiles}, which
     * syncs and closes them with the group. It is called for one group at a time, and never
     * repeated, so it must not throw for a full disk.
     */
    List<LogRecord> prepareGroup(List<LogRecord> records, Consumer<DiskFile> unsyncedFiles)
        throws IOException;

    /** Receives each group, in order. */
    void onGroupDurable(long groupNumber, List<LogRecord> records);

    /** Returns whether commits must wait until {@link #resumeCommits} is called. */
    boolean isBacklogged();
  }

  private record Waiter(long offset, long requestNanos, @Nullable Runnable notification) {}

  /** {@code syncCounterSink} receives each durable group's number before any callback does. */
  public WriteAheadLog(
      StorageConfig config,
      Disk disk,
      RecoveredLog recovered,
      Listener listener,
      LongConsumer syncCounterSink) {
    this.syncCounterSink = syncCounterSink;
    this.config = config;
    this.disk = disk;
    this.listener = listener;
    this.capacity = new WriteCapacity(config);
    this.segments = new LogSegments(config, disk, recovered);
    this.writer =
        new LogWriter(config, disk, segments, recovered.getSalt(), recovered.getNextEpoch());
    this.lastGroupNumber = recovered.getLastGroupNumber();
    this.durableGroupNumber = lastGroupNumber;
    for (int i = 0; i < COMMITTER_COUNT; i++) {
      idleCommitters.add(new Committer(disk.createQueue("commit-" + i)));
    }
  }

  public long getDurableGroupNumber() {
    return durableGroupNumber;
  }

  public long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  public boolean isContended() {
    return capacity.isContended();
  }

  public long getWriteHeadroomBytes() {
    return capacity.getBacklogLimitBytes() - unwrittenBytes;
  }

  public long getWriteBytesPerSecond() {
    return capacity.getBytesPerSecond();
  }

  /** Returns the age of the oldest commit request that is not durable, or 0. */
  public long getWriteDelayNanos() {
    long requestNanos = oldestRequestNanos;
    return requestNanos == NOT_WAITING ? 0 : disk.getMonotonicNanos() - requestNanos;
  }

  /** Returns how long the latest group took to write and sync, or 0. */
  public long getLastCommitNanos() {
    return lastCommitNanos;
  }

  /** Returns the size of the filled segments that no checkpoint has released. */
  public long getFilledBytes() {
    return segments.getFilledBytes();
  }

  /** Returns the size of all segments, spare ones included. */
  public long getSizeBytes() {
    return segments.getSizeBytes();
  }

  /** Returns the size that filled segments should not exceed, and that spare ones do not. */
  public long getSpaceLimitBytes() {
    return segments.getSpaceLimitBytes();
  }

  public void setSpaceLimitBytes(long limitBytes) {
    segments.setSpaceLimitBytes(limitBytes);
  }

  /** Queues {@code record}. It wakes no thread unless a write buffer's worth is waiting. */
  public void append(LogRecord record) {
    appendAll(List.of(record), record.getSizeBytes());
  }

  synchronized void appendAll(List<LogRecord> records, long sizeBytes) {
    pendingRecords.addAll(records);
    appendedOffset += sizeBytes;
    unwrittenBytes = appendedOffset - writtenOffset;
    unsyncedBytes = appendedOffset - durableOffset;
    if (appendedOffset - requestedOffset >= config.writeBufferBytes()) {
      requestCommit();
    }
  }

  /** Starts to make the appended records durable. */
  public synchronized void requestCommit() {
    if (appendedOffset > requestedOffset) {
      addWaiter(null);
      resumeCommits();
    }
  }

  /** Runs {@code callback} on {@code loop} once the appended records are durable. */
  public void sync(EventLoop loop, Runnable callback) {
    sync(() -> loop.execute(callback));
  }

  /** Runs {@code notification} under the log's lock, on any thread, so it must not block. */
  public void sync(Runnable notification) {
    synchronized (this) {
      if (appendedOffset == durableOffset) {
        notification.run();
        return;
      }
      addWaiter(notification);
    }
    resumeCommits();
  }

  /** Recycles the segments that a durable checkpoint of {@code groupNumber} has made obsolete. */
  public void releaseSegments(long groupNumber) {
    segments.release(groupNumber);
    resumeCommits();
  }

  /** Lowers the count of segments that are preallocated ahead. Call it about once a second. */
  public void decaySegmentDemand() {
    segments.decayDemand();
  }

  /** Deletes the spare segments that have expired, or were not needed since the previous call. */
  public void deleteUnusedSegments() {
    segments.deleteUnusedSegments();
  }

  /** Starts the next group, if one is requested and may start. */
  public void resumeCommits() {
    Committer committer = claimCommitter();
    // On a shared core, the woken thread preempts this one, which should not hold the lock then.
    if (committer != null) {
      committer.submitWrite();
    }
  }

  private synchronized @Nullable Committer claimCommitter() {
    if (requestedOffset > groupedOffset
        && !writing
        && !idleCommitters.isEmpty()
        && (busyCommitters.isEmpty() || isOverlapDue())
        && segments.getFilledBytes() < config.maxLogBytes()
        && !listener.isBacklogged()) {
      writing = true;
      // The most recently used thread has warm caches and an open segment.
      busyCommitters.add(idleCommitters.removeLast());
      busyCommitters.getLast().start();
      return busyCommitters.getLast();
    }
    return null;
  }

  private boolean isOverlapDue() {
    return disk.getMonotonicNanos() - busyCommitters.getLast().startNanos
        >= Math.max(MIN_OVERLAP_DELAY_NANOS, lastCommitNanos / COMMITTER_COUNT);
  }

  private void addWaiter(@Nullable Runnable notification) {
    requestedOffset = appendedOffset;
    waiters.add(new Waiter(appendedOffset, disk.getMonotonicNanos(), notification));
    oldestRequestNanos = waiters.getFirst().requestNanos();
  }

  /** Runs on the committer's thread, so the group includes what arrived while that woke up. */
  private synchronized List<LogRecord> takeGroup(Committer committer) {
    List<LogRecord> records = new ArrayList<>();
    long startOffset = groupedOffset;
    long limit = groupedOffset + (long) MAX_GROUP_SEGMENT_COUNT * config.logSegmentBytes();
    while (!pendingRecords.isEmpty() && groupedOffset < limit) {
      LogRecord record = pendingRecords.remove();
      records.add(record);
      groupedOffset += record.getSizeBytes();
    }
    requestedOffset = Math.max(requestedOffset, groupedOffset);
    committer.groupNumber = ++lastGroupNumber;
    committer.endOffset = groupedOffset;
    committer.sizeBytes = Math.max(groupedOffset - startOffset, disk.getAlignmentBytes());
    return records;
  }

  private synchronized void finishWrite() {
    writing = false;
    writtenOffset = groupedOffset;
    unwrittenBytes = appendedOffset - writtenOffset;
    resumeCommits();
  }

  private synchronized void finishSync(Committer committer) {
    committer.synced = true;
    lastSyncEndNanos = disk.getMonotonicNanos();
    lastCommitNanos = lastSyncEndNanos - committer.startNanos;
    capacity.addGroup(committer.sizeBytes, committer.writeNanos, lastCommitNanos);
    while (!busyCommitters.isEmpty() && busyCommitters.getFirst().synced) {
      Committer oldest = busyCommitters.remove();
      syncCounterSink.accept(oldest.groupNumber);
      durableGroupNumber = oldest.groupNumber;
      durableOffset = oldest.endOffset;
      unsyncedBytes = appendedOffset - durableOffset;
      notifyWaiters();
      listener.onGroupDurable(oldest.groupNumber, oldest.records);
      oldest.records = List.of();
      idleCommitters.add(oldest);
    }
    updateBandwidthEstimate(committer.writeNanos, committer.idleNanos);
    resumeCommits();
  }

  /**
   * Fsync latency or a long commit cycle makes groups large although the disk has spare bandwidth.
   */
  private void updateBandwidthEstimate(long writeNanos, long idleNanos) {
    averageWriteNanos += (writeNanos - averageWriteNanos) / AVERAGED_COMMIT_COUNT;
    averageCommitNanos +=
        (idleNanos + lastCommitNanos - averageCommitNanos) / AVERAGED_COMMIT_COUNT;
    bandwidthLimited = averageWriteNanos * 100 >= averageCommitNanos * config.writeThroughPercent();
  }

  private void notifyWaiters() {
    while (!waiters.isEmpty() && waiters.getFirst().offset() <= durableOffset) {
      Runnable notification = waiters.remove().notification();
      oldestRequestNanos = waiters.isEmpty() ? NOT_WAITING : waiters.getFirst().requestNanos();
      if (notification != null) {
        notification.run();
      }
    }
  }

  /** A disk thread and the group that it commits. */
  private final class Committer {
    private final DiskQueue queue;
    private final LogWriter.WrittenFiles files = writer.new WrittenFiles();
    private List<LogRecord> records = List.of();
    private long groupNumber;
    private long endOffset;
    private long sizeBytes;
    private long startNanos;
    private long idleNanos;
    private long writeNanos;
    private boolean synced;

    Committer(DiskQueue queue) {
      this.queue = queue;
    }

    void start() {
      synced = false;
      startNanos = disk.getMonotonicNanos();
      idleNanos =
          busyCommitters.size() > 1
              ? 0
              : Math.clamp(startNanos - lastSyncEndNanos, 0, Linger.MAX_NANOS);
    }

    void submitWrite() {
      queue.submit(this::writeGroup, this::syncGroup);
    }

    private void writeGroup() throws IOException {
      if (!writer.hasUnwrittenFrames()) {
        records = takeGroup(this);
        if (bandwidthLimited) {
          records = listener.prepareGroup(records, files::addFile);
        }
        writer.startGroup(groupNumber, durableGroupNumber, records);
      }
      writer.writeFrames(files);
    }

    private void syncGroup() {
      writeNanos = disk.getMonotonicNanos() - startNanos;
      queue.submit(files::sync, () -> finishSync(this));
      finishWrite();
    }
  }
}
