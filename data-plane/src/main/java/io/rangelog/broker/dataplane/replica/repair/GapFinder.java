package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.Storage;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the first intact block after damaged ones, whose own headers may be unreliable. */
final class GapFinder {
  /** Damaged blocks, which an intact one follows at {@code end}. */
  record Gap(BlockBoundary start, BlockBoundary end, long lastRecordPosition) {
    /**
     * Returns the first of the fewest fillers that replace the gap. Each but the last takes one
     * position, so they need no more positions than the damaged blocks had.
     */
    Block createFirstFiller(long streamId) {
      long sizeBytes = end.offsetBytes() - start.offsetBytes();
      long lastPosition = end.position();
      if (sizeBytes > Block.MAX_BYTES) {
        sizeBytes = Math.min(Block.MAX_BYTES, sizeBytes - Block.MIN_FILLER_BYTES);
        lastPosition = start.position() + 1;
      }
      return Block.createFiller(
          streamId,
          start.position(),
          lastPosition,
          Math.min(lastPosition, lastRecordPosition),
          Math.toIntExact(sizeBytes));
    }

    /** Returns what {@code filler} leaves of the gap, or null. */
    @Nullable Gap skipFiller(Block filler) {
      BlockBoundary next = start.skipBlocks(List.of(filler), Long.MAX_VALUE);
      return next.equals(end) ? null : new Gap(next, end, lastRecordPosition);
    }
  }

  private final RepairTarget replica;
  private final Storage storage;
  private final BlockBoundary start;
  private final Consumer<Optional<Gap>> callback;

  /**
   * {@code callback} gets nothing if no intact block follows, and does not run after a deletion.
   */
  GapFinder(
      RepairTarget replica,
      Storage storage,
      BlockBoundary start,
      Consumer<Optional<Gap>> callback) {
    this.replica = replica;
    this.storage = storage;
    this.start = start;
    this.callback = callback;
  }

  void startSearch() {
    searchFrom(Block.MIN_FILLER_BYTES);
  }

  private void searchFrom(long gapBytes) {
    storage.readUnverifiedBlock(
        replica.getStreamId(), start.offsetBytes() + gapBytes, bytes -> onRead(gapBytes, bytes));
  }

  private void onRead(long gapBytes, byte[] bytes) {
    if (replica.isDeleted()) {
      return;
    }
    if (bytes.length < Block.HEADER_BYTES) {
      callback.accept(Optional.empty());
      return;
    }
    if (isIntactSuccessor(gapBytes, bytes)) {
      Block next = Block.wrap(bytes, 0);
      BlockBoundary end =
          new BlockBoundary(start.offsetBytes() + gapBytes, next.getPreviousPosition());
      callback.accept(Optional.of(new Gap(start, end, next.getLastRecordPosition())));
      return;
    }
    int index = 1;
    while (index + Block.HEADER_BYTES <= bytes.length
        && Block.wrap(bytes, index).getStreamId() != replica.getStreamId()) {
      index++;
    }
    searchFrom(gapBytes + index);
  }

  private boolean isIntactSuccessor(long gapBytes, byte[] bytes) {
    try {
      Block block = Block.read(new WireReader(bytes));
      return block.getStreamId() == replica.getStreamId()
          && block.getPreviousPosition()
              >= start.position() + Math.ceilDiv(gapBytes, Block.MAX_BYTES);
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
