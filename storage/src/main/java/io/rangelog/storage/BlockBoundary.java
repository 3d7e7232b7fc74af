package io.rangelog.storage;

import io.rangelog.protocol.Block;
import java.util.List;

/**
 * The start or the end of a block in a stream's data file. Copies of a stream have equal layouts.
 *
 * @param position the last position of the block before the boundary, or 0
 */
public record BlockBoundary(long offsetBytes, long position) {
  public static final BlockBoundary START = new BlockBoundary(0, 0);

  /**
   * Returns the boundary after those of {@code blocks}, which begin here, that end at or before
   * {@code maxOffsetBytes}.
   */
  public BlockBoundary skipBlocks(List<Block> blocks, long maxOffsetBytes) {
    BlockBoundary end = this;
    for (Block block : blocks) {
      if (end.offsetBytes + block.getSizeBytes() > maxOffsetBytes) {
        break;
      }
      end = new BlockBoundary(end.offsetBytes + block.getSizeBytes(), block.getLastPosition());
    }
    return end;
  }
}
