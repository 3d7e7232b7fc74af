package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MachineMemory;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.DamageListener;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.DiskGenerationHistory;
import io.rangelog.storage.KeyBlocks;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.Verification;
import io.rangelog.storage.proto.Mutation;
import io.rangelog.storage.stream.StoredStream;
import io.rangelog.storage.stream.StreamScrubber;
import io.rangelog.storage.stream.StreamTable;
import io.rangelog.storage.wal.LogBatch;
import io.rangelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Storage} over a {@link Disk}. It may be stopped at any time, without a call. */
public final class LogStorage implements Storage {
  private static final long MAINTENANCE_INTERVAL_NANOS = 1_000_000_000;

  /** After this write delay, deleted streams free their space without waiting for the log. */
  private static final long STALLED_WRITE_DELAY_NANOS = 5_000_000_000L;

  private final EventLoop dataLoop;
  private final DiskGeneration diskGeneration;
  private final MachineMemory persistentMemory;
  private final long diskId;
  private final StreamTable streams;
  private final FileNames fileNames;
  private final Mutations mutations;
  private final Checkpointer checkpointer;
  private final WriteAheadLog log;
  private final LogBatch batch;
  private final StateLogs stateLogs;
  private final StreamScrubber scrubber;
  private final Disk disk;
  private final SpaceMonitor spaceMonitor;
  private final List<String> recoveredStateLogNames;
  private final Map<Long, BlockBoundary> firstGapsByStreamId;
  private final List<StoredStream> deletedStreams = new ArrayList<>();

  private LogStorage(
      StorageConfig config,
      Disk disk,
      EventLoop dataLoop,
      ReserveFiles reserve,
      StartupReplay.Result result)
      throws IOException {
    this.disk = disk;
    this.dataLoop = dataLoop;
    this.diskId = result.manifest().getDiskId();
    this.streams = result.streams();
    this.fileNames = result.state().getFileNames();
    this.mutations = new Mutations(streams, result.state());
    List<byte[]> historyEntries =
        StateLogs.listEntries(result.stateLogsByName().remove(DiskGenerationHistory.LOG_NAME));
    this.persistentMemory = openPersistentMemory(disk, diskId, reserve);
    this.diskGeneration =
        new DiskGeneration(
            disk.openBootMemory(diskId),
            persistentMemory,
            DiskGenerationHistory.parseEntries(historyEntries, result.log().getLastGroupNumber()),
            result.log().getLastGroupNumber(),
            /* salvaged= */ result.stateLogsByName().remove(StartupReplay.DAMAGE_LOG_NAME) != null,
            dataLoop.getRandom());
    this.checkpointer =
        new Checkpointer(
            config,
            disk,
            result.manifest(),
            result.log(),
            result.state(),
            new WriteThroughPolicy(
                config, disk, streams.getCommitWriters(), mutations, result.state()),
            diskGeneration);
    this.log = checkpointer.getLog();
    this.batch = new LogBatch(log, dataLoop);
    this.stateLogs =
        new StateLogs(config, disk, log, mutations, fileNames, result.stateLogsByName());
    this.scrubber = new StreamScrubber(config, disk, dataLoop, streams);
    this.spaceMonitor = new SpaceMonitor(config, disk, reserve, streams, log);
    this.recoveredStateLogNames =
        result.stateLogsByName().keySet().stream()
            .filter(name -> !StateFiles.isSalvagedName(name))
            .toList();
    this.firstGapsByStreamId = result.firstGapsByStreamId();
  }

  /**
   * Recovers or initializes the data directory, blocking the calling thread. {@code dataLoop} must
   * be idle meanwhile, because a new disk ID is drawn from its generator.
   *
   * @throws UncheckedIOException if the disk fails, or holds an unsupported format version
   */
  public static LogStorage open(StorageConfig config, Disk disk, EventLoop dataLoop) {
    if (config.writeBufferBytes() < disk.getAlignmentBytes()) {
      throw new IllegalArgumentException(
          "writeBufferBytes must be at least "
              + disk.getAlignmentBytes()
              + ", but is "
              + config.writeBufferBytes());
    }
    LogStorage storage;
    try {
      List<String> existingNames = disk.listFiles();
      ReserveFiles reserve = new ReserveFiles(config, disk, existingNames);
      StartupReplay.Result result = recoverState(config, disk, existingNames, dataLoop, reserve);
      storage = new LogStorage(config, disk, dataLoop, reserve, result);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the data directory: " + e.getMessage(), e);
    }
    storage.appendIncarnation();
    storage.checkpointer.startDueWork();
    dataLoop.execute(() -> storage.startTimers(config));
    return storage;
  }

  @Override
  public long getDiskId() {
    return diskId;
  }

  @Override
  public DiskGeneration getDiskGeneration() {
    return diskGeneration;
  }

  @Override
  public MachineMemory getPersistentMemory() {
    return persistentMemory;
  }

  @Override
  public long getSyncCounter() {
    return log.getDurableGroupNumber();
  }

  @Override
  public long getWriteDelayNanos() {
    return log.getWriteDelayNanos();
  }

  @Override
  public long getLastCommitNanos() {
    return log.getLastCommitNanos();
  }

  @Override
  public long getUnsyncedBytes() {
    return log.getUnsyncedBytes() + batch.getSizeBytes();
  }

  @Override
  public long getWriteHeadroomBytes() {
    return log.getWriteHeadroomBytes();
  }

  @Override
  public long getWriteBytesPerSecond() {
    return log.getWriteBytesPerSecond();
  }

  @Override
  public DiskSpace getDiskSpace() {
    return spaceMonitor.getLevel();
  }

  @Override
  public boolean hasRecoverySpace() {
    return spaceMonitor.hasRecoverySpace();
  }

  @Override
  public List<RecoveredStream> getRecoveredStreams() {
    long[] streamIds = streams.listStreamIds();
    return new ComputedList<>(
        streamIds.length, index -> Objects.requireNonNull(findStream(streamIds[index])));
  }

  @Override
  public @Nullable RecoveredStream findStream(long streamId) {
    return streams.describeStream(streamId);
  }

  @Override
  public void putStreamMetadata(long streamId, byte[] metadata, int sharedBytes) {
    StoredStream stream = streams.getStream(streamId);
    Mutation.PutStreamMetadata.Builder put =
        Mutation.PutStreamMetadata.newBuilder()
            .setStreamId(streamId)
            .setFileNumber(stream == null ? fileNames.allocateNumber() : stream.getFileNumber())
            .setMetadata(ByteString.copyFrom(metadata))
            .setSharedMetadataBytes(sharedBytes);
    batch.flushRecords();
    log.append(mutations.applyMutation(Mutation.newBuilder().setPutStreamMetadata(put).build()));
  }

  @Override
  public void append(Block block) {
    StoredStream stream = getExistingStream(block.getStreamId());
    if (stream.getLastPosition() != block.getPreviousPosition()) {
      throw new IllegalStateException(
          "a block with previous position %d cannot be appended to stream %016x, which ends at %d"
              .formatted(
                  block.getPreviousPosition(), block.getStreamId(), stream.getLastPosition()));
    }
    // The unsynced bytes count the stored size, so the log must not refer to a kept plain form.
    batch.addRecord(mutations.appendBlock(stream, Block.wrap(block.getArray(), block.getOffset())));
    spaceMonitor.onBlockAppended(block.getSizeBytes());
  }

  @Override
  public void sync(Runnable callback) {
    batch.flushRecords();
    log.sync(dataLoop, callback);
  }

  @Override
  public void releaseStream(long streamId) {
    streams.releaseStream(streamId);
  }

  @Override
  public void deleteStream(long streamId) {
    StoredStream stream = streams.getStream(streamId);
    if (stream != null) {
      batch.flushRecords();
      log.append(mutations.applyMutation(Mutation.newBuilder().setDeleteStream(streamId).build()));
      log.requestCommit();
      deletedStreams.add(stream);
    }
  }

  @Override
  public @Nullable List<Block> readCached(
      long streamId, long afterPosition, long throughPosition, int maxBytes) {
    return streams.readCached(streamId, Math.max(0, afterPosition), throughPosition, maxBytes);
  }

  @Override
  public <T> void readConverted(
      long streamId,
      long afterPosition,
      long throughPosition,
      int maxBytes,
      Function<List<Block>, T> converter,
      EventLoop loop,
      Consumer<T> callback) {
    streams.readConverted(
        streamId, Math.max(0, afterPosition), throughPosition, maxBytes, converter, loop, callback);
  }

  @Override
  public void reportDamage(long streamId, long previousPosition, MalformedDataException cause) {
    streams.reportDamage(streamId, previousPosition, cause);
  }

  @Override
  public <T> void readKeyBlocks(
      List<KeyQuery> queries,
      int maxBytes,
      Function<KeyBlocks, T> converter,
      EventLoop loop,
      Consumer<T> callback) {
    streams.readKeyBlocks(
        queries, maxBytes, converter, result -> loop.execute(() -> callback.accept(result)));
  }

  @Override
  public void enableKeyIndexes(long maxHeapBytes) {
    streams
        .getKeyIndexer()
        .enable(maxHeapBytes, () -> getDiskSpace().getNumber() <= DiskSpace.LOW.getNumber());
  }

  @Override
  public boolean hasGap(long streamId) {
    return firstGapsByStreamId.containsKey(streamId);
  }

  @Override
  public void setDamageListener(DamageListener listener) {
    DamageListener dataLoopListener =
        (streamId, boundary) ->
            dataLoop.execute(() -> listener.onDamageSuspected(streamId, boundary));
    streams.setDamageListener(dataLoopListener);
    firstGapsByStreamId.forEach(dataLoopListener::onDamageSuspected);
    if (!firstGapsByStreamId.isEmpty()) {
      dataLoop.execute(() -> sync(() -> GapMarkers.submitDeletion(disk)));
    }
  }

  @Override
  public void verify(long streamId, BlockBoundary start, Consumer<Verification> callback) {
    scrubber.verify(getExistingStream(streamId), start, callback);
  }

  @Override
  public void overwriteBlocks(
      long streamId,
      BlockBoundary start,
      List<Block> blocks,
      long endPosition,
      Consumer<BlockBoundary> callback) {
    StoredStream stream = getExistingStream(streamId);
    Runnable unpin = streams.pinStream(stream);
    streams
        .getFlusher()
        .overwriteBlocks(
            stream,
            start,
            blocks,
            endPosition,
            next ->
                dataLoop.execute(
                    () -> {
                      unpin.run();
                      callback.accept(next);
                    }));
  }

  @Override
  public void readUnverifiedBlock(long streamId, long offsetBytes, Consumer<byte[]> callback) {
    streams.readUnverifiedBlock(
        getExistingStream(streamId),
        offsetBytes,
        bytes -> dataLoop.execute(() -> callback.accept(bytes)));
  }

  @Override
  public List<String> getRecoveredStateLogNames() {
    return recoveredStateLogNames;
  }

  @Override
  public StateLog openStateLog(String name, EventLoop loop) {
    return stateLogs.open(name, loop);
  }

  /**
   * Records a graceful stop, which tells a start on another machine that the directory is no
   * snapshot. All loops that use this storage must have ended.
   *
   * @param onDurable runs on any thread, and must not block
   */
  public void recordStop(Runnable onDurable) {
    appendHistory(diskGeneration.getHistory().addStop());
    log.sync(onDurable);
  }

  /** A damaged directory needs a checkpoint, and so free space, before it opens. */
  private static StartupReplay.Result recoverState(
      StorageConfig config,
      Disk disk,
      List<String> existingNames,
      EventLoop dataLoop,
      ReserveFiles reserve)
      throws IOException {
    try {
      return StartupReplay.recover(config, disk, existingNames, dataLoop.getRandom());
    } catch (DiskFullException e) {
      if (!reserve.releaseAllFiles()) {
        throw e;
      }
      return StartupReplay.recover(config, disk, disk.listFiles(), dataLoop.getRandom());
    }
  }

  /** The state directory may share its file system with the reserve. */
  private static MachineMemory openPersistentMemory(Disk disk, long diskId, ReserveFiles reserve)
      throws IOException {
    while (true) {
      try {
        return disk.openPersistentMemory(diskId);
      } catch (DiskFullException e) {
        if (!reserve.releaseFile()) {
          throw e;
        }
      }
    }
  }

  /** Needs no commit of its own, because it is the first record of this process's first group. */
  private void appendIncarnation() {
    appendHistory(diskGeneration.getHistory());
    if (diskGeneration.isDamaged()) {
      log.append(
          mutations.applyMutation(
              Mutation.newBuilder().setDeleteState(StartupReplay.DAMAGE_LOG_NAME).build()));
    }
  }

  private void appendHistory(DiskGenerationHistory history) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation
        .getReplaceStateBuilder()
        .setName(DiskGenerationHistory.LOG_NAME)
        .addAllEntries(history.encodeEntries());
    log.append(mutations.applyMutation(mutation.build()));
  }

  private StoredStream getExistingStream(long streamId) {
    StoredStream stream = streams.getStream(streamId);
    if (stream == null) {
      throw new IllegalStateException("stream %016x does not exist".formatted(streamId));
    }
    return stream;
  }

  private void startTimers(StorageConfig config) {
    scrubber.schedulePass();
    dataLoop.scheduleRepeating(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    dataLoop.scheduleRepeating(
        config.checkpointIntervalNanos(),
        () -> {
          checkpointer.requestCheckpoint();
          log.deleteUnusedSegments();
        });
  }

  private void runMaintenance() {
    log.requestCommit();
    log.decaySegmentDemand();
    spaceMonitor.runMaintenance();
    streams.releaseEvictedStreams();
    streams.unloadReleasedStreams();
    deletedStreams.removeIf(StoredStream::isDiscarded);
    // On a full disk the deletion cannot become durable until its own space is free. If a crash
    // comes first, recovery finds the data file missing and reports the stream as damaged.
    if (log.getWriteDelayNanos() >= STALLED_WRITE_DELAY_NANOS) {
      deletedStreams.forEach(streams.getFlusher()::discardFiles);
    }
  }
}
