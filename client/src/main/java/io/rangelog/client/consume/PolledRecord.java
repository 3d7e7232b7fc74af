package io.rangelog.client.consume;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Header;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import java.util.List;

/** A record inside the DELIVERY payload that carried it. */
final class PolledRecord implements ConsumerRecord {
  /**
   * What the records of one delivery in one batch share. A delivery holds every record of its
   * intervals in position order, so advancing them to a record's position gives the cursor after
   * it.
   *
   * @param batchToken is shared with the batch, and with nothing else
   */
  record Origin(
      String topic, Object batchToken, CursorHistory cursorBefore, IntervalSet intervals) {}

  private final Origin origin;
  private final long position;
  private final byte[] array;
  private final int keyOffset;
  private final int keyLength;
  private final int valueLength;
  private final int headersLength;

  PolledRecord(Origin origin, long position, RecordView view) {
    this.origin = origin;
    this.position = position;
    this.array = view.getArray();
    this.keyOffset = view.getKeyOffset();
    this.keyLength = view.getKeyLength();
    this.valueLength = view.getValueLength();
    this.headersLength = view.getHeadersLength();
  }

  Origin getOrigin() {
    return origin;
  }

  @Override
  public String getTopic() {
    return origin.topic();
  }

  @Override
  public List<Header> getHeaders() {
    try {
      return HeaderCodec.decode(array, getValueOffset() + valueLength, headersLength, Header::new);
    } catch (MalformedDataException e) {
      throw new RangelogException(
          ErrorCode.MALFORMED_HEADERS,
          "the record at position " + position + " has malformed headers: " + e.getMessage(),
          e);
    }
  }

  @Override
  public long getAppendTimeNanos() {
    return position;
  }

  @Override
  public byte[] getArray() {
    return array;
  }

  @Override
  public int getKeyOffset() {
    return keyOffset;
  }

  @Override
  public int getKeyLength() {
    return keyLength;
  }

  @Override
  public int getValueOffset() {
    return keyOffset + keyLength;
  }

  @Override
  public int getValueLength() {
    return valueLength;
  }
}
