package io.rangelog.simulator.observation;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MachineMemory;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.DamageListener;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.KeyBlocks;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import io.rangelog.storage.Verification;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Forwards to a broker's storage, and reports appends, syncs and deletions to an observer. */
public final class ObservedStorage implements Storage {
  private final Storage delegate;
  private final int brokerId;
  private final StorageObserver observer;
  private Map<Long, Long> unsyncedPositions = new LinkedHashMap<>();

  public ObservedStorage(Storage delegate, int brokerId, StorageObserver observer) {
    this.delegate = delegate;
    this.brokerId = brokerId;
    this.observer = observer;
    observer.recordProcess(brokerId, delegate.getDiskId(), delegate.getDiskGeneration());
    observer.recordRecovery(brokerId, delegate.getRecoveredStreams());
  }

  @Override
  public void append(Block block) {
    observer.recordAppend(brokerId, block);
    unsyncedPositions.put(block.getStreamId(), block.getLastPosition());
    delegate.append(block);
  }

  @Override
  public void sync(Runnable callback) {
    Map<Long, Long> positions = unsyncedPositions;
    unsyncedPositions = new LinkedHashMap<>();
    delegate.sync(
        () -> {
          positions.forEach(
              (streamId, position) -> observer.recordDurable(brokerId, streamId, position));
          callback.run();
        });
  }

  @Override
  public void deleteStream(long streamId) {
    observer.recordDelete(brokerId, streamId);
    unsyncedPositions.remove(streamId);
    delegate.deleteStream(streamId);
  }

  @Override
  public long getDiskId() {
    return delegate.getDiskId();
  }

  @Override
  public DiskGeneration getDiskGeneration() {
    return delegate.getDiskGeneration();
  }

  @Override
  public MachineMemory getPersistentMemory() {
    return delegate.getPersistentMemory();
  }

  @Override
  public long getSyncCounter() {
    return delegate.getSyncCounter();
  }

  @Override
  public long getWriteDelayNanos() {
    return delegate.getWriteDelayNanos();
  }

  @Override
  public long getLastCommitNanos() {
    return delegate.getLastCommitNanos();
  }

  @Override
  public DiskSpace getDiskSpace() {
    return delegate.getDiskSpace();
  }

  @Override
  public boolean hasRecoverySpace() {
    return delegate.hasRecoverySpace();
  }

  @Override
  public long getUnsyncedBytes() {
    return delegate.getUnsyncedBytes();
  }

  @Override
  public long getWriteHeadroomBytes() {
    return delegate.getWriteHeadroomBytes();
  }

  @Override
  public long getWriteBytesPerSecond() {
    return delegate.getWriteBytesPerSecond();
  }

  @Override
  public @Nullable RecoveredStream findStream(long streamId) {
    return delegate.findStream(streamId);
  }

  @Override
  public List<RecoveredStream> getRecoveredStreams() {
    return delegate.getRecoveredStreams();
  }

  @Override
  public void putStreamMetadata(long streamId, byte[] metadata, int sharedBytes) {
    observer.recordMetadata(brokerId, streamId, metadata);
    delegate.putStreamMetadata(streamId, metadata, sharedBytes);
  }

  @Override
  public void releaseStream(long streamId) {
    delegate.releaseStream(streamId);
  }

  @Override
  public @Nullable List<Block> readCached(
      long streamId, long afterPosition, long throughPosition, int maxBytes) {
    return delegate.readCached(streamId, afterPosition, throughPosition, maxBytes);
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
    delegate.readConverted(
        streamId, afterPosition, throughPosition, maxBytes, converter, loop, callback);
  }

  @Override
  public void reportDamage(long streamId, long previousPosition, MalformedDataException cause) {
    delegate.reportDamage(streamId, previousPosition, cause);
  }

  @Override
  public <T> void readKeyBlocks(
      List<KeyQuery> queries,
      int maxBytes,
      Function<KeyBlocks, T> converter,
      EventLoop loop,
      Consumer<T> callback) {
    delegate.readKeyBlocks(queries, maxBytes, converter, loop, callback);
  }

  @Override
  public void enableKeyIndexes(long maxHeapBytes) {
    delegate.enableKeyIndexes(maxHeapBytes);
  }

  @Override
  public boolean hasGap(long streamId) {
    return delegate.hasGap(streamId);
  }

  @Override
  public void setDamageListener(DamageListener listener) {
    delegate.setDamageListener(listener);
  }

  @Override
  public void verify(long streamId, BlockBoundary start, Consumer<Verification> callback) {
    delegate.verify(
        streamId,
        start,
        result -> {
          if (result.next() == Verification.Next.DAMAGED_BLOCK) {
            observer.recordDamagedBlock(brokerId, streamId, result.end().position());
          }
          callback.accept(result);
        });
  }

  @Override
  public void overwriteBlocks(
      long streamId,
      BlockBoundary start,
      List<Block> blocks,
      long endPosition,
      Consumer<BlockBoundary> callback) {
    observer.recordBlockRepair(brokerId);
    delegate.overwriteBlocks(streamId, start, blocks, endPosition, callback);
  }

  @Override
  public void readUnverifiedBlock(long streamId, long offsetBytes, Consumer<byte[]> callback) {
    delegate.readUnverifiedBlock(streamId, offsetBytes, callback);
  }

  @Override
  public List<String> getRecoveredStateLogNames() {
    return delegate.getRecoveredStateLogNames();
  }

  @Override
  public StateLog openStateLog(String name, EventLoop loop) {
    return observer.observeStateLog(brokerId, name, delegate.openStateLog(name, loop));
  }
}
