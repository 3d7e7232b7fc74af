package io.rangelog.storage.engine;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.Manifest;
import io.rangelog.storage.stream.StreamFlusher;
import io.rangelog.storage.wal.LogRecord;
import io.rangelog.storage.wal.RecoveredLog;
import io.rangelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Owns the write-ahead log, applies its durable groups, and schedules the flushes and checkpoints
 * that let it recycle segments. Those run on their own queues, so they never hold up a commit.
 *
 * <p>The log calls in under its lock, so nothing here takes the log's lock while holding this one.
 */
final class Checkpointer implements WriteAheadLog.Listener {
  /** Pending state log entries are on the heap, so they start a checkpoint sooner. */
  private static final int STATE_THRESHOLD_DIVISOR = 4;

  /** Extents occupy no log space, so only the duration of a restart limits them. */
  private static final int EXTENT_THRESHOLD_DIVISOR = 4;

  private static final long MAX_BACKGROUND_NANOS = 5_000_000_000L;

  private final StorageConfig config;
  private final Disk disk;
  private final DurableState state;
  private final StreamFlusher flusher;
  private final WriteThroughPolicy writeThroughPolicy;
  private final Manifest manifestHeader;
  private final DiskQueue queue;
  private final EntryFileScrubber scrubber;
  private final WriteAheadLog log;
  private long appliedGroupNumber;
  private long checkpointGroupNumber;
  private boolean running;
  private boolean requested;

  /** {@code state} must hold the effects of all groups of {@code recoveredLog}. */
  Checkpointer(
      StorageConfig config,
      Disk disk,
      Manifest manifest,
      RecoveredLog recoveredLog,
      DurableState state,
      WriteThroughPolicy writeThroughPolicy,
      DiskGeneration diskGeneration) {
    this.config = config;
    this.disk = disk;
    this.state = state;
    this.flusher = state.getFlusher();
    this.writeThroughPolicy = writeThroughPolicy;
    this.manifestHeader = manifest.toBuilder().setEpoch(recoveredLog.getNextEpoch()).build();
    this.queue = disk.createQueue("checkpoint");
    this.scrubber = new EntryFileScrubber(config, disk);
    this.appliedGroupNumber = recoveredLog.getLastGroupNumber();
    this.checkpointGroupNumber = manifest.getGroupNumber();
    this.log = new WriteAheadLog(config, disk, recoveredLog, this, diskGeneration::onGroupDurable);
  }

  WriteAheadLog getLog() {
    return log;
  }

  @Override
  public List<LogRecord> prepareGroup(List<LogRecord> records, Consumer<DiskFile> unsyncedFiles)
      throws IOException {
    return writeThroughPolicy.prepareGroup(records, log.isContended(), unsyncedFiles);
  }

  @Override
  public synchronized void onGroupDurable(long groupNumber, List<LogRecord> records) {
    for (LogRecord record : records) {
      record.effect().run();
    }
    appliedGroupNumber = groupNumber;
    startDueWork();
  }

  @Override
  public boolean isBacklogged() {
    return flusher.isBacklogged();
  }

  /** Starts a checkpoint, however little has changed, unless nothing has. */
  synchronized void requestCheckpoint() {
    requested = appliedGroupNumber > checkpointGroupNumber;
    startDueWork();
  }

  synchronized void startDueWork() {
    if (!running && appliedGroupNumber > checkpointGroupNumber && isCheckpointDue()) {
      startCheckpoint();
    } else if (flusher.isFlushDue()) {
      flusher.startFlush(this::finishFlush);
    }
  }

  /** Each changed stream costs an fsync, so more of them make checkpoints rarer. */
  private boolean isCheckpointDue() {
    long thresholdBytes =
        Math.clamp(
            (long) state.getChangedStreamCount() * config.writeBufferBytes(),
            state.isEarlyCheckpointRequested()
                ? config.logSegmentBytes()
                : config.checkpointBytes(),
            config.maxLogBytes() / 2);
    return requested
        || log.getFilledBytes() >= Math.min(thresholdBytes, log.getSpaceLimitBytes())
        || state.getExtentBytes() >= config.maxLogBytes() / EXTENT_THRESHOLD_DIVISOR
        || state.getStateFiles().getUnwrittenBytes()
            >= config.checkpointBytes() / STATE_THRESHOLD_DIVISOR;
  }

  private void startCheckpoint() {
    running = true;
    long startNanos = disk.getMonotonicNanos();
    requested = false;
    checkpointGroupNumber = appliedGroupNumber;
    CheckpointWrites checkpoint =
        state.takeCheckpoint(manifestHeader.toBuilder().setGroupNumber(appliedGroupNumber).build());
    flusher.startFlush(
        () -> {
          queue.submit(
              () -> {
                checkpoint.write(
                    disk, state.getCatalog(), state.getFileNames(), () -> isUrgent(startNanos));
                scrubber.scrubDueFiles();
              },
              () -> finishCheckpoint(checkpoint));
          finishFlush();
        });
  }

  /** Returns whether the running checkpoint is late, or commits may soon have to wait for it. */
  private boolean isUrgent(long startNanos) {
    return disk.getMonotonicNanos() - startNanos >= MAX_BACKGROUND_NANOS
        || log.getFilledBytes() >= config.maxLogBytes() / 8 * 5;
  }

  private void finishFlush() {
    log.resumeCommits();
    startDueWork();
  }

  private void finishCheckpoint(CheckpointWrites checkpoint) {
    checkpoint.markStreamsCheckpointed(state.getCatalog());
    log.releaseSegments(checkpoint.getGroupNumber());
    synchronized (this) {
      running = false;
      startDueWork();
    }
  }
}
