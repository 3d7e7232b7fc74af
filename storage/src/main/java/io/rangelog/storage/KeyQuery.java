package io.rangelog.storage;

/**
 * Asks for the blocks of a stream that have {@code keyHash} in (afterPosition, throughPosition].
 *
 * @param isBackward whether the last of them are needed, instead of the first
 */
public record KeyQuery(
    long streamId, long keyHash, long afterPosition, long throughPosition, boolean isBackward) {
  public KeyQuery withAfterPosition(long position) {
    return new KeyQuery(streamId, keyHash, position, throughPosition, isBackward);
  }

  /** Returns whether the query includes a position in (startPosition, endPosition]. */
  public boolean overlaps(long startPosition, long endPosition) {
    return Math.max(startPosition, afterPosition) < Math.min(endPosition, throughPosition);
  }
}
