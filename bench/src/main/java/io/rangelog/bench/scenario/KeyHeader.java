package io.rangelog.bench.scenario;

/**
 * The header on which services filter. Its value follows from the key, so that the checker knows
 * which records a filter must pass.
 *
 * @param valueCount 0 if the records have no header
 */
public record KeyHeader(int valueCount) {
  public static final String NAME = "region";
  public static final KeyHeader ABSENT = new KeyHeader(0);

  /** Uses the hash's low bits, so that the records of one value are scattered over each block. */
  public int findValueIndex(long keyHash) {
    return valueCount == 0 ? 0 : Integer.remainderUnsigned((int) keyHash, valueCount);
  }

  public static String formatValue(int valueIndex) {
    return "region-" + valueIndex;
  }
}
