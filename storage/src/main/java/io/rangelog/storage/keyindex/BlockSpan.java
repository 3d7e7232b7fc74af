package io.rangelog.storage.keyindex;

/**
 * The blocks with the positions in (afterPosition, throughPosition].
 *
 * @param sizeBytes 0 if the index does not cover them, in which case {@code offsetBytes} is unknown
 */
public record BlockSpan(long afterPosition, long throughPosition, long offsetBytes, int sizeBytes) {
  public static BlockSpan createUnindexed(long afterPosition, long throughPosition) {
    return new BlockSpan(afterPosition, throughPosition, 0, 0);
  }

  public boolean isIndexed() {
    return sizeBytes > 0;
  }
}
