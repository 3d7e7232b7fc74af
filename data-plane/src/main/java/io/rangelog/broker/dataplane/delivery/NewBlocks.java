package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.SortedLists;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive blocks that were committed since a stream's last flush. They are still on the heap,
 * so a caught-up subscriber needs no copy of them from the tail cache. All delivery loops share
 * these objects, and so one decompression of each.
 *
 * @param sizeBytes their plain size
 */
record NewBlocks(List<Block> blocks, long sizeBytes) {
  static final NewBlocks NONE = new NewBlocks(List.of(), 0);

  static NewBlocks createFrom(List<Block> blocks) {
    long sizeBytes = 0;
    for (Block block : blocks) {
      sizeBytes += block.getPlainSizeBytes();
    }
    return new NewBlocks(blocks, sizeBytes);
  }

  /** Returns {@code later}, preceded by these blocks if they adjoin it within {@code maxBytes}. */
  NewBlocks appendBlocks(NewBlocks later, long maxBytes) {
    if (sizeBytes + later.sizeBytes > maxBytes) {
      return NONE;
    }
    if (blocks.isEmpty()
        || later.blocks.isEmpty()
        || blocks.getLast().getLastPosition() != later.blocks.getFirst().getPreviousPosition()) {
      return later;
    }
    List<Block> joined = new ArrayList<>(blocks.size() + later.blocks.size());
    joined.addAll(blocks);
    joined.addAll(later.blocks);
    return new NewBlocks(joined, sizeBytes + later.sizeBytes);
  }

  /**
   * Returns the blocks that follow {@code afterPosition} until they reach {@code targetBytes}, or
   * none if no block begins there. They include a short rest, because each further chunk costs
   * every subscriber a delivery.
   */
  List<Block> findBlocks(long afterPosition, long targetBytes) {
    int fromIndex = SortedLists.countAtMost(blocks, Block::getLastPosition, afterPosition);
    if (fromIndex == blocks.size()
        || blocks.get(fromIndex).getPreviousPosition() != afterPosition) {
      return List.of();
    }
    int toIndex = fromIndex;
    long foundBytes = 0;
    while (toIndex < blocks.size() && foundBytes < targetBytes) {
      foundBytes += blocks.get(toIndex++).getPlainSizeBytes();
    }
    long restBytes = 0;
    for (int index = toIndex; index < blocks.size() && restBytes < targetBytes; index++) {
      restBytes += blocks.get(index).getPlainSizeBytes();
    }
    return blocks.subList(fromIndex, restBytes < targetBytes ? blocks.size() : toIndex);
  }
}
