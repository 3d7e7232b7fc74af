package io.rangelog.client;

/**
 * A consumer has reached positions whose records may have been lost with their disks, which an
 * operator has accepted. Polls throw it after all surviving records before the loss.
 */
public final class DataLostException extends RangelogException {
  private static final long serialVersionUID = 1;

  private final String encodedResumeCursor;

  public DataLostException(String detail, Cursor resumeCursor) {
    super(ErrorCode.DATA_LOST, detail);
    this.encodedResumeCursor = resumeCursor.encode();
  }

  /**
   * Returns the consumer's cursor, advanced past the loss. A consumer that starts after it gets
   * every surviving record that the failed consumer has not returned.
   */
  public Cursor getResumeCursor() {
    return Cursor.parse(encodedResumeCursor);
  }
}
