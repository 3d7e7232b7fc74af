package io.rangelog.broker.dataplane.replica;

import static io.rangelog.protocol.Invariants.checkInvariant;

import io.rangelog.broker.dataplane.delivery.Ownership;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Marker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * What an active copy derives from its committed blocks: ownership for subscribers, and producer
 * state with its coverage. An uncommitted block contributes to neither.
 */
final class CommittedPrefix {
  private static final int MAX_DEFERRED_BYTES = 16 << 10;

  private record Waiter(long position, Consumer<Boolean> callback) {}

  private final ProducerState producerState;
  private final List<Waiter> waiters = new ArrayList<>(0);
  private final Queue<Block> uncommittedBlocks = new ArrayDeque<>(0);
  // The start position of each interval that is open as of the committed position.
  private final IntervalMap<Long> openStartPositions = new IntervalMap<>();
  // Committed blocks that the producer table lacks. No coverage is added while there are any. The
  // table of a topic with small blocks is thus loaded into the CPU cache once for many of them.
  private final List<Block> deferredBlocks = new ArrayList<>(0);
  private int deferredBytes;

  private Ownership ownership = Ownership.NONE;
  private long position;
  private long coveredPosition;

  CommittedPrefix(ProducerState producerState) {
    this.producerState = producerState;
  }

  ProducerState getProducerState() {
    return producerState;
  }

  Ownership getOwnership() {
    return ownership;
  }

  long getPosition() {
    return position;
  }

  void addUncommitted(Block block) {
    uncommittedBlocks.add(block);
  }

  /** Applies the blocks through {@code committedPosition}, and returns them. */
  List<Block> applyCommittedBlocks(long committedPosition) {
    if (committedPosition <= position) {
      return List.of();
    }
    List<Block> blocks = new ArrayList<>(1);
    while (!uncommittedBlocks.isEmpty()
        && uncommittedBlocks.element().getLastPosition() <= committedPosition) {
      Block block = uncommittedBlocks.remove();
      checkInvariant(
          block.getPreviousPosition() == position,
          "I3",
          () ->
              "a block after %d is committed, but the committed prefix ends at %d"
                  .formatted(block.getPreviousPosition(), position));
      blocks.add(block);
      position = block.getLastPosition();
      if (block.getRecordCount() > 0) {
        deferredBlocks.add(block);
        deferredBytes += block.getPlainSizeBytes();
      } else {
        applyMarkers(block.readMarkers());
      }
    }
    if (deferredBytes >= MAX_DEFERRED_BYTES) {
      updateProducerTable();
    }
    notifyWaiters();
    return blocks;
  }

  /** Passes true once {@code awaitedPosition} is committed, or false if the copy stops before. */
  void awaitCommit(long awaitedPosition, Consumer<Boolean> callback) {
    waiters.add(new Waiter(awaitedPosition, callback));
    notifyWaiters();
  }

  private void notifyWaiters() {
    for (int index = waiters.size() - 1; index >= 0; index--) {
      if (waiters.get(index).position() <= position) {
        waiters.remove(index).callback().accept(true);
      }
    }
  }

  /** Adds the sequences of all committed blocks to the producer table. */
  void updateProducerTable() {
    deferredBlocks.forEach(producerState::addBlock);
    deferredBlocks.clear();
    deferredBytes = 0;
  }

  boolean hasUncoveredBlocks() {
    return coveredPosition != position;
  }

  /** Covers the open intervals from their own start: an open marker says nothing of ancestors. */
  void addOpenCoverage() {
    if (hasUncoveredBlocks()) {
      coveredPosition = position;
      addCoverage(HashInterval.ALL);
    }
  }

  /** Drops the uncommitted blocks. Those at or below the closed end are read again from storage. */
  void stop() {
    addOpenCoverage();
    uncommittedBlocks.clear();
    waiters.forEach(waiter -> waiter.callback().accept(false));
    waiters.clear();
  }

  private void applyMarkers(List<Marker> markers) {
    ownership = ownership.applyMarkers(markers, position);
    for (Marker marker : markers) {
      HashInterval interval = HashInterval.fromProto(marker.getInterval());
      if (marker.getKind() == Marker.Kind.OPEN) {
        openStartPositions.put(interval, marker.getStartPosition());
      } else if (marker.getKind() == Marker.Kind.END) {
        addCoverage(interval);
        openStartPositions.put(interval, null);
      }
    }
  }

  private void addCoverage(HashInterval interval) {
    updateProducerTable();
    for (IntervalMap.Entry<Long> entry : openStartPositions.getEntries(interval)) {
      producerState.addCoverage(entry.interval(), entry.value(), position);
    }
  }
}
