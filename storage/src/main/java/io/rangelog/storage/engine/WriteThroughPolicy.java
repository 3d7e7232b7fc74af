package io.rangelog.storage.engine;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.BlockExtent;
import io.rangelog.storage.stream.StoredStream;
import io.rangelog.storage.stream.StreamFileWriter;
import io.rangelog.storage.wal.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the streams whose blocks a group writes through to their data files, so that they reach
 * the disk once. Each costs the group a write and an fsync, which pays only for many bytes. Groups
 * grow with the disk's load, so a disk with spare bandwidth logs everything, at the lowest latency.
 * One thread uses it at a time. See journal/write-once.md.
 */
final class WriteThroughPolicy {
  /** Bounds the concurrent fsyncs of one group. */
  private static final int MAX_FILE_COUNT = 16;

  /**
   * Divides the threshold on a contended disk, whose groups admission keeps small. By default, the
   * padding of such a write still costs far less than a second copy.
   */
  private static final int CONTENDED_THRESHOLD_DIVISOR = 16;

  private final StorageConfig config;
  private final Disk disk;
  private final List<StreamFileWriter> writers;
  private final Mutations mutations;
  private final DurableState state;

  /** The blocks of one stream in one group. */
  private static final class StreamBatch {
    private final List<Mutations.BlockEffect> effects = new ArrayList<>();
    private final List<DiskFile> unsyncedFiles = new ArrayList<>(1);
    private final StoredStream stream;
    private long sizeBytes;

    /** Null unless the blocks were written through. */
    private @Nullable BlockExtent extent;

    StreamBatch(StoredStream stream) {
      this.stream = stream;
    }
  }

  WriteThroughPolicy(
      StorageConfig config,
      Disk disk,
      List<StreamFileWriter> writers,
      Mutations mutations,
      DurableState state) {
    this.config = config;
    this.disk = disk;
    this.writers = writers;
    this.mutations = mutations;
    this.state = state;
  }

  /** Implements {@code WriteAheadLog.Listener.prepareGroup}. */
  List<LogRecord> prepareGroup(
      List<LogRecord> records, boolean isContended, Consumer<DiskFile> unsyncedFiles)
      throws IOException {
    long minBytes = config.writeThroughBytes() / (isContended ? CONTENDED_THRESHOLD_DIVISOR : 1);
    List<StreamBatch> selectedBatches = new ArrayList<>();
    for (StreamBatch batch : collectBatches(records, minBytes).values()) {
      StoredStream stream = batch.stream;
      if (batch.sizeBytes < minBytes || selectedBatches.size() == MAX_FILE_COUNT) {
        continue;
      }
      // Recovery tells a deleted file from a torn write by the size that a checkpoint recorded.
      if (!stream.isCheckpointed()) {
        state.requestEarlyCheckpoint();
        continue;
      }
      selectedBatches.add(batch);
    }
    writeBatches(selectedBatches);
    Map<StoredStream, LogRecord> extentRecords = new HashMap<>();
    for (StreamBatch batch : selectedBatches) {
      batch.unsyncedFiles.forEach(unsyncedFiles);
      if (batch.extent != null) {
        extentRecords.put(batch.stream, mutations.createExtentRecord(batch.extent, batch.effects));
      } else if (isContended) {
        // A small group cannot carry the stream's unwritten blocks along.
        state.getFlusher().requestFlush();
      }
    }
    return extentRecords.isEmpty() ? records : replaceBlocks(records, extentRecords);
  }

  /**
   * Copies, checksums and writes the streams on several threads, since one thread would limit the
   * broker to about 0.8 GB/s (journal/io-loops.md).
   */
  private void writeBatches(List<StreamBatch> batches) throws IOException {
    AtomicInteger nextIndex = new AtomicInteger();
    List<DiskQueue.Work> parts = new ArrayList<>();
    for (StreamFileWriter writer : writers.subList(0, Math.min(writers.size(), batches.size()))) {
      parts.add(
          () -> {
            for (int index; (index = nextIndex.getAndIncrement()) < batches.size(); ) {
              StreamBatch batch = batches.get(index);
              List<Block> blocks =
                  batch.effects.stream().map(Mutations.BlockEffect::block).toList();
              batch.extent = writer.writeThrough(batch.stream, blocks, batch.unsyncedFiles::add);
            }
          });
    }
    disk.runConcurrently(parts);
  }

  /** Returns no batch for a group that is too small to have a large one. */
  private Map<StoredStream, StreamBatch> collectBatches(List<LogRecord> records, long minBytes) {
    long groupBytes = 0;
    for (LogRecord record : records) {
      groupBytes += record.body().remaining();
    }
    if (groupBytes < minBytes) {
      return Map.of();
    }
    Map<StoredStream, StreamBatch> batches = new LinkedHashMap<>();
    for (LogRecord record : records) {
      if (record.effect() instanceof Mutations.BlockEffect effect) {
        StreamBatch batch = batches.computeIfAbsent(effect.stream(), StreamBatch::new);
        batch.effects.add(effect);
        batch.sizeBytes += effect.block().getSizeBytes();
      }
    }
    return batches;
  }

  /** Puts each extent at the index of its first block. A group is atomic, so no one sees that. */
  private static List<LogRecord> replaceBlocks(
      List<LogRecord> records, Map<StoredStream, LogRecord> extentRecords) {
    Map<StoredStream, LogRecord> remainingRecords = new HashMap<>(extentRecords);
    List<LogRecord> result = new ArrayList<>();
    for (LogRecord record : records) {
      if (record.effect() instanceof Mutations.BlockEffect effect
          && extentRecords.containsKey(effect.stream())) {
        LogRecord extentRecord = remainingRecords.remove(effect.stream());
        if (extentRecord != null) {
          result.add(extentRecord);
        }
      } else {
        result.add(record);
      }
    }
    return result;
  }
}
