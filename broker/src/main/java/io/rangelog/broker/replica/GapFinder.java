package io.rangelog.broker.replica;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.Storage;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds the first intact block after damaged ones, whose own headers may be unreliable. */
final class GapFinder {
  /** Damaged blocks, which end at {@code lastPosition} and which one filler block can replace. */
  record Gap(int sizeBytes, long lastPosition, long lastRecordPosition) {}

  private final StreamReplica replica;
  private final Storage storage;
  private final BlockBoundary start;
  private final Consumer<Optional<Gap>> callback;

  /**
   * {@code callback} gets nothing if no intact block follows, and does not run after a deletion.
   */
  GapFinder(
      StreamReplica replica,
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

  private void searchFrom(int gapBytes) {
    storage.readUnverifiedBlock(
        replica.getStreamId(), start.offsetBytes() + gapBytes, bytes -> onRead(gapBytes, bytes));
  }

  private void onRead(int gapBytes, byte[] bytes) {
    if (replica.isDeleted()) {
      return;
    }
    if (bytes.length < Block.HEADER_BYTES || gapBytes > Block.MAX_BYTES) {
      callback.accept(Optional.empty());
      return;
    }
    if (isIntactSuccessor(bytes)) {
      Block next = Block.wrap(bytes, 0);
      long lastPosition = next.getPreviousPosition();
      callback.accept(
          Optional.of(
              new Gap(
                  gapBytes, lastPosition, Math.min(lastPosition, next.getLastRecordPosition()))));
      return;
    }
    int index = 1;
    while (index + Block.HEADER_BYTES <= bytes.length
        && Block.wrap(bytes, index).getStreamId() != replica.getStreamId()) {
      index++;
    }
    searchFrom(gapBytes + index);
  }

  private boolean isIntactSuccessor(byte[] bytes) {
    try {
      Block block = Block.read(new WireReader(bytes));
      return block.getStreamId() == replica.getStreamId()
          && block.getPreviousPosition() > start.position();
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
