package io.rangelog.storage;

/**
 * The start or the end of a block in a stream's data file. Copies of a stream have equal layouts.
 *
 * @param position the last position of the block before the boundary, or 0
 */
public record BlockBoundary(long offsetBytes, long position) {
  public static final BlockBoundary START = new BlockBoundary(0, 0);
}
