package io.rangelog.broker.archive;

import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The row groups that were decoded last. A chunk cache that cannot hold a whole result asks for its
 * rest soon, which would otherwise cost a read of the store per chunk. Thread-safe.
 */
final class RecentResults {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final long MIN_CAPACITY_BYTES = 256 << 10;

  private record Entry(
      ArchiveRef archive, IntervalSet intervals, BlockSource.Result result, long sizeBytes) {}

  private final long capacityBytes;

  /** The oldest is first. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  private long sizeBytes;

  RecentResults(long capacityBytes) {
    this.capacityBytes = Math.max(capacityBytes, MIN_CAPACITY_BYTES);
  }

  synchronized Optional<BlockSource.Result> findResult(
      ArchiveRef archive, BlockSource.Request request) {
    long afterPosition = request.afterPosition();
    return entries.stream()
        .filter(
            entry ->
                entry.archive().equals(archive) && entry.intervals().equals(request.intervals()))
        .map(Entry::result)
        .filter(
            result ->
                result.afterPosition() <= afterPosition && afterPosition < result.throughPosition())
        .findFirst()
        .map(
            result ->
                createResult(
                    result.blocks().stream(),
                    afterPosition,
                    Math.min(result.throughPosition(), request.throughPosition())));
  }

  /** Keeps {@code result} only if it exceeds what {@code request} has asked for. */
  synchronized void addResult(
      ArchiveRef archive, BlockSource.Request request, BlockSource.Result result) {
    long resultBytes = result.blocks().stream().mapToLong(Block::getSizeBytes).sum();
    // A broker with a larger heap may have written the row group.
    if (resultBytes <= request.maxBytes() || resultBytes > 2 * capacityBytes) {
      return;
    }
    entries.add(new Entry(archive, request.intervals(), result, resultBytes));
    sizeBytes += resultBytes;
    // Decoded blocks are somewhat larger than their row group, so one always stays.
    while (entries.size() > MAX_ENTRY_COUNT || (entries.size() > 1 && sizeBytes > capacityBytes)) {
      sizeBytes -= entries.remove().sizeBytes();
    }
  }

  synchronized void removeStream(long streamId) {
    entries.removeIf(entry -> entry.archive().streamId() == streamId);
    sizeBytes = entries.stream().mapToLong(Entry::sizeBytes).sum();
  }

  /** Returns those of {@code blocks} that have records in (afterPosition, throughPosition]. */
  static BlockSource.Result createResult(
      Stream<Block> blocks, long afterPosition, long throughPosition) {
    return new BlockSource.Result(
        blocks
            .filter(block -> block.getLastPosition() > afterPosition)
            .filter(block -> block.getRecordPosition(0) <= throughPosition)
            .toList(),
        afterPosition,
        throughPosition);
  }
}
