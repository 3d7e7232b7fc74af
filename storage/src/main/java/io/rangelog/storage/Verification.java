package io.rangelog.storage;

/**
 * The result of {@link Storage#verify}.
 *
 * @param end of the intact blocks
 */
public record Verification(BlockBoundary end, Next next) {
  /** What follows the intact blocks. */
  public enum Next {
    UNVERIFIED_BLOCK,
    DAMAGED_BLOCK,
    NOTHING
  }
}
