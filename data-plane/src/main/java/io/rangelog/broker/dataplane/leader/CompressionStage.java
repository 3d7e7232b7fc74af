package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.CompressionAttempts;
import io.rangelog.protocol.Block;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides which blocks of one stream are stored compressed, and keeps all of them in order. */
final class CompressionStage {
  /** A smaller block has one or two typical records, which barely shrink. */
  private static final int MIN_BLOCK_BYTES = 640;

  /** A smaller gain does not repay the decompression by each reader. */
  private static final int MAX_COMPRESSED_PERCENT = 80;

  private static final class Entry {
    final Consumer<Block> callback;
    @Nullable Block stored;

    Entry(Consumer<Block> callback) {
      this.callback = callback;
    }
  }

  private final BlockCompressor compressor;
  private final CompressionAttempts attempts = new CompressionAttempts();
  private final Queue<Entry> entries = new ArrayDeque<>(0);

  CompressionStage(BlockCompressor compressor) {
    this.compressor = compressor;
  }

  /**
   * Passes the block to store for {@code plain} to {@code callback}, after those of all earlier
   * calls. That happens inline unless a block waits for a compression loop.
   */
  void addBlock(Block plain, boolean mayCompress, Consumer<Block> callback) {
    Entry entry = new Entry(callback);
    entries.add(entry);
    if (!mayCompress
        || plain.getRecordCount() == 0
        || plain.getSizeBytes() < MIN_BLOCK_BYTES
        || attempts.isPaused()) {
      attempts.addSkippedBytes(plain.getSizeBytes());
      finishEntry(entry, plain);
    } else {
      compressor.compressBlock(
          plain,
          compressed ->
              finishEntry(entry, compressed == null ? plain : selectForm(plain, compressed)));
    }
  }

  /** Drops the waiting blocks, which no replica has seen. */
  void clear() {
    entries.clear();
  }

  private Block selectForm(Block plain, Block compressed) {
    boolean hasShrunk =
        100L * compressed.getSizeBytes() <= (long) MAX_COMPRESSED_PERCENT * plain.getSizeBytes();
    attempts.addAttempt(plain.getSizeBytes(), hasShrunk);
    return hasShrunk ? compressed : plain;
  }

  private void finishEntry(Entry entry, Block stored) {
    entry.stored = stored;
    for (Entry first = entries.peek();
        first != null && first.stored != null;
        first = entries.peek()) {
      entries.remove();
      first.callback.accept(first.stored);
    }
  }
}
