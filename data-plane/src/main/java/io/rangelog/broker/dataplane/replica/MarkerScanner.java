package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.StoredStream;
import io.rangelog.protocol.Block;
import java.util.List;

/** Reads the open and end markers from the blocks of a copy whose metadata may lack some. */
final class MarkerScanner {
  /** {@code lastPosition} is 0 if the first block is unreadable. */
  private record Batch(List<Block> markerBlocks, long lastPosition) {}

  private final DataContext context;
  private final StreamReplica replica;
  private StoredStream scanned;
  private long scannedPosition;
  private boolean reading;
  private boolean failed;

  MarkerScanner(DataContext context, StreamReplica replica) {
    this.context = context;
    this.replica = replica;
    this.scanned = ReplicaMetadata.createMetadata(replica.getDescriptor());
  }

  /** Continues the scan, and returns whether it has reached the last or an unreadable block. */
  boolean advanceScan() {
    if (!reading && !failed && scannedPosition < replica.getLastPosition()) {
      reading = true;
      context
          .storage()
          .readConverted(
              replica.getStreamId(),
              scannedPosition,
              replica.getLastPosition(),
              context.config().maxReadBytes(),
              MarkerScanner::createBatch,
              context.loop(),
              this::onRead);
    }
    return !reading;
  }

  /** Adds the result of a finished scan to {@code copy}, and returns the number of markers. */
  int describeMarkers(CopyList.Copy.Builder copy) {
    if (failed) {
      copy.getIntactPrefixBuilder()
          .setLastPosition(scannedPosition)
          .setMarkers(scanned.getMarkers());
    } else {
      copy.setMarkers(scanned.getMarkers());
    }
    return scanned.getMarkers().getEntriesCount();
  }

  /** Lets the next {@link #advanceScan} read an unreadable block again, which may be repaired. */
  void clearFailure() {
    failed = false;
  }

  private static Batch createBatch(List<Block> blocks) {
    return new Batch(
        blocks.stream()
            .filter(block -> block.getRecordCount() == 0)
            .map(Block::createCopy)
            .toList(),
        blocks.isEmpty() ? 0 : blocks.getLast().getLastPosition());
  }

  private void onRead(Batch batch) {
    reading = false;
    failed = batch.lastPosition() == 0;
    scannedPosition = Math.max(scannedPosition, batch.lastPosition());
    for (Block block : batch.markerBlocks()) {
      scanned = ReplicaMetadata.addMarkers(scanned, block).orElse(scanned);
    }
    advanceScan();
  }
}
